package org.wuhollow.peer.session;

import java.time.Duration;

/** Measures the share of the peer's cores that client requests take. Thread-safe. */
final class UtilizationMeter {
  private static final long INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final double TIME_CONSTANT_NANOS = 2e9;

  private final int coreCount;
  private long intervalStartNanos;
  private long busyNanos;
  private long lastEventNanos;
  private int runningCount;
  private double smoothedPercent;
  private volatile int utilizationPercent;

  UtilizationMeter(int coreCount, long nowNanos) {
    this.coreCount = coreCount;
    intervalStartNanos = nowNanos;
    lastEventNanos = nowNanos;
  }

  /** Each call is followed by one of {@link #recordEnd}. */
  synchronized void recordStart(long startNanos) {
    addBusyTime(startNanos);
    runningCount++;
  }

  synchronized void recordEnd(long endNanos) {
    addBusyTime(endNanos);
    runningCount--;
    long elapsedNanos = endNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      double percent = Math.min(100, 100.0 * busyNanos / elapsedNanos / coreCount);
      smoothedPercent +=
          (percent - smoothedPercent) * Math.min(1, elapsedNanos / TIME_CONSTANT_NANOS);
      // A preemption must not make clients spread their load, but a step in the load must at once.
      utilizationPercent = (int) Math.max(smoothedPercent, percent / 2);
      intervalStartNanos = endNanos;
      busyNanos = 0;
    }
  }

  int getUtilizationPercent() {
    return utilizationPercent;
  }

  /**
   * Elapsed time includes waiting for a core, so a peer that is busy with blocks reports more. But
   * requests that wait for each other, as those of one batch do, occupy a core only once.
   */
  private void addBusyTime(long nowNanos) {
    // Threads read the clock before they take the lock.
    long elapsedNanos = Math.max(0, nowNanos - lastEventNanos);
    busyNanos += elapsedNanos * Math.min(runningCount, coreCount);
    lastEventNanos += elapsedNanos;
  }
}
