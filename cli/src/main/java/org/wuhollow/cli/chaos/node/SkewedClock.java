package org.wuhollow.cli.chaos.node;

import java.time.Instant;
import java.time.InstantSource;

/** The system's wall clock plus an offset that can change at any time. */
final class SkewedClock implements InstantSource {
  private volatile long offsetMs;

  void setOffsetMs(long offsetMs) {
    this.offsetMs = offsetMs;
  }

  @Override
  public Instant instant() {
    return Instant.now().plusMillis(offsetMs);
  }
}
