package org.wuhollow.orderer.admission;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.orderer.runtime.TokenBucket;

/**
 * Limits each organization's rate while most organizations' peers lag.
 *
 * <p>All orderers see the same blocks and reports, so they arrive at about the same limit without
 * messages. The limit moves until the network orders what the peers commit; an organization that
 * offers less is not affected.
 */
public final class AdmissionThrottle {
  private static final long ACTIVATION_LAG_MS = 800;
  private static final long TARGET_LAG_MS = 600;

  /** Peers that lag less wait for blocks, as when they have just restarted. */
  private static final long IDLE_LAG_MS = 100;

  /** The time over which a deviation from the target lag is corrected. */
  private static final double CORRECTION_TIME_MS = 2_500;

  static final double MIN_NETWORK_RATE = 500;
  private static final double MIN_ORGANIZATION_RATE = 10;
  private static final double BURST_SECONDS = 0.25;

  private final Map<Integer, TokenBucket> bucketsByOrganization = new HashMap<>();

  private final BaseLag baseLag = new BaseLag();

  /** Transactions per second and organization, or 0 while there is no limit. */
  private double organizationRate;

  private long updateTimeMs;
  private long orderedCount;

  /**
   * Adjusts the limit. Expects a call about every 250 ms.
   *
   * @param newOrderedCount the running total of transactions in final blocks
   */
  public void updateLimit(
      PeerProgress.Sample peers, long newOrderedCount, int organizationCount, long nowMs) {
    double orderedRate =
        (newOrderedCount - orderedCount) * 1000.0 / Math.max(1, nowMs - updateTimeMs);
    orderedCount = newOrderedCount;
    updateTimeMs = nowMs;
    long lagMs = baseLag.subtractFrom(peers.lagMs());
    double correction = Math.clamp(1 + (TARGET_LAG_MS - lagMs) / CORRECTION_TIME_MS, 0.5, 1.25);
    double allowedRate = Math.max(MIN_NETWORK_RATE, peers.transactionsPerSecond() * correction);
    boolean isLagConstant =
        baseLag.measure(
            peers.lagMs(),
            isActive() && lagMs > TARGET_LAG_MS,
            allowedRate,
            allowedRate == MIN_NETWORK_RATE,
            nowMs);
    if (organizationRate == 0) {
      // Restarting peers lag although nothing is ordered, and their rate says nothing.
      if (lagMs > ACTIVATION_LAG_MS && orderedRate > 0) {
        organizationRate = Math.max(MIN_ORGANIZATION_RATE, allowedRate / organizationCount);
      }
    } else if (isLagConstant || (lagMs < TARGET_LAG_MS && organizationRate > 2 * allowedRate)) {
      organizationRate = 0;
      bucketsByOrganization.clear();
    } else {
      // The square root damps the loop: a change reaches the blocks one update later.
      double step = Math.sqrt(Math.clamp(allowedRate / Math.max(1, orderedRate), 0.25, 2));
      if (lagMs < TARGET_LAG_MS / 2) {
        // Peers that keep up commit only what is ordered, so their rate understates their capacity.
        step = Math.max(step, lagMs < IDLE_LAG_MS ? 1.5 : 1.15);
      }
      organizationRate =
          Math.clamp(organizationRate * step, MIN_ORGANIZATION_RATE, 4 * allowedRate);
    }
  }

  /** Charges the transactions and returns 0, or returns how long the organization must wait. */
  public long acquire(int organizationId, int transactionCount, long nowMs) {
    if (organizationRate == 0) {
      return 0;
    }
    double capacity = organizationRate * BURST_SECONDS;
    TokenBucket bucket =
        bucketsByOrganization.computeIfAbsent(
            organizationId, _ -> new TokenBucket(organizationRate, capacity, nowMs));
    bucket.setRate(organizationRate, capacity);
    return bucket.tryAcquire(transactionCount, nowMs) ? 0 : bucket.getDelayMs(nowMs);
  }

  /** Returns the part of {@code lagMs} that is not known to be a delay. */
  long subtractBaseLag(long lagMs) {
    return baseLag.subtractFrom(lagMs);
  }

  public boolean isActive() {
    return organizationRate > 0;
  }
}
