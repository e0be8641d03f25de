package org.wuhollow.client.submission;

import java.util.function.LongSupplier;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.protocol.LoadReport;

/**
 * Computes how many operations a client may have in flight.
 *
 * <p>While verdicts are timely, the limit only stops bursts. Once they are late, it is the verdict
 * rate times a target latency (Little's law). The target is lowest for the organization that
 * commits the most, so that one yields first and the shares converge to max-min fairness. A stall
 * produces no verdicts, and so does not lower the limit.
 *
 * <p>Late verdicts without a rise in load usually mean that one node is slow for a moment. So while
 * the client offers little more than it has lately committed in time, it keeps a higher limit.
 */
final class InFlightLimit {
  private static final int BURST_ALLOWANCE = 4_096;
  // Lets the operations in flight outlast a leader change.
  private static final double UNCONGESTED_LATENCY_BUDGET_MS = 2_500;
  private static final int MAX_LIMIT = 65_536;
  // Divided among the organization's clients, or a thousand of them would fill the network.
  private static final int MIN_ORGANIZATION_LIMIT = 256;
  private static final int MIN_CLIENT_LIMIT = 2;
  // From this many sessions on, their burst allowances add up to more than a peer can queue.
  private static final int MANY_CLIENTS_SESSION_COUNT = 16;
  // At 2.5 times the capacity, latency peaks at about 2.5 times this value.
  private static final long CONGESTED_LATENCY_MS = 750;

  // A longer queue would gather at the slowest peers, and keep them seconds behind.
  private static final long MIN_BASE_TARGET_MS = 700;
  private static final long MAX_BASE_TARGET_MS = 1_400;
  private static final long MAX_TARGET_MS = 2_500;
  private static final long TARGET_MS_PER_DEFICIT_PERCENT = 5;
  private static final long TARGET_MS_PER_EQUAL_SHARE_DEFICIT_PERCENT = 40;
  // One saturated endorser delays only some operations, and the others must not hide that.
  private static final double CONGESTED_LATE_FRACTION = 0.1;
  // Lifting the limit while operations still exceed it would admit the whole queue at once.
  private static final long CONGESTION_MEMORY_MS = 2_000;
  private static final long RATE_TIME_CONSTANT_MS = 1_000;
  // A longer gap between verdicts is a stall or idleness, and says nothing about capacity.
  private static final long MAX_VERDICT_GAP_MS = 400;
  // If all verdicts are late, the offered rate stops counting as sustainable after 4 s.
  private static final long TIMELY_RATE_TIME_CONSTANT_MS = 10_000;
  private static final double MAX_SUSTAINABLE_RATE_FACTOR = 1.5;
  private static final double SUSTAINABLE_LATENCY_BUDGET_S = 2;

  private final DecayingRate arrivalRate = new DecayingRate(RATE_TIME_CONSTANT_MS);
  // Leaves out the verdicts during saturation, so that it falls to 0 under overload.
  private final DecayingRate timelyVerdictRate = new DecayingRate(TIMELY_RATE_TIME_CONSTANT_MS);
  private final LongSupplier blockTimeoutMs;
  private LoadReport report = LoadReport.getDefaultInstance();
  private double verdictsPerMs;
  private double lateVerdictsPerMs;
  private double sustainableLimit;
  private long minLatencyMs = MAX_BASE_TARGET_MS;
  private long lastVerdictMs;
  private long lastSaturationMs = -CONGESTION_MEMORY_MS;
  private boolean isCongested;

  /** Waiting for a block to be cut is no sign of congestion, so all times allow for the timeout. */
  InFlightLimit(LongSupplier blockTimeoutMs) {
    this.blockTimeoutMs = blockTimeoutMs;
  }

  int getLimit() {
    long cutMs = blockTimeoutMs.getAsLong();
    double limit;
    if (isCongested && (!report.getIsWarmingUp() || hasManyClients())) {
      int sessionCount = Math.max(1, report.getSessionCount());
      int minLimit = Math.max(MIN_CLIENT_LIMIT, MIN_ORGANIZATION_LIMIT / sessionCount);
      limit = Math.max(minLimit, verdictsPerMs * (getTargetLatencyMs() + cutMs));
    } else {
      limit =
          Math.max(BURST_ALLOWANCE, verdictsPerMs * (UNCONGESTED_LATENCY_BUDGET_MS + 2 * cutMs));
    }
    return (int) Math.min(MAX_LIMIT, Math.max(limit, sustainableLimit));
  }

