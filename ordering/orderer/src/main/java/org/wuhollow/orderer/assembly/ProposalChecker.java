package org.wuhollow.orderer.assembly;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.orderer.admission.LaneAllocator;
import org.wuhollow.orderer.admission.LaneBatch;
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
 * proves that only for the time of its acknowledgements.
 */
public final class ProposalChecker {
  private final EpochContext context;
  private final Certificates certificates;
  private final PendingWork pendingWork;
  private final PayloadStore payloads;
  private final PayloadFetcher fetcher;
  private final LaneAllocator allocator;

  /**
   * No budget bounds these, so they are discarded with their proposal, once the mapped sequence
   * number of this orderer's last vote for them is decided.
   */
  private final Map<BatchDescriptor, Long> fetchedEarlyBatches = new LinkedHashMap<>();

  /** A deferred value is checked repeatedly, but its signatures only once. */
  private ByteString lastVerifiedValue = ByteString.EMPTY;

  private int floodingLeaderId;

  public ProposalChecker(
      EpochContext context,
      PendingWork pendingWork,
      PayloadStore payloads,
      PayloadFetcher fetcher,
      LaneAllocator allocator) {
    this.allocator = allocator;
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
    if (value == null || cursors == null) {
      return refuseProposal();
    }
    ProposalVerdict timeVerdict = checkTime(value);
    if (timeVerdict != ProposalVerdict.ACCEPTED) {
      return timeVerdict;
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
    discardAbandonedBatches(value, undecidedValues);
    List<BatchDescriptor> earlyBatches =
        value.getCertificatesList().stream()
            .filter(certificates::isEarlyBatch)
            .map(BatchCertificate::getBatch)
            .toList();
    if (exceedsLaneBytes(earlyBatches)) {
      return refuseProposal();
    }
    long nowMs = context.getTimeMs();
    if (!earlyBatches.stream()
            .allMatch(batch -> allocator.allowsEarlyBatch(batch.getLaneId(), nowMs))
        || !collectBatches(value)) {
      return ProposalVerdict.DEFERRED;
    }
    for (BatchDescriptor batch : earlyBatches) {
      fetchedEarlyBatches.computeIfPresent(
          batch,
          (_, sequence) ->
              Math.max(sequence, pendingWork.getDecidedSequence() + undecidedValues.size() + 1));
      allocator.chargeEarlyBatch(
          LaneBatch.of(
              batch, Objects.requireNonNull(payloads.findPayload(batch)), /* isEarly= */ true),
          nowMs);
      if (allocator.isKnownToFlood(batch.getLaneId(), nowMs)) {
        floodingLeaderId = pendingWork.getLeaderId();
      }
    }
    pendingWork.recordAcceptedValue(cursors, value);
    return ProposalVerdict.ACCEPTED;
  }

  /**
   * Returns whether the leader lets a flooding lane evade its allocation. Replacing that leader
   * costs the other lanes less than refusing its values would.
   */
  public boolean isLeaderFlooding() {
    if (floodingLeaderId != pendingWork.getLeaderId()) {
      floodingLeaderId = 0;
    }
    return floodingLeaderId != 0;
  }

  private static boolean exceedsLaneBytes(List<BatchDescriptor> earlyBatches) {
    Map<Integer, Long> bytesByLane = new HashMap<>();
    return earlyBatches.stream()
        .anyMatch(
            batch ->
                bytesByLane.merge(batch.getLaneId(), (long) batch.getSizeBytes(), Long::sum)
                    > EarlyBatches.MAX_LANE_BYTES);
  }

  private void discardAbandonedBatches(OrderingValue value, List<ByteString> undecidedValues) {
    if (fetchedEarlyBatches.isEmpty()) {
      return;
    }
    Set<BatchDescriptor> proposed =
        Stream.concat(
                Stream.of(value), undecidedValues.stream().map(BlockAssembler::parseAcceptedValue))
            .flatMap(each -> each.getCertificatesList().stream())
            .map(BatchCertificate::getBatch)
            .collect(Collectors.toSet());
    List<BatchDescriptor> abandoned =
        fetchedEarlyBatches.entrySet().stream()
            .filter(
                entry ->
                    !proposed.contains(entry.getKey())
                        && entry.getValue() <= pendingWork.getDecidedSequence())
            .map(Map.Entry::getKey)
            .toList();
    for (BatchDescriptor batch : abandoned) {
      fetchedEarlyBatches.remove(batch);
      if (!pendingWork.isPendingOrDecided(batch)) {
        payloads.discardBatch(batch);
        fetcher.cancelUndecidedFetch(batch);
      }
    }
  }

  private ProposalVerdict refuseProposal() {
    context.getMetrics().countEvent("proposal_refused");
    return ProposalVerdict.REFUSED;
  }

  private ProposalVerdict checkTime(OrderingValue value) {
    boolean isUpdate = value.getCertificatesCount() == 0;
    if (isUpdate && value.getTimeMs() == 0) {
      return ProposalVerdict.ACCEPTED;
    }
    if (isUpdate
        ? !context.getConfiguration().hasFeature(RulesFeature.TIMED_UPDATES)
        : !BlockTime.isInValue(context.getConfiguration())) {
      return value.getTimeMs() == 0 ? ProposalVerdict.ACCEPTED : refuseProposal();
    }
    OptionalLong networkTimeMs = pendingWork.findNetworkTimeMs();
    if (networkTimeMs.isEmpty()) {
      return ProposalVerdict.DEFERRED;
    }
    boolean isAcceptable =
        isUpdate
            ? BlockTime.isAcceptableForUpdate(value.getTimeMs(), networkTimeMs.getAsLong())
            : BlockTime.isAcceptable(value.getTimeMs(), networkTimeMs.getAsLong());
    return isAcceptable ? ProposalVerdict.ACCEPTED : refuseProposal();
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
            || value.getCertificatesList().stream().allMatch(this::verifyCertificate);
    if (isValid) {
      lastVerifiedValue = bytes;
    }
    return isValid;
  }

  private boolean verifyCertificate(BatchCertificate certificate) {
    if (!certificates.isEarlyBatch(certificate)) {
      return pendingWork.isVerified(certificate) || certificates.verifyCertificate(certificate);
    }
    // Every stored batch is known to come from its lane's owner.
    return payloads.findPayload(certificate.getBatch()) != null
        || certificates.verifyAck(certificate.getBatch(), certificate.getAcks(0));
  }

  /** Fetches the value's batches, and returns whether all are stored. */
  private boolean collectBatches(OrderingValue value) {
    boolean isComplete = true;
    for (BatchCertificate certificate : value.getCertificatesList()) {
      BatchDescriptor batch = certificate.getBatch();
      if (payloads.findPayload(batch) == null) {
        isComplete = false;
        fetcher.fetchUndecidedPayload(certificate, pendingWork.getLeaderId());
        if (certificates.isEarlyBatch(certificate)) {
          fetchedEarlyBatches.putIfAbsent(batch, 0L);
        }
      } else if (!certificates.isEarlyBatch(certificate)) {
        pendingWork.addVerifiedCertificate(certificate);
      }
    }
    return isComplete;
  }
}
