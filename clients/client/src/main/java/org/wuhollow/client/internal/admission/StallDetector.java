package org.wuhollow.client.internal.admission;

import org.wuhollow.client.internal.runtime.EventLoop;

/**
 * Finds the periods in which a client waits for transactions, and sees neither a completion nor a
 * new block. Overloaded nodes keep committing, so such a period is no sign of overload.
 *
 * <p>A client that is short of CPU sees nothing either while its event loop is behind. A periodic
 * timer measures that time, which is no stall.
 */
final class StallDetector {
  // A client with few operations has gaps by chance.
  private static final int MIN_MISSED_COMPLETION_COUNT = 6;
  private static final long MAX_RECOVERY_MS = 5_000;
  // Below the shortest stall.
  private static final long TIMER_INTERVAL_MS = 200;
  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private EventLoop.Timer timer = EventLoop.Timer.NONE;
  private long progressTimeMs;
  private long recoveryEndMs = -1;
  private long timerDueMs = NEVER;

  StallDetector(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the shortest gap that is a stall. */
  static long computeThresholdMs(long normalGapMs, double completionIntervalMs) {
    return Math.max(normalGapMs, (long) (MIN_MISSED_COMPLETION_COUNT * completionIntervalMs));
  }

  /** After a stall, the nodes work off what has waited, for up to the stall's own duration. */
  static long computeRecoveryMs(long stallMs) {
    return Math.min(stallMs, MAX_RECOVERY_MS);
  }

  /** Records that the wait begins, after a time without transactions in flight. */
  void recordWaitStart() {
    progressTimeMs = loop.getTimeMs();
    scheduleTimer();
  }

  void recordWaitEnd() {
    timer.cancel();
    skipOverdueTime();
  }

  /** Returns the duration of the stall that this progress ends, or 0. */
  long recordProgress(long thresholdMs) {
    long nowMs = loop.getTimeMs();
    long stallMs = isStalled(thresholdMs) ? getGapMs() : 0;
    if (stallMs > 0) {
      recoveryEndMs = Math.max(recoveryEndMs, nowMs + computeRecoveryMs(stallMs));
    }
    progressTimeMs = nowMs;
    return stallMs;
  }

  boolean isStalled(long thresholdMs) {
    return getGapMs() > thresholdMs;
  }

  boolean hasRecoveredAt(long timeMs) {
    return timeMs > recoveryEndMs;
  }

  /** Returns the time since the last progress, apart from that in which the timer was overdue. */
  private long getGapMs() {
    return Math.max(0, Math.min(loop.getTimeMs(), timerDueMs) - progressTimeMs);
  }

  private void scheduleTimer() {
    skipOverdueTime();
    timerDueMs = loop.getTimeMs() + TIMER_INTERVAL_MS;
    timer = loop.schedule(TIMER_INTERVAL_MS, this::scheduleTimer);
  }

  private void skipOverdueTime() {
    progressTimeMs = loop.getTimeMs() - getGapMs();
    timerDueMs = NEVER;
  }
}
