package org.wuhollow.peer.session;

import java.time.Duration;

/** Measures the share of the peer's cores that client requests take. Thread-safe. */
final class UtilizationMeter {
  private static final long INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final double TIME_CONSTANT_NANOS = 2e9;

  private final int coreCount;
  private long intervalStartNanos;
  private long busyNanos;
  private double smoothedPercent;
  private volatile int utilizationPercent;

  UtilizationMeter(int coreCount, long nowNanos) {
    this.coreCount = coreCount;
    intervalStartNanos = nowNanos;
  }

  /** Elapsed time includes waiting for a core, so a peer that is busy with blocks reports more. */
  synchronized void recordWork(long startNanos, long endNanos) {
    busyNanos += endNanos - startNanos;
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
}
