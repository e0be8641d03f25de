package org.wuhollow.transport;

import java.time.Duration;

/**
 * One account's share of the time of a group of threads, as a token bucket. Work is charged after
 * it is measured, and the next work waits until the debt is paid. Thread-safe.
 */
public final class TimeBudget {
  private static final long BURST_NANOS = Duration.ofMillis(500).toNanos();

  private final double coreCount;

  /** The time at which the bucket is full again. */
  private long fullNanos;

  /** {@code coreCount} is the long-term limit, such as 0.25 for a quarter of a core. */
  public TimeBudget(double coreCount, long nowNanos) {
    this.coreCount = coreCount;
    fullNanos = nowNanos;
  }

  public synchronized void chargeWork(long workNanos, long nowNanos) {
    fullNanos = nowNanos + Math.max(-workNanos, fullNanos - nowNanos);
    fullNanos += (long) (workNanos / coreCount);
  }

  /** Returns how long the account's next work has to wait, or 0. */
  public synchronized long getDelayNanos(long nowNanos) {
    return Math.max(0, fullNanos - nowNanos - (long) (BURST_NANOS / coreCount));
  }
}
