package org.wuhollow.chaos.node;

import java.time.Instant;
import java.time.InstantSource;

/**
 * The system's wall clock plus an offset, which starts at the property {@code
 * wuhollow.clockOffsetMs}.
 */
final class SkewedClock implements InstantSource {
  private volatile long offsetMs = Long.getLong("wuhollow.clockOffsetMs", 0);

  void setOffsetMs(long offsetMs) {
    this.offsetMs = offsetMs;
  }

  @Override
  public Instant instant() {
    return Instant.now().plusMillis(offsetMs);
  }
}
