package org.wuhollow.peer.concurrent;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  @Test
  void pauseOfTheProcessIsNotMultiplied() {
    var nowNanos = new AtomicLong();
    var throttle = new Throttle(0.1, Long.MAX_VALUE, nowNanos::get);
    long startNanos = nowNanos.getAndAdd(Duration.ofMinutes(10).toNanos());

    assertTimeoutPreemptively(Duration.ofSeconds(30), () -> throttle.pauseAfter(startNanos, 0));
  }
}
