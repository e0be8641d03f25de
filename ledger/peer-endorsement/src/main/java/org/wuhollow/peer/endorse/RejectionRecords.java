package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.wuhollow.contract.spi.BlockTimeBounds;
import org.wuhollow.contract.spi.RejectionMessages;
import org.wuhollow.contract.spi.SequenceRejection;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.SignedProposal;

/**
 * Builds the record of a rejection. It holds what the rejection depends on, so validators refuse
 * the record of a peer that is behind.
 */
final class RejectionRecords {
  private static final int MAX_MESSAGE_LENGTH = 1_024;

  private RejectionRecords() {}

  /** Throws {@link RequestFailure} if validators could not check the rejection. */
  static TransactionResult createRecord(
      RequestFailure rejection,
      ProposalReads reads,
      SignedProposal signed,
      CallBatch.Call call,
      long identityVersion,
      TransactionCipher cipher,
      boolean hasReadBalance) {
    Proposal proposal = call.proposal();
    NetworkConfiguration configuration = call.snapshot().getConfiguration();
    Limits limits = configuration.getLimits();
    int maxResultBytes = limits.getMaxTransactionBytes() - signed.getProposal().size();
    // A char takes up to three bytes, which leaves a quarter for the other fields.
    int maxLength = Math.min(MAX_MESSAGE_LENGTH, maxResultBytes / 4);
    String fullMessage = rejection.getFailure().getMessage();
    String message = RejectionMessages.truncateMessage(fullMessage, maxLength);
    SortedMap<Integer, SimulationResult> conditions = selectConditions(rejection, reads, signed);
    List<KeyEntry> keys = ResultConverter.convertKeys(conditions);
    if (keys.stream()
        .anyMatch(key -> key.change() != null && !(key.change() instanceof Change.Add))) {
      throw new RequestFailure(Failure.Code.CONTRACT_FAILED, "the contract's rejection has writes");
    }
    // Later deltas and debits keep the reason true, but not a balance that the message quotes.
    String suffix =
        hasReadBalance || keys.stream().anyMatch(key -> key.change() != null)
            ? " (amounts as of height " + call.snapshot().getHeight() + ")"
            : "";
    ResultSecrets secrets = cipher.buildSecrets(List.of(), keys);
    ByteString storedMessage = cipher.sealMessage(message + suffix, 2 * maxLength);
    Function<List<KeyEntry>, TransactionResult> factory =
        entries ->
            new TransactionResult(
                    Math.toIntExact(configuration.getNumber()),
                    identityVersion,
                    OrganizationSet.of(proposal.organizationId()),
                    entries,
                    ResultConverter.convertRanges(conditions),
                    List.of(),
                    storedMessage,
                    ResultKind.REJECTION,
                    ResultConverter.convertTimeBounds(conditions.firstEntry().getValue()))
                .withSecrets(secrets)
                .withComposition(
                    conditions.keySet().equals(Set.of(proposal.contractId()))
                        ? Composition.NONE
                        : new Composition(
                            CompositionBuilder.listParts(conditions, entries, configuration),
                            List.of()));
    TransactionResult result = factory.apply(keys);
    if (!reads.isComplete()
        || result.sumRowLimits() > limits.getMaxRangeRows()
        || result.encode().size() > maxResultBytes) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          "the call's reads exceed max_transaction_bytes, max_range_rows or the read budget, so its rejection at height "
              + call.snapshot().getHeight()
              + " is not recorded: "
              + message);
    }
    if (!signed.getIsRejectionContended() || !reads.fitsBudgetTwice()) {
      return result;
    }
    TransactionResult extended = factory.apply(addScannedRows(keys, conditions));
    return extended.encode().size() <= maxResultBytes ? extended : result;
  }

  /**
   * Returns {@code keys} with a read of each row of {@code ranges}, since only keys get turns. This
   * adds no condition: a range's digest covers the versions of its rows.
   */
  private static List<KeyEntry> addScannedRows(
      List<KeyEntry> keys, SortedMap<Integer, SimulationResult> conditions) {
    List<KeyEntry> rows = new ArrayList<>();
    conditions.forEach(
        (contractId, result) ->
            result.ranges().stream()
                .flatMap(range -> range.rows().stream())
                .forEach(
                    row ->
                        rows.add(
                            new KeyEntry(
                                StateKeys.create(contractId, ByteString.copyFrom(row.key())),
                                row.version(),
                                null))));
    if (rows.isEmpty()) {
      return keys;
    }
    Map<ByteString, KeyEntry> entries =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    keys.forEach(key -> entries.put(key.stateKey(), key));
    rows.forEach(row -> entries.put(row.stateKey(), row));
    return List.copyOf(entries.values());
  }

  private static SortedMap<Integer, SimulationResult> selectConditions(
      RequestFailure rejection, ProposalReads reads, SignedProposal signed) {
    if (!(rejection.getCause() instanceof SequenceRejection cause)) {
      return reads.buildReads(BlockTimeBounds.UNBOUNDED);
    }
    SortedMap<Integer, SimulationResult> conditions = cause.getConditionsByContractId();
    return signed.getIsRejectionContended() && conditions != null
        ? conditions
        : reads.buildReads(cause.getTimeBounds());
  }
}
