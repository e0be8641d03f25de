package org.wuhollow.cli.warmup;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.wuhollow.core.rate.DecayingRate;

/** Tells from a counter of calls whether a process has real load. Not thread-safe. */
final class LoadDetector {
  static final Duration IDLE_TIME_AFTER_LOAD = Duration.ofMinutes(5);
  private static final double LOADED_CALLS_PER_SECOND = 800;
  private static final long TIME_CONSTANT_MS = 1_000;

  private final LongSupplier callCounter;
  private final Ticker ticker;
  private final DecayingRate callRate = new DecayingRate(TIME_CONSTANT_MS);
  private long callCount;
  private long idleStartNanos;

  LoadDetector(LongSupplier callCounter, Ticker ticker) {
    this.callCounter = callCounter;
    this.ticker = ticker;
    callCount = callCounter.getAsLong();
    idleStartNanos = ticker.read();
  }

  /** Samples the counter, and returns whether there is load now. Call it many times a second. */
  boolean detectLoad() {
    long nowNanos = ticker.read();
    long nowMs = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    long previousCount = callCount;
    callCount = callCounter.getAsLong();
    callRate.add((double) (callCount - previousCount), nowMs);
    boolean isLoaded = callRate.getPerSecond(nowMs) > LOADED_CALLS_PER_SECOND;
    if (isLoaded) {
      idleStartNanos = nowNanos + IDLE_TIME_AFTER_LOAD.toNanos();
    }
    return isLoaded;
  }

  /** Forgets the load so far, such as the bytes with which an idle node has caught up. */
  void clearPastLoad() {
    idleStartNanos = ticker.read();
  }

  /**
   * Returns whether no sample of the last {@link #IDLE_TIME_AFTER_LOAD} showed load. One sample
   * does not show idleness, since a node that is short of CPU time receives nothing for seconds.
   */
  boolean isIdle() {
    return ticker.read() - idleStartNanos >= 0;
  }
}
