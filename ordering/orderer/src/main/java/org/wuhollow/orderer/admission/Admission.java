package org.wuhollow.orderer.admission;

import com.google.protobuf.ByteString;
import java.util.Locale;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleCompression;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.SubmitResponse;

/** Checks submitted bundles and queues or refuses them. */
public final class Admission {
  private static final int RETRY_AFTER_MS = 100;
  private static final int MAX_RETRY_AFTER_MS = 2_000;
  private static final SubmitResponse ACCEPTED =
      SubmitResponse.newBuilder().setStatus(SubmitResponse.Status.ACCEPTED).build();

  private final AdmissionQueue queue = new AdmissionQueue();
  private final PeerProgress peerProgress = new PeerProgress();
  private final AdmissionThrottle throttle = new AdmissionThrottle();
  private final LaneAllocator laneAllocator;
  private final LedgerQuota ledgerQuota = new LedgerQuota();
  private final LargeTransactionPacer pacer = new LargeTransactionPacer();
  private final OrdererMetrics metrics;

  public Admission(int selfId, OrdererMetrics metrics) {
    laneAllocator = new LaneAllocator(selfId, metrics);
    this.metrics = metrics;
  }

  public static SubmitResponse createRefusal(SubmitResponse.Status status, String message) {
    return SubmitResponse.newBuilder()
        .setStatus(status)
        .setMessage(message)
        .setRetryAfterMs(status == SubmitResponse.Status.INVALID ? 0 : RETRY_AFTER_MS)
        .build();
  }

  private static SubmitResponse createDeferral(String message, long delayMs) {
    return createRefusal(SubmitResponse.Status.OVERLOADED, message).toBuilder()
        .setRetryAfterMs(Math.clamp(delayMs, RETRY_AFTER_MS, MAX_RETRY_AFTER_MS))
        .build();
  }

  /** Returns the bundle's declared transaction count, or throws {@link MalformedDataException}. */
  public static int checkBundle(ByteString bundle, NetworkConfiguration configuration) {
    Limits limits = configuration.getLimits();
    int transactionCount = Bundle.readTransactionCount(bundle);
    if (bundle.size() > configuration.getMaxBundleBytes(transactionCount)) {
      throw new MalformedDataException(
          String.format(
              Locale.ROOT,
              "the bundle has %d bytes; max_bundle_bytes is %d",
              bundle.size(),
              limits.getMaxBundleBytes()));
    }
    if (transactionCount > limits.getMaxBundleTransactions()) {
      throw new MalformedDataException(
          String.format(
              Locale.ROOT,
              "the bundle declares %d transactions; max_bundle_transactions is %d",
              transactionCount,
              limits.getMaxBundleTransactions()));
    }
    return transactionCount;
  }

  public SubmitResponse admitBundle(
      int organizationId, ByteString bundle, NetworkConfiguration configuration, long nowMs) {
    int transactionCount;
    try {
      transactionCount = checkBundle(bundle, configuration);
    } catch (MalformedDataException e) {
      metrics.countEvent("bundle_invalid");
      return createRefusal(SubmitResponse.Status.INVALID, String.valueOf(e.getMessage()));
    }
    if (ledgerQuota.isExceeded(organizationId, configuration, nowMs)) {
      metrics.countEvent("bundle_over_quota");
      return createRefusal(
          SubmitResponse.Status.OVERLOADED,
          "the organization exceeds max_organization_bytes_per_second");
    }
    // The quota limits stored bytes. The other limits protect the peers, which decode plain ones.
    int expandedBytes = BundleCompression.readExpandedSize(bundle);
    long delayMs =
        pacer.acquire(
            organizationId, expandedBytes, transactionCount, configuration.getLimits(), nowMs);
    if (delayMs > 0) {
      metrics.countEvent("bundle_paced");
      return createDeferral("the organization exceeds its rate of large transactions", delayMs);
    }
    delayMs =
        throttle.acquire(
            organizationId, LaneBatch.computeWeightedCount(transactionCount, expandedBytes), nowMs);
    if (delayMs > 0) {
      metrics.countEvent("bundle_throttled");
      return createDeferral(
          "most peers are behind, and the organization exceeds its share of their capacity",
          delayMs);
    }
    if (!queue.offer(organizationId, new AdmissionQueue.Entry(bundle, transactionCount, nowMs))) {
      metrics.countEvent("bundle_queue_full");
      // Receiving a bundle again costs nearly as much as ordering it.
      return createDeferral(
          "the organization's queue at this orderer is full",
          queue.getWaitMs(organizationId, nowMs));
    }
    ledgerQuota.recordAdmission(organizationId, bundle.size(), nowMs);
    metrics.countAdmittedBytes(configuration.getOrganizationName(organizationId), bundle.size());
    metrics.countEvent("bundle_accepted");
    return ACCEPTED.toBuilder()
        .setQueueTimeMs((int) queue.getWaitMs(organizationId, nowMs))
        .build();
  }

  public void recordFinalBlock(long height, int transactionCount, int sizeBytes, long nowMs) {
    peerProgress.recordFinalBlock(
        height, LaneBatch.computeWeightedCount(transactionCount, sizeBytes), nowMs);
  }

  public void updateThrottle(NetworkConfiguration configuration, long nowMs) {
    PeerProgress.Sample sample = peerProgress.getMajoritySample(configuration, nowMs);
    // Peers that were overloaded before a stall are still so afterwards.
    PeerProgress.Sample excess =
        throttle.isActive()
            ? sample
            : sample.withLagMs(
                Math.min(
                    sample.lagMs() - queue.getStalls().getToleratedLagMs(nowMs),
                    peerProgress.getMajorityLagWithoutStallsMs(configuration, nowMs)));
    throttle.updateLimit(
        excess, peerProgress.getTransactionCount(), configuration.getOrganizations().size(), nowMs);
    if (configuration.isByzantine()) {
      if (throttle.isActive()) {
        laneAllocator.discardBaseLag();
      }
      laneAllocator.updateLimits(
          configuration, excess.withLagMs(throttle.subtractBaseLag(excess.lagMs())), nowMs);
    }
    metrics.setBacklog(OrdererMetrics.Backlog.PEER_LAG_MS, sample.lagMs());
    metrics.setBacklog(OrdererMetrics.Backlog.ADMITTED_BYTES, queue.getSizeBytes());
  }

  public boolean isThrottling() {
    return throttle.isActive();
  }

  public LedgerQuota getLedgerQuota() {
    return ledgerQuota;
  }

  public LaneAllocator getLaneAllocator() {
    return laneAllocator;
  }

  public AdmissionQueue getQueue() {
    return queue;
  }

  public PeerProgress getPeerProgress() {
    return peerProgress;
  }
}
