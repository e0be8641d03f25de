package org.wuhollow.client.internal.admission;

/**
 * Finds the periods in which a client waits for transactions, and sees neither a completion nor a
 * new block. Overloaded nodes keep committing, so such a period is no sign of overload.
 */
final class StallDetector {
  // A client with few operations has gaps by chance.
  private static final int MIN_MISSED_COMPLETION_COUNT = 6;
  private static final long MAX_RECOVERY_MS = 5_000;

  private long progressTimeMs;
  private long recoveryEndMs = -1;

  /** Returns the shortest gap that is a stall. */
  static long computeThresholdMs(long normalGapMs, double completionIntervalMs) {
    return Math.max(normalGapMs, (long) (MIN_MISSED_COMPLETION_COUNT * completionIntervalMs));
  }

  /** After a stall, the nodes work off what has waited, for up to the stall's own duration. */
  static long computeRecoveryMs(long stallMs) {
    return Math.min(stallMs, MAX_RECOVERY_MS);
  }

  /** Records that the wait begins, after a time without transactions in flight. */
  void recordWaitStart(long nowMs) {
    progressTimeMs = nowMs;
  }

  /** Returns the duration of the stall that this progress ends, or 0. */
  long recordProgress(long thresholdMs, long nowMs) {
    long stallMs = isStalled(thresholdMs, nowMs) ? nowMs - progressTimeMs : 0;
    if (stallMs > 0) {
      recoveryEndMs = Math.max(recoveryEndMs, nowMs + computeRecoveryMs(stallMs));
    }
    progressTimeMs = nowMs;
    return stallMs;
  }

  boolean isStalled(long thresholdMs, long nowMs) {
    return nowMs - progressTimeMs > thresholdMs;
  }

  boolean hasRecoveredAt(long timeMs) {
    return timeMs > recoveryEndMs;
  }
}
