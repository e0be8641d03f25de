package org.wuhollow.peer.concurrent;

import java.util.concurrent.TimeUnit;

/** Limits background work to a fraction of one core and to a byte rate. Thread-safe. */
public final class Throttle {
  /** Work may run this far ahead of its limit, which saves a sleep per small step. */
  private static final long BURST_NANOS = 1_000_000;

  private final double coreFraction;
  private final long bytesPerSecond;
  private long nextStartNanos = System.nanoTime();

  public Throttle(double coreFraction, long bytesPerSecond) {
    this.coreFraction = coreFraction;
    this.bytesPerSecond = bytesPerSecond;
  }

  /**
   * Sleeps after a step that began at {@code startNanos}. Elapsed time counts as work, so the work
   * backs off further when the cores are contended.
   */
  public void pauseAfter(long startNanos, long sizeBytes) throws InterruptedException {
    long nowNanos = System.nanoTime();
    double costNanos =
        Math.max((nowNanos - startNanos) / coreFraction, sizeBytes * 1e9 / bytesPerSecond);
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
