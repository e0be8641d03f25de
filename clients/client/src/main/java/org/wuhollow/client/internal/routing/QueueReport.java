package org.wuhollow.client.internal.routing;

/**
 * The latest time that a node has reported for its queues, less the lowest that it has lately
 * reported. A slow disk causes a steady wait, which must not hold a backlog back for good.
 */
final class QueueReport {
  // A client that refuses everything gets no newer report, and would never stop.
  private static final long LIFETIME_MS = 2_000;
  // The lowest time rises this slowly, so a queue of some seconds hardly moves it.
  private static final double MAX_RISE_MS_PER_MS = 0.004;

  private double lowestTimeMs;
  private long queueTimeMs;
  private long expiryTimeMs;

  void recordQueueTime(long queueTimeMs, long nowMs) {
    // A gap between reports says nothing about the queue.
    long elapsedMs = nowMs < expiryTimeMs ? nowMs - (expiryTimeMs - LIFETIME_MS) : 0;
    lowestTimeMs = Math.min((double) queueTimeMs, lowestTimeMs + MAX_RISE_MS_PER_MS * elapsedMs);
    this.queueTimeMs = queueTimeMs;
    expiryTimeMs = nowMs + LIFETIME_MS;
  }

  long getQueueTimeMs(long nowMs) {
    return nowMs < expiryTimeMs ? queueTimeMs - (long) lowestTimeMs : 0;
  }
}
