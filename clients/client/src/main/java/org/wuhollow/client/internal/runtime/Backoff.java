package org.wuhollow.client.internal.runtime;

import java.util.random.RandomGenerator;

/** Delays that double with each retry, from {@code initialMs} to {@code maxMs}. */
public record Backoff(long initialMs, long maxMs) {
  /** For every repeated request. */
  public static final Backoff RETRY = new Backoff(20, 500);

  private static final int MAX_DOUBLING_COUNT = 20;

  public long getDelayMs(int earlierRetryCount) {
    return Math.min(maxMs, initialMs << Math.min(earlierRetryCount, MAX_DOUBLING_COUNT));
  }

  /** Returns half to all of the delay, so that callers who collided once do not collide again. */
  public long drawDelayMs(int earlierRetryCount, RandomGenerator random) {
    long delayMs = getDelayMs(earlierRetryCount);
    return random.nextLong(delayMs / 2, delayMs + 1);
  }
}
