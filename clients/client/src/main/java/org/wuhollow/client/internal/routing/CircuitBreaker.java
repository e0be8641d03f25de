package org.wuhollow.client.internal.routing;

/**
 * Opens when a node fails, and closes when a request that was sent after the failure succeeds. The
 * node's share of requests then rises linearly, because a restarted JVM is slow at first. A refusal
 * for load only lowers that share: opening would move all load, and overload the next node.
 */
final class CircuitBreaker {
  private static final long MAX_RAMP_MS = 30_000;
  // Several times the wait in a full queue, which shows a change of the share that much later.
  private static final long MIN_RAMP_AFTER_OVERLOAD_MS = 4_000;
  private static final double SHARE_RATIO_PER_REFUSAL = 0.8;
  private static final double RAMP_FRACTION_OF_OUTAGE = 0.25;

  private boolean isOpen;
  private long transitionTimeMs;
  private long lastFailureMs = -1;
  private double rampStartMs;
  private double rampMs;

  boolean isOpen() {
    return isOpen;
  }

  /** Returns for how long the breaker has been open, or 0. */
  long getOpenMs(long nowMs) {
    return isOpen ? nowMs - transitionTimeMs : 0;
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
      rampStartMs = nowMs;
    }
  }

  void recordOverload(long nowMs) {
    double share = SHARE_RATIO_PER_REFUSAL * getAdmittedShare(nowMs);
    rampMs =
        nowMs - rampStartMs < rampMs
            ? Math.max(rampMs, MIN_RAMP_AFTER_OVERLOAD_MS)
            : MIN_RAMP_AFTER_OVERLOAD_MS;
    rampStartMs = nowMs - share * rampMs;
  }

  /** Returns the share of its requests, from 0 to 1, that a closed breaker lets through. */
  double getAdmittedShare(long nowMs) {
    double elapsedMs = nowMs - rampStartMs;
    return elapsedMs >= rampMs ? 1 : elapsedMs / rampMs;
  }
}
