package org.wuhollow.client.internal.routing;

/** The latest time that a node has reported for its queues. */
final class QueueReport {
  // A client that refuses everything gets no newer report, and would never stop.
  private static final long LIFETIME_MS = 2_000;

  private long queueTimeMs;
  private long expiryTimeMs;

  void recordQueueTime(long queueTimeMs, long nowMs) {
    this.queueTimeMs = queueTimeMs;
    expiryTimeMs = nowMs + LIFETIME_MS;
  }

  long getQueueTimeMs(long nowMs) {
    return nowMs < expiryTimeMs ? queueTimeMs : 0;
  }
}