  void setReport(LoadReport newReport) {
    report = newReport;
  }

  void recordArrival(long nowMs) {
    arrivalRate.add(1, nowMs);
    double timelyPerSecond = timelyVerdictRate.getPerSecond(nowMs);
    boolean isSustainable =
        arrivalRate.getPerSecond(nowMs) <= MAX_SUSTAINABLE_RATE_FACTOR * timelyPerSecond;
    sustainableLimit = isSustainable ? timelyPerSecond * SUSTAINABLE_LATENCY_BUDGET_S : 0;
  }

  /** Records the verdict of an attempt that began at {@code startTimeMs}. */
  void recordVerdict(long startTimeMs, long nowMs) {
    long cutMs = blockTimeoutMs.getAsLong();
    double timeConstantMs = RATE_TIME_CONSTANT_MS + 2.0 * cutMs;
    if (nowMs > lastVerdictMs) {
      long gapMs = Math.min(nowMs - lastVerdictMs, MAX_VERDICT_GAP_MS + cutMs);
      double decay = Math.exp(-gapMs / timeConstantMs);
      verdictsPerMs *= decay;
      lateVerdictsPerMs *= decay;
      lastVerdictMs = nowMs;
    }
    verdictsPerMs += 1 / timeConstantMs;
    minLatencyMs = Math.min(minLatencyMs, nowMs - startTimeMs);
    if (nowMs - startTimeMs > CONGESTED_LATENCY_MS + cutMs) {
      lateVerdictsPerMs += 1 / timeConstantMs;
    } else if (nowMs - lastSaturationMs >= CONGESTION_MEMORY_MS) {
      timelyVerdictRate.add(1, nowMs);
    }
    isCongested =
        lateVerdictsPerMs > CONGESTED_LATE_FRACTION * verdictsPerMs
            || (isCongested && nowMs - lastSaturationMs < CONGESTION_MEMORY_MS);
  }

  /** Records that an operation had to wait for the limit. */
  void recordSaturation(long nowMs) {
    lastSaturationMs = nowMs;
  }

  /** Records a node's explicit report of overload. */
  void recordOverload(long nowMs) {
    isCongested = true;
    lastSaturationMs = nowMs;
  }

  /**
   * Records that an admitted operation is overdue at its endorsers. Many clients can keep these so
   * busy that nothing commits, and then no verdict shows the congestion.
   */
  void recordLateEndorsement(long nowMs) {
    if (hasManyClients() && nowMs - lastVerdictMs >= CONGESTION_MEMORY_MS) {
      recordOverload(nowMs);
    }
  }

  /** Forgets old congestion. Expects that no operation is in flight. */
  void recordIdle(long nowMs) {
    if (nowMs - Math.max(lastVerdictMs, lastSaturationMs) >= CONGESTION_MEMORY_MS) {
      isCongested = false;
      lateVerdictsPerMs = 0;
    }
  }

  /** Returns whether this is one of many clients, each with only a few operations in flight. */
  boolean isSmallClient() {
    return hasManyClients() && getLimit() < MIN_ORGANIZATION_LIMIT;
  }

  private boolean hasManyClients() {
    return report.getSessionCount() >= MANY_CLIENTS_SESSION_COUNT;
  }

  private long getTargetLatencyMs() {
    // A target below the latency of an idle network would lower the limit without end.
    long baseMs = Math.clamp(2 * minLatencyMs, MIN_BASE_TARGET_MS, MAX_BASE_TARGET_MS);
    return Math.min(
        MAX_TARGET_MS,
        baseMs
            + TARGET_MS_PER_DEFICIT_PERCENT
                * Integer.toUnsignedLong(report.getShareDeficitPercent())
            + TARGET_MS_PER_EQUAL_SHARE_DEFICIT_PERCENT
                * Integer.toUnsignedLong(report.getEqualShareDeficitPercent()));
  }
}
