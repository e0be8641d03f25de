package org.wuhollow.client.internal.routing;

/**
 * Opens when a node fails, and closes when a request that was sent after the failure succeeds. The
 * node's share of requests then rises linearly, because a restarted JVM is slow at first.
 */
final class CircuitBreaker {
  private static final long MAX_RAMP_MS = 30_000;
  private static final double RAMP_FRACTION_OF_OUTAGE = 0.25;

  private boolean isOpen;
  private long transitionTimeMs;
  private long lastFailureMs = -1;
  private double rampMs;

  boolean isOpen() {
    return isOpen;
  }

  long getLastFailureMs() {
    return lastFailureMs;
  }

  void recordFailure(long nowMs) {
    if (!isOpen) {
      isOpen = true;
      transitionTimeMs = nowMs;
    }
    lastFailureMs = nowMs;
  }

  void recordSuccess(long sendTimeMs, long nowMs) {
    if (isOpen && sendTimeMs >= transitionTimeMs) {
      isOpen = false;
      rampMs = Math.min(MAX_RAMP_MS, RAMP_FRACTION_OF_OUTAGE * (nowMs - transitionTimeMs));
      transitionTimeMs = nowMs;
    }
  }

  /** Returns the share of its requests, from 0 to 1, that a closed breaker lets through. */
  double getAdmittedShare(long nowMs) {
    long closedMs = nowMs - transitionTimeMs;
    return closedMs >= rampMs ? 1 : closedMs / rampMs;
  }
}
