package org.wuhollow.orderer.admission;

/**
 * The time for which this orderer's lane has waited for a quorum, or its process was paused. The
 * backlog of such a stall is no overload: it shrinks without refusals.
 */
public final class StallTracker {
  /** Saturated orderers have shorter gaps between blocks. */
  public static final long LONG_STALL_MS = 1_000;

  private static final long MAX_STALL_TIME_MS = 10_000;

  /**
   * The backlog of a long stall takes this long to leave the sockets and open the lane's window.
   */
  private static final long RESTART_MS = 1_000;

  private long toleratedWaitMs;
  private long toleratedLagMs;
  private long endTimeMs = Long.MIN_VALUE / 2;

  /** Records a stall until {@code nowMs}. It may overlap or continue the previous one. */
  public void recordStall(long durationMs, long nowMs) {
    long startTimeMs = Math.max(endTimeMs, nowMs - durationMs);
    long addedMs = nowMs - startTimeMs;
    toleratedWaitMs =
        Math.min(MAX_STALL_TIME_MS, computeRemainingMs(toleratedWaitMs, startTimeMs) + addedMs);
    long lagMs =
        startTimeMs == endTimeMs
            ? toleratedLagMs + addedMs
            : Math.max(getToleratedLagMs(nowMs), addedMs);
    toleratedLagMs = Math.min(MAX_STALL_TIME_MS, lagMs);
    endTimeMs = nowMs;
  }

  /** Returns the part of a queued bundle's wait that stalls explain. */
  long getToleratedWaitMs(long nowMs) {
    return computeRemainingMs(toleratedWaitMs + Math.min(toleratedWaitMs, RESTART_MS), nowMs);
  }

  void recordEmptyQueue(long nowMs) {
    if (nowMs - endTimeMs > RESTART_MS || !isAfterLongStall(nowMs)) {
      toleratedWaitMs = 0;
    }
  }

  boolean isAfterLongStall(long nowMs) {
    return getToleratedLagMs(nowMs) >= LONG_STALL_MS;
  }

  /** Returns the part of the peers' lag that the backlog of one stall explains. */
  long getToleratedLagMs(long nowMs) {
    return computeRemainingMs(toleratedLagMs, nowMs);
  }

  /** A backlog that shrinks at less than half the speed at which it grew is overload. */
  private long computeRemainingMs(long backlogMs, long nowMs) {
    return Math.max(0, backlogMs - (nowMs - endTimeMs) / 2);
  }
}
