package org.wuhollow.orderer.lane;

/**
 * Bounds the batch bytes that no other orderer has acknowledged, since this orderer's votes and
 * proposals queue behind them on its link. The first acknowledgement measures that queue, and no
 * slow member of a quorum.
 */
final class LinkWindow {
  /** Well below the timeouts that replace a leader. */
  private static final long TARGET_QUEUE_MS = 150;

  /**
   * 10 Mbit/s. The delay that the queued bytes cannot explain at this rate is a round trip or a
   * pause, which a smaller window does not shorten.
   */
  private static final long MIN_LINK_BYTES_PER_MS = 1_250;

  /** Takes less than the target at that rate, so the window always grows again from here. */
  private static final long MIN_BYTES = 128 << 10;

  private final long maxBytes;
  private long sizeBytes;
  private long baseDelayMs;

  LinkWindow(long maxBytes) {
    this.maxBytes = maxBytes;
    sizeBytes = maxBytes;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Adjusts the window to a batch's first acknowledgement, {@code delayMs} after its cut. {@code
   * queuedBytes} were unacknowledged then, including its own {@code batchBytes}.
   */
  void recordDelivery(long batchBytes, long queuedBytes, long delayMs) {
    baseDelayMs =
        Math.min(delayMs, Math.max(baseDelayMs, delayMs - queuedBytes / MIN_LINK_BYTES_PER_MS));
    long targetMs = baseDelayMs + TARGET_QUEUE_MS;
    long nextBytes =
        delayMs > targetMs
            ? Math.min(sizeBytes, queuedBytes * targetMs / delayMs)
            : sizeBytes + batchBytes;
    sizeBytes = Math.min(maxBytes, Math.max(MIN_BYTES, nextBytes));
  }
}
