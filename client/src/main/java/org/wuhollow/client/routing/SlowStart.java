package org.wuhollow.client.routing;

/**
 * Raises a peer's share of endorsements linearly after an outage. Its JVM has probably restarted,
 * and endorses several times slower until that code is compiled.
 */
final class SlowStart {
  private static final long MAX_DURATION_MS = 30_000;

  /** A short outage is more likely a lost connection than a restart. */
  private static final int OUTAGE_DIVISOR = 4;

  private boolean isDisconnected;
  private long disconnectTimeMs;
  private long startTimeMs;
  private long durationMs;
  private double credit;

  void recordDisconnect(long nowMs) {
    if (!isDisconnected) {
      isDisconnected = true;
      disconnectTimeMs = nowMs;
    }
  }

  void recordAnswer(long nowMs) {
    if (isDisconnected) {
      isDisconnected = false;
      startTimeMs = nowMs;
      durationMs = Math.min(MAX_DURATION_MS, (nowMs - disconnectTimeMs) / OUTAGE_DIVISOR);
    }
  }

  /** Returns false if the next peer should get this request. */
  boolean admitRequest(long nowMs) {
    if (durationMs == 0 || nowMs - startTimeMs >= durationMs) {
      return true;
    }
    credit += (double) (nowMs - startTimeMs) / durationMs;
    if (credit < 1) {
      return false;
    }
    credit--;
    return true;
  }
}
