package org.wuhollow.orderer.runtime;

import org.wuhollow.orderer.consensus.Scheduler;

/**
 * A monotonic clock that also counts forward steps of the wall clock. The monotonic clock stops
 * while the machine is suspended, which looks like such a step, so only the difference of two
 * stamps is an upper bound of the elapsed time. Thread-safe.
 */
final class StampClock {
  /** A smaller step may result from the delay between the readings of the two clocks. */
  private static final long MIN_STEP_MS = 500;

  private final Scheduler scheduler;

  /** The wall clock minus the monotonic clock, as of the last step. */
  private long wallOffsetMs;

  /** Starts as {@link #wallOffsetMs}, so that a stamp of an earlier run appears as old as it is. */
  private long stampOffsetMs;

  private long forwardStepTimeMs = Long.MIN_VALUE;

  StampClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    wallOffsetMs = scheduler.getWallTimeMs() - scheduler.getMonotonicTimeMs();
    stampOffsetMs = wallOffsetMs;
  }

  synchronized long readStampMs() {
    long nowMs = scheduler.getMonotonicTimeMs();
    long stepMs = scheduler.getWallTimeMs() - nowMs - wallOffsetMs;
    if (Math.abs(stepMs) >= MIN_STEP_MS) {
      wallOffsetMs += stepMs;
      if (stepMs > 0) {
        stampOffsetMs += stepMs;
        forwardStepTimeMs = nowMs;
      }
    }
    return nowMs + stampOffsetMs;
  }

  /** Returns whether {@link #readStampMs} has found a forward step within {@code durationMs}. */
  synchronized boolean hasSteppedWithin(long durationMs) {
    return forwardStepTimeMs > scheduler.getMonotonicTimeMs() - durationMs;
  }
}
