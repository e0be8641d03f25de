package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TransactionResult;

/**
 * What a transaction asked for, and what it changed or, if it is invalid, would have changed.
 *
 * @param contract empty if there are several operations, as are the function and the arguments
 * @param operations every function that ran, in the order of completion; at least one
 * @param arguments the value of a secret one is null unless the reader's organization may read it
 * @param secretArguments the names of the arguments that are encrypted
 * @param reference empty if it has none
 * @param secrets decrypts the values in the changed records that the contract's formatter reads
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
    RevealedSecrets secrets,
    List<OperationContent> operations) {
  /**
   * The change of one of a contract's keys.
   *
   * @param value empty unless the kind is {@code WRITE}
   * @param amount the sum of the deltas and payments if the kind is {@code ADD}, and otherwise 0.
   *     It is null for payments that the reader's organization may not read, and for a sum that is
   *     too large to divide among several changes.
   * @param record the JSON object that the contract's formatter makes of the value or the addition,
   *     or null if it makes none
   */
  public record KeyChange(
      String contract,
      String key,
      Kind kind,
      ByteString value,
      @Nullable Long amount,
      @Nullable String record) {
    public KeyChange(
        String contract, String key, Kind kind, ByteString value, @Nullable Long amount) {
      this(contract, key, kind, value, amount, null);
    }

    KeyChange withRecord(@Nullable String json) {
      return new KeyChange(contract, key, kind, value, amount, json);
    }

    /** How the key changed. */
    public enum Kind {
      WRITE,
      DELETE,
      ADD
    }
  }

  /** A message that the contract emitted. */
  public record ContractEvent(String contract, String name, ByteString payload) {}

  /** Throws {@link MalformedDataException}. An empty {@code resultBytes} is a cancellation. */
  static TransactionContent decode(
      NetworkConfiguration configuration,
      ByteString salt,
      ByteString proposalBytes,
      ByteString resultBytes,
      RevealedSecrets secrets) {
    Proposal proposal = Proposal.decode(proposalBytes);
    TransactionResult result =
        resultBytes.isEmpty() ? null : TransactionResult.decode(proposal, resultBytes);
    return create(configuration, salt, proposalBytes, proposal, result, secrets);
  }

  /** The changes have no records yet. */
  static TransactionContent create(
      NetworkConfiguration configuration,
      ByteString salt,
      ByteString proposalBytes,
      Proposal proposal,
      @Nullable TransactionResult result,
      RevealedSecrets secrets) {
    List<OperationContent> operations =
        OperationContent.decodeAll(configuration, proposal, result, secrets);
    OperationContent last = operations.getLast();
    boolean isSingle = last.operationIndex() == 0;
    return new TransactionContent(
        Proposal.computeTransactionId(
            configuration.getNetworkId(), Proposal.computeNonce(salt), proposalBytes),
        configuration.getOrganizationName(proposal.organizationId()),
        proposal.identity(),
        isSingle ? last.contract() : "",
        isSingle ? last.function() : "",
        isSingle ? last.arguments() : Map.of(),
        isSingle ? last.secretArguments() : List.of(),
        proposal.reference().toStringUtf8(),
        // The deltas of a rejection are its conditions.
        result == null || result.kind() != ResultKind.EXECUTION
            ? List.of()
            : listChanges(configuration, result, secrets),
        result == null ? List.of() : listEvents(configuration, proposal, result),
        result == null ? ByteString.EMPTY : result.returnValue(),
        secrets,
        operations);
  }

  TransactionContent withChanges(List<KeyChange> decodedChanges) {
    return copyWith(organization, decodedChanges);
  }

  TransactionContent withOrganization(String name) {
    return copyWith(name, changes);
  }

  private TransactionContent copyWith(String organizationName, List<KeyChange> decodedChanges) {
    return new TransactionContent(
        id,
        organizationName,
        identity,
        contract,
        function,
        arguments,
        secretArguments,
        reference,
        decodedChanges,
        events,
        returnValue,
        secrets,
        operations);
  }

  /**
   * Returns the changes of a result, without their records. {@link LedgerReader#decodeChanges} adds
   * those and the secrets.
   */
  public static List<KeyChange> listChanges(
      NetworkConfiguration configuration, TransactionResult result, RevealedSecrets secrets) {
    return new KeyChanges(configuration).listChanges(result, secrets);
  }

  private static List<ContractEvent> listEvents(
      NetworkConfiguration configuration, Proposal proposal, TransactionResult result) {
    List<ContractEvent> events = new ArrayList<>(result.events().size());
    int[] contractIds = result.listEventContractIds(proposal);
    for (Event event : result.events()) {
      String contract = configuration.getContractName(contractIds[events.size()]);
      events.add(new ContractEvent(contract, event.name().toStringUtf8(), event.payload()));
    }
    return events;
  }
}
