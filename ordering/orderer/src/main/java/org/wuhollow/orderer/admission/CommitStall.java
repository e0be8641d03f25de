package org.wuhollow.orderer.admission;

/**
 * The part of one organization's lag that arose while its reported height stood still, under a load
 * that it had just carried. A sudden delay or a pause looks like that, and no refusal shortens
 * either. Overloaded peers keep committing, or get more than they had carried.
 */
final class CommitStall {
  /** A longer stall can be that of stopped peers, whose backlog must stay bounded. */
  private static final long MAX_LAG_MS = 1_200;

  private static final long MIN_STALL_MS = 400;

  /** An organization reports to each orderer at most this often. */
  private static final long REPORT_INTERVAL_MS = 500;

  private static final double TOLERATED_RATIO = 1.5;

  private long stallLagMs;
  private long stallLagAtAdvanceMs;
  private long advanceTimeMs;
  private long advanceIntervalMs;
  private double lastRate;

  /** The higher rate of the last two advances, since a stall can begin between two reports. */
  private double carriedRate;

  /** {@code pendingCount} is the number of final transactions above the reported height. */
  void recordReport(
      boolean hasAdvanced, PeerProgress.Sample sample, long pendingCount, long nowMs) {
    long intervalMs = nowMs - advanceTimeMs;
    boolean isStalled =
        hasAdvanced
            ? intervalMs > TOLERATED_RATIO * Math.max(REPORT_INTERVAL_MS, advanceIntervalMs)
            : intervalMs >= MIN_STALL_MS;
    double toleratedRate =
        TOLERATED_RATIO * Math.max(AdmissionThrottle.MIN_NETWORK_RATE, carriedRate);
    if (isStalled && pendingCount <= toleratedRate * sample.lagMs() / 1000) {
      stallLagMs = Math.min(MAX_LAG_MS, stallLagAtAdvanceMs + intervalMs);
    }
    stallLagMs = Math.min(stallLagMs, Math.max(0, sample.lagMs() - BaseLag.NORMAL_LAG_MS));
    if (hasAdvanced) {
      stallLagAtAdvanceMs = stallLagMs;
      advanceTimeMs = nowMs;
      advanceIntervalMs = intervalMs;
      carriedRate = Math.max(lastRate, sample.transactionsPerSecond());
      lastRate = sample.transactionsPerSecond();
    }
  }

  long getLagMs() {
    return stallLagMs;
  }
}
