package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;

/** Resolves the calls of a proposal in a configuration. Throws {@link RequestFailure}. */
final class ProposalCalls {
  private ProposalCalls() {}

  static List<CallSequence.Operation> resolveOperations(
      Proposal proposal, boolean isQuery, NetworkConfiguration configuration) {
    List<FunctionCall> calls = proposal.listCalls();
    if (isAtomic(proposal) && (isQuery || !configuration.hasFeature(RulesFeature.COMPOSITION))) {
      throw refuseRequest("only a transaction of rules_version 4 can have several operations");
    }
    List<CallSequence.Operation> operations = new ArrayList<>(calls.size());
    for (FunctionCall call : calls) {
      Call resolved = resolveCall(call, proposal.organizationId(), isQuery, configuration);
      if (call.isPermit()) {
        operations.getLast().permits().add(resolved);
      } else {
        operations.add(new CallSequence.Operation(resolved, new ArrayList<>()));
      }
    }
    return operations;
  }

  /** Does not decode the directory, which {@link #resolveOperations} checks. */
  static boolean isAtomic(Proposal proposal) {
    return AtomicCalls.isReservedFunction(proposal.contractId(), proposal.functionId());
  }

  /** Returns a function that a contract can call. */
  static Optional<FunctionTarget> findTarget(
      String contractName, String functionName, NetworkConfiguration configuration) {
    ContractDefinition contract = configuration.findContract(contractName);
    if (contract == null
        || contract.getId() == StateKeys.IDENTITY_CONTRACT_ID
        || !configuration.hasFeature(RulesFeature.COMPOSITION)) {
      return Optional.empty();
    }
    return IntStream.range(0, contract.getFunctionsCount())
        .filter(id -> contract.getFunctions(id).getName().equals(functionName))
        .mapToObj(id -> createTarget(contract, id))
        .findFirst();
  }

  private static Call resolveCall(
      FunctionCall call, int callerId, boolean isQuery, NetworkConfiguration configuration) {
    FunctionDefinition function = call.findDefinition(configuration);
    if (function == null) {
      throw refuseRequest(
          "no contract "
              + call.contractId()
              + " with function "
              + call.functionId()
              + " is defined");
    }
    if (function.getIsQuery() != isQuery) {
      throw refuseRequest(
          function.getName()
              + (isQuery ? " changes the ledger; submit it" : " is a query; evaluate it"));
    }
    if (call.arguments().size() > function.getParameterNamesCount()) {
      throw refuseRequest(
          function.getName()
              + " takes at most "
              + function.getParameterNamesCount()
              + " arguments");
    }
    List<@Nullable String> arguments = new ArrayList<>(call.arguments().size());
    for (Optional<ByteString> argument : call.arguments()) {
      arguments.add(
          argument.isEmpty()
              ? null
              : decodeArgument(
                  argument.get(), arguments.size(), function, callerId, configuration));
    }
    ContractDefinition contract =
        Objects.requireNonNull(configuration.findContract(call.contractId()));
    return new Call(
        createTarget(contract, call.functionId()), arguments, call.firstArgumentIndex(), true);
  }

  /** A failure here is no rejection, because the record of one would publish a plain secret. */
  private static String decodeArgument(
      ByteString argument,
      int index,
      FunctionDefinition function,
      int callerId,
      NetworkConfiguration configuration) {
    boolean isSecret = SecretValue.isSecretArgument(argument);
    if (isSecret != function.getSecretParametersList().contains(index)) {
      throw refuseRequest(
          "argument "
              + function.getParameterNames(index)
              + " must be "
              + (isSecret ? "text" : "secret")
              + " under configuration "
              + configuration.getNumber());
    }
    if (isSecret && configuration.getEncryptionKeys(callerId).isEmpty()) {
      throw refuseRequest(
          configuration.getOrganizationName(callerId)
              + " needs an encryption key to pass a secret argument");
    }
    if (!isSecret && !argument.isValidUtf8()) {
      throw refuseRequest("argument " + index + " is not UTF-8");
    }
    return isSecret ? "" : argument.toStringUtf8();
  }

  private static FunctionTarget createTarget(ContractDefinition contract, int functionId) {
    FunctionDefinition function = contract.getFunctions(functionId);
    return new FunctionTarget(
        contract.getId(),
        contract.getName(),
        functionId,
        function.getName(),
        function.getParameterNamesList(),
        function.getSecretParametersList(),
        function.getIsQuery());
  }

  private static RequestFailure refuseRequest(String message) {
    return new RequestFailure(Failure.Code.INVALID_REQUEST, message);
  }
}
