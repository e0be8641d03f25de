package org.wuhollow.peer.sync;

/**
 * Decides how long to wait for a source while a higher final block is known to exist. Only time
 * spent waiting counts, so the receiver's own backpressure never incriminates its source.
 */
final class LagDetector {
  /**
   * Received bytes refund waiting time at this rate, which is above that of live blocks at peak.
   */
  private static final long MIN_BYTES_PER_SECOND = 16L << 20;

  private final long graceNanos;
  private long targetHeight;
  private long remainingNanos;
  private long connectAllowanceNanos;

  /** {@code connectAllowanceNanos} extends the grace period until the first block arrives. */
  LagDetector(long graceNanos, long connectAllowanceNanos) {
    this.graceNanos = graceNanos;
    this.connectAllowanceNanos = connectAllowanceNanos;
  }

  /** Returns how long to wait for the next block, or {@link Long#MAX_VALUE} if none is due. */
  long getTimeoutNanos(long receivedHeight, long knownHeight) {
    if (receivedHeight >= knownHeight) {
      return Long.MAX_VALUE;
    }
    if (receivedHeight >= targetHeight) {
      targetHeight = knownHeight;
      remainingNanos = graceNanos + connectAllowanceNanos;
    }
    return remainingNanos;
  }

  void recordWait(long waitedNanos) {
    remainingNanos = Math.max(0, remainingNanos - waitedNanos);
  }

  void recordBlock(long sizeBytes) {
    connectAllowanceNanos = 0;
    long refundNanos = sizeBytes * 1_000_000_000 / MIN_BYTES_PER_SECOND;
    remainingNanos = Math.min(graceNanos, remainingNanos + refundNanos);
  }
}
