package org.wuhollow.client.internal.submission;

import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Query;
import org.wuhollow.core.config.EncryptionRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.OperationResults;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Limits;

/** A function call with its names replaced by IDs. An upgrade of the contract keeps those IDs. */
public record ContractCall(
    ClientIdentity identity,
    int contractId,
    int functionId,
    List<Optional<ByteString>> arguments,
    ByteString reference,
    String approvalId) {
  // The identity, the numeric fields and the length prefixes, rounded up.
  private static final int FIXED_PROPOSAL_BYTES = 128;

  /** Creates a call that approves no request. */
  public ContractCall(
      ClientIdentity identity,
      int contractId,
      int functionId,
      List<Optional<ByteString>> arguments,
      ByteString reference) {
    this(identity, contractId, functionId, arguments, reference, "");
  }

  /**
   * Looks the names up in {@code configuration}.
   *
   * @throws LedgerException if a name is unknown or a value is over a limit
   */
  public static ContractCall resolve(NetworkConfiguration configuration, Operation operation) {
    ContractCall call = resolveOperation(configuration, operation);
    return operation.approvalId().isEmpty()
        ? call
        : new ContractCall(
            call.identity,
            call.contractId,
            call.functionId,
            call.arguments,
            call.reference,
            operation.approvalId());
  }

  private static ContractCall resolveOperation(
      NetworkConfiguration configuration, Operation operation) {
    ByteString reference = encodeReference(operation.reference());
    if (!operation.isAtomic()) {
      var names =
          new Names(operation.contract(), operation.function(), operation.arguments(), false);
      return resolve(configuration, names, operation.identity(), reference);
    }
    var call =
        new ContractCall(
            operation.identity(),
            AtomicCalls.CONTRACT_ID,
            AtomicCalls.FUNCTION_ID,
            AtomicCalls.encodeArguments(resolveParts(configuration, operation.parts())),
            reference);
    call.checkLimits(configuration);
    return call;
  }

  /** As for an operation. */
  public static ContractCall resolve(NetworkConfiguration configuration, Query query) {
    return resolve(
        configuration,
        new Names(query.contract(), query.function(), query.arguments(), true),
        query.identity(),
        ByteString.EMPTY);
  }

  /** Returns the ascending indexes of the present arguments that are secret. */
  List<Integer> listSecretIndexes(NetworkConfiguration configuration) {
    List<Integer> indexes = new ArrayList<>(0);
    for (FunctionCall call : listCalls()) {
      FunctionDefinition function = call.findDefinition(configuration);
      if (function == null) {
        continue;
      }
      for (int index : EncryptionRules.getSecretParameters(configuration.getMessage(), function)) {
        if (index < call.arguments().size() && call.arguments().get(index).isPresent()) {
          indexes.add(call.firstArgumentIndex() + index);
        }
      }
    }
    return indexes;
  }

  List<FunctionCall> listCalls() {
    return AtomicCalls.decodeCalls(contractId, functionId, arguments);
  }

  /** Omits the arguments, which can be secret. */
  @Override
  public String toString() {
    return "function " + functionId + " of contract " + contractId + " by " + identity;
  }

  public boolean isInstalled(NetworkConfiguration configuration) {
    return findInstalledContractId(configuration) >= 0;
  }

  /** Returns the first installed contract that the call names, or -1. */
  private int findInstalledContractId(NetworkConfiguration configuration) {
    return findInstalledContractId(listCalls(), configuration);
  }

  static int findInstalledContractId(List<FunctionCall> calls, NetworkConfiguration configuration) {
    for (FunctionCall call : calls) {
      ContractDefinition contract = configuration.findContract(call.contractId());
      if (contract != null && !contract.getCodeHash().isEmpty()) {
        return call.contractId();
      }
    }
    return -1;
  }

  /**
   * Separates the calls of each installed contract from all others. A peer answers a request as a
   * whole, so a slow contract would delay every call that shares it.
   */
  public static <T> List<List<T>> groupByRuntime(
      List<T> items, Function<T, ContractCall> callGetter, NetworkConfiguration configuration) {
    Map<Integer, List<T>> groups = new LinkedHashMap<>();
    for (T item : items) {
      ContractCall call = callGetter.apply(item);
      int key = call.findInstalledContractId(configuration);
      groups.computeIfAbsent(key, contractId -> new ArrayList<>()).add(item);
    }
    return List.copyOf(groups.values());
  }

  /** Splits {@code items} into groups that are likely to fit in a bundle with their results. */
  static <T> List<List<T>> groupByBundle(
      List<T> items, Function<T, ContractCall> callGetter, NetworkConfiguration configuration) {
    Limits limits = configuration.getLimits();
    List<List<T>> groups = new ArrayList<>();
    long byteCount = 0;
    for (T item : items) {
      ContractCall call = callGetter.apply(item);
      long proposalBytes =
          FIXED_PROPOSAL_BYTES
              + call.countValueBytes()
              + (long) SecretValue.ARGUMENT_BYTES * call.listSecretIndexes(configuration).size();
      byteCount += proposalBytes;
      if (groups.isEmpty()
          || groups.getLast().size() >= limits.getMaxBundleTransactions()
          || byteCount > limits.getMaxBundleBytes() / 4) {
        groups.add(new ArrayList<>());
        byteCount = proposalBytes;
      }
      groups.getLast().add(item);
    }
    return groups;
  }

  private record Names(
      String contract, String function, Map<String, String> arguments, boolean isQuery) {}

  private static ContractCall resolve(
      NetworkConfiguration configuration,
      Names names,
      ClientIdentity identity,
      ByteString reference) {
    FunctionCall function = resolveNames(configuration, names, false);
    var call =
        new ContractCall(
            identity,
            function.contractId(),
            function.functionId(),
            function.arguments(),
            reference);
    call.checkLimits(configuration);
    return call;
  }

  private static List<FunctionCall> resolveParts(
      NetworkConfiguration configuration, List<Operation.Part> parts) {
    if (!configuration.hasFeature(RulesFeature.COMPOSITION)) {
      throw createError(
          "atomic transactions and permits need rules_version %d; the network has %d",
          RulesFeature.COMPOSITION.getRulesVersion(), configuration.getRulesVersion());
    }
    if (parts.size() > Operation.MAX_CALL_COUNT) {
      throw createError(
          "the transaction has %d operations and permits; the limit is %d",
          parts.size(), Operation.MAX_CALL_COUNT);
    }
    List<FunctionCall> calls = new ArrayList<>(parts.size());
    int operationIndex = -1;
    for (Operation.Part part : parts) {
      operationIndex += part.isPermit() ? 0 : 1;
      try {
        var names = new Names(part.contract(), part.function(), part.arguments(), false);
        calls.add(resolveNames(configuration, names, part.isPermit()));
        if (calls.getLast().contractId() == StateKeys.IDENTITY_CONTRACT_ID) {
          throw createError("a change of an identity needs a transaction of its own");
        }
      } catch (LedgerException e) {
        throw createError(
            "%s",
            OperationResults.formatMessage(
                operationIndex, part.function(), String.valueOf(e.getMessage())));
      }
    }
    return calls;
  }

  private static FunctionCall resolveNames(
      NetworkConfiguration configuration, Names names, boolean isPermit) {
    ContractDefinition contract = configuration.findContract(names.contract());
    if (contract == null) {
      throw createError(
          "unknown contract \"%s\"; the network has %s",
          names.contract(),
          configuration.getContracts().stream().map(ContractDefinition::getName).toList());
    }
    int functionId = findFunctionId(contract, names);
    List<Optional<ByteString>> arguments =
        encodeArguments(contract.getFunctions(functionId), names.arguments());
    return new FunctionCall(contract.getId(), functionId, 0, arguments, isPermit);
  }

  /** Returns the call that cancels {@code reference}, or as a query asks for its holder. */
  public static ContractCall createReferenceCall(ClientIdentity identity, String reference) {
    ByteString bytes = encodeReference(reference);
    if (bytes.isEmpty()) {
      throw createError("the reference is empty");
    }
    Proposal template = Proposal.createReferenceCall(1, identity.name(), bytes, 0, 0, 0);
    return new ContractCall(
        identity, template.contractId(), template.functionId(), List.of(), bytes);
  }

  public Proposal createProposal(
      int organizationId, long timestampMs, long expiryHeight, long checkedHeight) {
    return new Proposal(
        organizationId,
        identity.name(),
        contractId,
        functionId,
        arguments,
        reference,
        timestampMs,
        expiryHeight,
        reference.isEmpty() ? Proposal.UNCHECKED : checkedHeight);
  }

  private long countValueBytes() {
    long byteCount = reference.size();
    for (Optional<ByteString> argument : arguments) {
      byteCount += argument.orElse(ByteString.EMPTY).size();
    }
    return byteCount;
  }

  private static ByteString encodeReference(String text) {
    ByteString reference = encodeText("reference", text);
    if (reference.size() > Proposal.MAX_REFERENCE_BYTES) {
      throw createError(
          "the reference has %d bytes; the limit is %d",
          reference.size(), Proposal.MAX_REFERENCE_BYTES);
    }
    return reference;
  }

  private void checkLimits(NetworkConfiguration configuration) {
    Limits limits = configuration.getLimits();
    int maxBytes =
        reference.isEmpty() ? limits.getMaxTransactionBytes() : configuration.getMaxRepeatBytes();
    if (countValueBytes() > maxBytes) {
      throw createError(
          "the arguments have %d bytes; max_transaction_bytes is %d",
          countValueBytes(), limits.getMaxTransactionBytes());
    }
  }

  private static int findFunctionId(ContractDefinition contract, Names names) {
    for (int id = 0; id < contract.getFunctionsCount(); id++) {
      FunctionDefinition function = contract.getFunctions(id);
      if (function.getName().equals(names.function())) {
        if (function.getIsQuery() != names.isQuery()) {
          throw createError(
              "%s %s",
              function.getName(),
              function.getIsQuery()
                  ? "is a query, so it cannot be submitted as a transaction"
                  : "changes the state, so it cannot be run as a query");
        }
        return id;
      }
    }
    throw createError(
        "contract %s has no function \"%s\"; it has %s",
        contract.getName(),
        names.function(),
        contract.getFunctionsList().stream().map(FunctionDefinition::getName).toList());
  }

  private static List<Optional<ByteString>> encodeArguments(
      FunctionDefinition function, Map<String, String> namedArguments) {
    List<String> parameterNames = function.getParameterNamesList();
    List<Optional<ByteString>> arguments = new ArrayList<>(parameterNames.size());
    namedArguments.forEach(
        (name, value) -> {
          int index = parameterNames.indexOf(name);
          if (index < 0) {
            throw createError(
                "%s has no parameter \"%s\"; it has %s", function.getName(), name, parameterNames);
          }
          // Omitted arguments after the last present one take no bytes.
          while (arguments.size() <= index) {
            arguments.add(Optional.empty());
          }
          arguments.set(index, Optional.of(encodeText(name, value)));
        });
    return arguments;
  }

  private static ByteString encodeText(String name, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index++))) {
        throw createError("%s is not valid Unicode: it has an unpaired surrogate", name);
      }
    }
    return ByteString.copyFromUtf8(text);
  }

  @FormatMethod
  private static LedgerException createError(String format, Object... values) {
    return new LedgerException(ErrorCode.INVALID_REQUEST, String.format(format, values));
  }
}
