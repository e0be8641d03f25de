package org.wuhollow.client;

import java.time.Duration;

/** The range checks that operations and queries share. */
final class CallLimits {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  private CallLimits() {}

  static void check(Duration timeout, long minHeight) {
    if (!timeout.isPositive() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException("timeout must be positive and at most 1 day: " + timeout);
    }
    if (minHeight < 0) {
      throw new IllegalArgumentException("minHeight must not be negative: " + minHeight);
    }
  }
}
