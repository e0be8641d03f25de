package org.wuhollow.consensus.raft;

/**
 * Decides whether a follower reports a slow leader. A new leader first has to order a backlog, and
 * if one leader after another is slow, the cause is elsewhere and elections only add to it.
 */
final class SlownessBackoff {
  private static final long MIN_GRACE_PERIOD_MS = 2_000;
  private static final long MAX_GRACE_PERIOD_MS = 128_000;
  private static final int GROWTH_FACTOR = 4;

  /** A leader that is not slow for this long resets the backoff. */
  private static final long STABLE_DURATION_MS = 3_000;

  private long observedTerm = -1;
  private long termStartMs;
  private long stableSinceMs;
  private long gracePeriodMs = MIN_GRACE_PERIOD_MS;
  private int reportedTermCount;
  private long lastReportedTerm = -1;
  private boolean wasSlowAtLastCheck;
  private boolean wasLastDecisionSlow;

  long getGracePeriodMs() {
    return gracePeriodMs;
  }

  /** The idle time after a slow decision does not show that the leader has become fast. */
  void recordDecision() {
    wasLastDecisionSlow = wasSlowAtLastCheck;
  }

  /** Must be called regularly while this replica follows a leader of {@code term}. */
  boolean shouldReport(long term, boolean isSlow, long nowMs) {
    if (term != observedTerm) {
      observedTerm = term;
      termStartMs = nowMs;
      stableSinceMs = nowMs;
      gracePeriodMs =
          Math.clamp(
              (long) (MIN_GRACE_PERIOD_MS * Math.pow(GROWTH_FACTOR, reportedTermCount - 1)),
              MIN_GRACE_PERIOD_MS,
              MAX_GRACE_PERIOD_MS);
    }
    wasSlowAtLastCheck = isSlow;
    if (isSlow || wasLastDecisionSlow) {
      stableSinceMs = nowMs;
    } else if (nowMs - stableSinceMs >= STABLE_DURATION_MS) {
      reportedTermCount = 0;
      gracePeriodMs = 0;
    }
    boolean isReported = isSlow && nowMs - termStartMs >= gracePeriodMs;
    if (isReported && lastReportedTerm != term) {
      lastReportedTerm = term;
      reportedTermCount++;
    }
    return isReported;
  }
}
