package org.wuhollow.client.routing;

/**
 * A circuit breaker. A failure suspends the node until a probe succeeds, so a node that stays dead
 * costs one probe per interval and not a share of the traffic. The interval doubles with each
 * recent failure, which also bounds the harm of a node that answers only probes.
 */
final class NodeHealth {
  private static final long MIN_PROBE_INTERVAL_MS = 1_000;
  private static final int MAX_DOUBLING_COUNT = 5;
  private static final long FAILURE_MEMORY_MS = 60_000;

  private boolean isSuspended;
  private int doublingCount = -1;
  private long lastFailureMs;
  private long probeTimeMs;

  boolean isSuspended() {
    return isSuspended;
  }

  long getLastFailureMs() {
    return lastFailureMs;
  }

  void recordFailure(long nowMs) {
    if (!isSuspended) {
      isSuspended = true;
      if (nowMs - lastFailureMs > FAILURE_MEMORY_MS) {
        doublingCount = -1;
      }
      scheduleProbe(nowMs);
    }
    lastFailureMs = nowMs;
  }

  void recordSuccess() {
    isSuspended = false;
  }

  /** Returns true if the caller should send a probe now. */
  boolean tryStartProbe(long nowMs) {
    if (!isSuspended || nowMs < probeTimeMs) {
      return false;
    }
    scheduleProbe(nowMs);
    return true;
  }

  private void scheduleProbe(long nowMs) {
    doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
    probeTimeMs = nowMs + (MIN_PROBE_INTERVAL_MS << doublingCount);
  }
}
