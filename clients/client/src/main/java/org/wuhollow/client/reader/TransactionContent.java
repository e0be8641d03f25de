package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * What a transaction asked for, and what it changed or, if it is invalid, would have changed.
 *
 * @param arguments the value of a secret one is null unless the reader's organization may read it
 * @param secretArguments the names of the arguments that are encrypted
 * @param reference empty if it has none
 * @param secrets decrypts the values in the changed records that a {@link SecretLocator} found
 */
public record TransactionContent(
    Hash id,
    String organization,
    String identity,
    String contract,
    String function,
    Map<String, @Nullable String> arguments,
    List<String> secretArguments,
    String reference,
    List<KeyChange> changes,
    List<ContractEvent> events,
    ByteString returnValue,
    RevealedSecrets secrets) {
  /**
   * The change of one of the contract's keys.
   *
   * @param value empty unless the kind is {@code WRITE}
   * @param amount the sum of the deltas and payments if the kind is {@code ADD}, and otherwise 0.
   *     It is null for payments that the reader's organization may not read.
   */
  public record KeyChange(String key, Kind kind, ByteString value, @Nullable Long amount) {
    /** How the key changed. */
    public enum Kind {
      WRITE,
      DELETE,
      ADD
    }
  }

  /** A message that the contract emitted. */
  public record ContractEvent(String name, ByteString payload) {}

  /** Throws {@link MalformedDataException}. An empty {@code resultBytes} is a cancellation. */
  static TransactionContent decode(
      NetworkConfiguration configuration,
      ByteString salt,
      ByteString proposalBytes,
      ByteString resultBytes,
      RevealedSecrets secrets) {
    Proposal proposal = Proposal.decode(proposalBytes);
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    FunctionDefinition function =
        contract != null && proposal.functionId() < contract.getFunctionsCount()
            ? contract.getFunctions(proposal.functionId())
            : FunctionDefinition.newBuilder().setName("#" + proposal.functionId()).build();
    TransactionResult result =
        resultBytes.isEmpty() ? null : TransactionResult.decode(proposal, resultBytes);
    Map<String, @Nullable String> secretArguments =
        revealArguments(
            proposal, function, result == null ? ResultSecrets.NONE : result.secrets(), secrets);
    Map<String, @Nullable String> arguments =
        new LinkedHashMap<>(proposal.getNamedArguments(function));
    arguments.putAll(secretArguments);
    return new TransactionContent(
        Proposal.computeTransactionId(
            configuration.getNetworkId(), Proposal.computeNonce(salt), proposalBytes),
        configuration.getOrganizationName(proposal.organizationId()),
        proposal.identity(),
        contract == null ? "#" + proposal.contractId() : contract.getName(),
        proposal.isReferenceCall() ? "cancel_reference" : function.getName(),
        arguments,
        List.copyOf(secretArguments.keySet()),
        proposal.reference().toStringUtf8(),
        // The deltas of a rejection are its conditions.
        result == null || result.kind() != ResultKind.EXECUTION
            ? List.of()
            : listChanges(result, secrets),
        result == null
            ? List.of()
            : result.events().stream()
                .map(event -> new ContractEvent(event.name().toStringUtf8(), event.payload()))
                .toList(),
        result == null ? ByteString.EMPTY : result.returnValue(),
        secrets);
  }

  /** Returns the changes of a result, such as that of a simulation, without its secret amounts. */
  public static List<KeyChange> listChanges(TransactionResult result) {
    return listChanges(result, RevealedSecrets.NONE);
  }

  /** {@code secrets} come from {@link LedgerReader#revealSecrets}. */
  public static List<KeyChange> listChanges(TransactionResult result, RevealedSecrets secrets) {
    return KeyChanges.listChanges(result, secrets);
  }

  private static Map<String, @Nullable String> revealArguments(
      Proposal proposal,
      FunctionDefinition function,
      ResultSecrets values,
      RevealedSecrets secrets) {
    Map<String, @Nullable String> arguments = new LinkedHashMap<>();
    for (int index = 0;
        index < Math.min(proposal.arguments().size(), function.getParameterNamesCount());
        index++) {
      if (proposal.arguments().get(index).filter(SecretValue::isSecretArgument).isPresent()) {
        arguments.put(
            function.getParameterNames(index),
            values
                .findArgument(index)
                .flatMap(value -> secrets.findText(value.encode()))
                .orElse(null));
      }
    }
    return arguments;
  }
}
