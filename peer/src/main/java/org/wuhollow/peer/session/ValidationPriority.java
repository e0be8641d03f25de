package org.wuhollow.peer.session;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives validation the CPU while it is behind: a worker then pauses after each request. Java has no
 * effective thread priorities. The pause is proportional to the request's duration, so requests
 * never starve, and a lightly loaded peer with a slow disk loses nothing. Thread-safe.
 */
final class ValidationPriority {
  private static final long MAX_BACKLOG_AGE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
  private static final int PAUSE_PER_WORK = 2;

  private final LongSupplier backlogAgeNanos;

  ValidationPriority(LongSupplier backlogAgeNanos) {
    this.backlogAgeNanos = backlogAgeNanos;
  }

  long computePauseNanos(long workNanos) {
    return backlogAgeNanos.getAsLong() > MAX_BACKLOG_AGE_NANOS
        ? Math.min(MAX_PAUSE_NANOS, PAUSE_PER_WORK * workNanos)
        : 0;
  }

  void yieldToValidation(long workNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(computePauseNanos(workNanos));
  }
}
