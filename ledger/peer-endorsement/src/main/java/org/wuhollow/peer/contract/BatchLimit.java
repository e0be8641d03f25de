package org.wuhollow.peer.contract;

import java.time.Duration;

/**
 * Decides how many calls of one contract share a batch. A batch has the limits of one call, and its
 * loss does not show which call was the cause, so only quick calls of a reliable contract share
 * one. Thread-safe.
 */
final class BatchLimit {
  /** Each call of a batch occupies about 2 KiB of the worker's stack. */
  static final int MAX_CALL_COUNT = 256;

  /** A tenth of a call's CPU time. A busy machine stretches a batch of quick calls to far less. */
  private static final long TARGET_NANOS = Duration.ofMillis(100).toNanos();

  /** Covers the repetition of the lost calls, whose cause then fails alone. */
  private static final long SUSPENSION_NANOS = Duration.ofSeconds(15).toNanos();

  private int callCount = 1;
  private long suspensionEndNanos;

  BatchLimit(long nowNanos) {
    suspensionEndNanos = nowNanos;
  }

  synchronized int getCallCount() {
    return callCount;
  }

  synchronized void recordBatch(int size, long startNanos, long endNanos) {
    if (endNanos - suspensionEndNanos >= 0) {
      long fittingCount = TARGET_NANOS * size / Math.max(1, endNanos - startNanos);
      callCount = Math.clamp(fittingCount, 1, Math.min(2 * callCount, MAX_CALL_COUNT));
    }
  }

  synchronized void recordLoss(long nowNanos) {
    callCount = 1;
    suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
  }
}
