package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * What a transaction asked for, and what it changed or, if it is invalid, would have changed.
 *
 * @param reference empty if it has none
 */
public record TransactionContent(
    Hash id,
    String organization,
    String identity,
    String contract,
    String function,
    Map<String, String> arguments,
    String reference,
    List<KeyChange> changes,
    List<ContractEvent> events,
    ByteString returnValue) {
  /**
   * The change of one of the contract's keys.
   *
   * @param value empty unless the kind is {@code WRITE}
   * @param amount the sum of the deltas if the kind is {@code ADD}, and otherwise 0
   */
  public record KeyChange(String key, Kind kind, ByteString value, long amount) {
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
      ByteString resultBytes) {
    Proposal proposal = Proposal.decode(proposalBytes);
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    FunctionDefinition function =
        contract != null && proposal.functionId() < contract.getFunctionsCount()
            ? contract.getFunctions(proposal.functionId())
            : FunctionDefinition.newBuilder().setName("#" + proposal.functionId()).build();
    TransactionResult result =
        resultBytes.isEmpty() ? null : TransactionResult.decode(proposal, resultBytes);
    return new TransactionContent(
        Proposal.computeTransactionId(
            configuration.getNetworkId(), Proposal.computeNonce(salt), proposalBytes),
        configuration.getOrganizationName(proposal.organizationId()),
        proposal.identity(),
        contract == null ? "#" + proposal.contractId() : contract.getName(),
        proposal.isReferenceCall() ? "cancel_reference" : function.getName(),
        proposal.getNamedArguments(function),
        proposal.reference().toStringUtf8(),
        // The deltas of a rejection are its conditions.
        result == null || result.kind() != ResultKind.EXECUTION ? List.of() : listChanges(result),
        result == null
            ? List.of()
            : result.events().stream()
                .map(event -> new ContractEvent(event.name().toStringUtf8(), event.payload()))
                .toList(),
        result == null ? ByteString.EMPTY : result.returnValue());
  }

  /** Returns the changes of a result, such as that of a simulation. */
  public static List<KeyChange> listChanges(TransactionResult result) {
    List<KeyChange> changes = new ArrayList<>();
    for (KeyEntry entry : result.keys()) {
      Change change = entry.change();
      if (change != null) {
        String key = StateKeys.getContractKey(entry.stateKey()).toStringUtf8();
        changes.add(
            switch (change) {
              case Change.Write write -> new KeyChange(key, KeyChange.Kind.WRITE, write.value(), 0);
              case Change.Delete unused ->
                  new KeyChange(key, KeyChange.Kind.DELETE, ByteString.EMPTY, 0);
              case Change.Add add ->
                  new KeyChange(
                      key,
                      KeyChange.Kind.ADD,
                      ByteString.EMPTY,
                      add.deltas().stream().mapToLong(Delta::amount).sum());
            });
      }
    }
    return changes;
  }
}
