package org.wuhollow.peer.snapshot;

import java.time.Duration;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Decides when a snapshot is released, since its pin keeps overwritten entries alive in the store.
 * A download that advances keeps it, however long it takes. Thread-safe.
 */
final class SnapshotLease {
  /** Long enough for the requester to restart after a kill and resume. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(30);

  private final LongSupplier nanoClock;
  private final BitSet readChunkIndexes = new BitSet();
  private long lastRequestNanos;
  private long lastProgressNanos;

  SnapshotLease(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastRequestNanos = nanoClock.getAsLong();
    lastProgressNanos = lastRequestNanos;
  }

  synchronized void recordRequest() {
    lastRequestNanos = nanoClock.getAsLong();
  }

  synchronized void recordProgress() {
    lastProgressNanos = nanoClock.getAsLong();
  }

  /** Only the first read of a chunk is progress. */
  synchronized void recordChunkRead(int chunkIndex) {
    if (!readChunkIndexes.get(chunkIndex)) {
      readChunkIndexes.set(chunkIndex);
      recordProgress();
    }
  }

  synchronized boolean isIdle() {
    return nanoClock.getAsLong() - lastRequestNanos > IDLE_TIMEOUT.toNanos();
  }

  synchronized boolean isExpired() {
    return isIdle() || nanoClock.getAsLong() - lastProgressNanos > PROGRESS_TIMEOUT.toNanos();
  }
}
