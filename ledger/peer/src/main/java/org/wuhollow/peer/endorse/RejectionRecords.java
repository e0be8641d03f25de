package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.contract.spi.BlockTimeBounds;
import org.wuhollow.contract.spi.ConditionalRejection;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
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
      RecordingStateReader reads,
      SignedProposal signed,
      CallBatch.Call call,
      long identityVersion) {
    Proposal proposal = call.proposal();
    NetworkConfiguration configuration = call.snapshot().getConfiguration();
    Limits limits = configuration.getLimits();
    int maxResultBytes = limits.getMaxTransactionBytes() - signed.getProposal().size();
    // A char takes up to three bytes, which leaves a quarter for the other fields.
    int maxLength = Math.min(MAX_MESSAGE_LENGTH, maxResultBytes / 4);
    String fullMessage = rejection.getFailure().getMessage();
    String message = fullMessage.substring(0, Math.min(fullMessage.length(), maxLength));
    SimulationResult conditions = selectConditions(rejection, reads, signed);
    List<KeyEntry> keys = ResultConverter.convertKeys(conditions, proposal.contractId());
    if (keys.stream()
        .anyMatch(key -> key.change() != null && !(key.change() instanceof Change.Add))) {
      throw new RequestFailure(Failure.Code.CONTRACT_FAILED, "the contract's rejection has writes");
    }
    // Bounds keep the reason true, but not a balance that the message quotes.
    String suffix =
        keys.stream().anyMatch(key -> key.change() != null)
            ? " (amounts as of height " + call.snapshot().getHeight() + ")"
            : "";
    var result =
        new TransactionResult(
            Math.toIntExact(configuration.getNumber()),
            identityVersion,
            OrganizationSet.of(proposal.organizationId()),
            keys,
            ResultConverter.convertRanges(conditions, proposal.contractId()),
            List.of(),
            ByteString.copyFromUtf8(message + suffix),
            ResultKind.REJECTION,
            ResultConverter.convertTimeBounds(conditions));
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
    return result;
  }

  private static SimulationResult selectConditions(
      RequestFailure rejection, RecordingStateReader reads, SignedProposal signed) {
    if (!(rejection.getCause() instanceof ConditionalRejection conditional)) {
      return reads.buildReads(BlockTimeBounds.UNBOUNDED);
    }
    return signed.getIsRejectionContended()
        ? conditional.getConditions()
        : reads.buildReads(conditional.getConditions().timeBounds());
  }
}
