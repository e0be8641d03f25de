package org.wuhollow.orderer.assembly;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.BlockTime;
import org.wuhollow.orderer.chain.LaneCursors;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.orderer.runtime.Encodings;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.store.PayloadStore;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.OrderingValue;

/**
 * Decides whether this orderer votes for a value. A vote also states that the value's batches are
 * on this disk, so over f correct orderers hold them at the time of the decision. A certificate
 * proves that only for the time of its receipts.
 */
public final class ProposalChecker {
  private final EpochContext context;
  private final Certificates certificates;
  private final PendingWork pendingWork;
  private final PayloadStore payloads;
  private final PayloadFetcher fetcher;

  /** A deferred value is checked repeatedly, but its signatures only once. */
  private ByteString lastVerifiedValue = ByteString.EMPTY;

  public ProposalChecker(
      EpochContext context,
      PendingWork pendingWork,
      PayloadStore payloads,
      PayloadFetcher fetcher) {
    this.context = context;
    this.certificates = new Certificates(context);
    this.pendingWork = pendingWork;
    this.payloads = payloads;
    this.fetcher = fetcher;
  }

  /** See {@link org.wuhollow.orderer.consensus.ConsensusApplication#checkProposal}. */
  public ProposalVerdict checkProposal(ByteString bytes, List<ByteString> undecidedValues) {
    OrderingValue value = Encodings.parseCanonical(bytes, OrderingValue.parser());
    LaneCursors cursors = pendingWork.computeCursorsAfter(undecidedValues);
    if (value == null || cursors == null || !hasAcceptableTime(value)) {
      return refuseProposal();
    }
    if (!value.getConfigurationUpdate().isEmpty()) {
      boolean isValid =
          value.getCertificatesCount() == 0
              && pendingWork.validateUpdate(value.getConfigurationUpdate());
      return isValid ? ProposalVerdict.ACCEPTED : refuseProposal();
    }
    if (!extendsLanes(value, cursors) || !verifyCertificates(bytes, value)) {
      return refuseProposal();
    }
    return collectBatches(value) ? ProposalVerdict.ACCEPTED : ProposalVerdict.DEFERRED;
  }

  private ProposalVerdict refuseProposal() {
    context.getMetrics().countEvent("proposal_refused");
    return ProposalVerdict.REFUSED;
  }

  /** An update has no time, so governance works whatever the clocks show. */
  private boolean hasAcceptableTime(OrderingValue value) {
    return (BlockTime.isInValue(context.getConfiguration()) && value.getCertificatesCount() > 0)
        ? BlockTime.isAcceptable(value.getTimeMs(), context.getNetworkTimeMs())
        : value.getTimeMs() == 0;
  }

  /** Every certificate must order a batch, so each decision makes a block and can be pruned. */
  private static boolean extendsLanes(OrderingValue value, LaneCursors initialCursors) {
    if (value.getCertificatesCount() == 0
        || value.getCertificatesCount() > PendingWork.MAX_CERTIFICATES_PER_VALUE) {
      return false;
    }
    LaneCursors cursors = initialCursors;
    for (BatchCertificate certificate : value.getCertificatesList()) {
      BatchId id = BatchId.of(certificate.getBatch());
      if (!cursors.isNext(id)) {
        return false;
      }
      cursors = cursors.advanceTo(id);
    }
    return true;
  }

  private boolean verifyCertificates(ByteString bytes, OrderingValue value) {
    boolean isValid =
        bytes.equals(lastVerifiedValue)
            || value.getCertificatesList().stream()
                .allMatch(
                    certificate ->
                        pendingWork.isVerified(certificate)
                            || certificates.verifyCertificate(certificate));
    if (isValid) {
      lastVerifiedValue = bytes;
    }
    return isValid;
  }

  /** Fetches and syncs the value's batches, and returns whether all are durable. */
  private boolean collectBatches(OrderingValue value) {
    boolean isComplete = true;
    for (BatchCertificate certificate : value.getCertificatesList()) {
      BatchDescriptor batch = certificate.getBatch();
      if (payloads.findPayload(batch) == null) {
        isComplete = false;
        fetcher.fetchUndecidedPayload(certificate, pendingWork.getLeaderId());
      } else {
        pendingWork.addVerifiedCertificate(certificate);
        if (isComplete && !payloads.isDurable(batch)) {
          isComplete = false;
          payloads.runWhenDurable(batch, pendingWork::announceWork);
        }
      }
    }
    return isComplete;
  }
}
