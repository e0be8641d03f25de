package org.wuhollow.peer.session;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Gives validation the CPU while it is behind: a worker then pauses after each request. Java has no
 * effective thread priorities. The pause is proportional to the request's duration, so requests
 * never starve, and a lightly loaded peer with a slow disk loses nothing. Thread-safe.
 */
final class ValidationPriority {
  private static final long MAX_BACKLOG_AGE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long BACKLOG_NANOS_PER_FACTOR = Duration.ofMillis(100).toNanos();
  private static final int MAX_PAUSE_FACTOR = 8;

  private final LongSupplier backlogAgeNanos;

  ValidationPriority(LongSupplier backlogAgeNanos) {
    this.backlogAgeNanos = backlogAgeNanos;
  }

  long computePauseNanos(long workNanos) {
    long ageNanos = backlogAgeNanos.getAsLong();
    long factor = Math.min(MAX_PAUSE_FACTOR, ageNanos / BACKLOG_NANOS_PER_FACTOR);
    return ageNanos > MAX_BACKLOG_AGE_NANOS ? Math.min(MAX_PAUSE_NANOS, factor * workNanos) : 0;
  }
}
