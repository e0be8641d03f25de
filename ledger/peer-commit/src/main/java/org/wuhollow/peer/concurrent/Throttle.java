package org.wuhollow.peer.concurrent;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Limits background work to a fraction of one core and to a byte rate. Thread-safe. */
public final class Throttle {
  /** Work may run this far ahead of its limit, which saves a sleep per small step. */
  private static final long BURST_NANOS = 1_000_000;

  /** Bounds the sleep for one step's duration, which can include a pause of the process. */
  private static final long MAX_BACKOFF_NANOS = 2_000_000_000;

  private final double coreFraction;
  private final long bytesPerSecond;
  private final LongSupplier nanoClock;
  private long nextStartNanos;

  public Throttle(double coreFraction, long bytesPerSecond) {
    this(coreFraction, bytesPerSecond, System::nanoTime);
  }

  Throttle(double coreFraction, long bytesPerSecond, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    nextStartNanos = nanoClock.getAsLong();
    this.coreFraction = coreFraction;
    this.bytesPerSecond = bytesPerSecond;
  }

  /**
   * Sleeps after a step that began at {@code startNanos}. Elapsed time counts as work, so the work
   * backs off further when the cores are contended.
   */
  public void pauseAfter(long startNanos, long sizeBytes) throws InterruptedException {
    long nowNanos = nanoClock.getAsLong();
    double elapsedNanos = (double) (nowNanos - startNanos);
    double costNanos =
        Math.max(
            Math.min(elapsedNanos / coreFraction, elapsedNanos + MAX_BACKOFF_NANOS),
            sizeBytes * 1e9 / bytesPerSecond);
    long delayNanos = reserveTime(startNanos, (long) costNanos) - nowNanos;
    if (delayNanos > BURST_NANOS) {
      TimeUnit.NANOSECONDS.sleep(delayNanos);
    } else if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  private synchronized long reserveTime(long startNanos, long costNanos) {
    nextStartNanos = startNanos + Math.max(0, nextStartNanos - startNanos) + costNanos;
    return nextStartNanos;
  }
}
