package org.wuhollow.client.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes of the blocks that event streams are receiving or hold. Above the limit a stream
 * loses its block, and fetches it again when its consumer continues. Thread-safe.
 */
final class BlockMemory {
  /** A consumer has this long to use a block, so that every fetch makes progress. */
  static final Duration MIN_RETENTION = Duration.ofSeconds(1);

  private final long maxBytes;
  private final LongSupplier nanoTime;

  /** In the order of their blocks' first bytes. */
  private final SequencedSet<Lease> chargedLeases = new LinkedHashSet<>();

  private long totalBytes;

  BlockMemory(long maxBytes, LongSupplier nanoTime) {
    this.maxBytes = maxBytes;
    this.nanoTime = nanoTime;
  }

  /** {@code onEviction} frees the block. It runs on a network thread, so it must not wait. */
  Lease openLease(Runnable onEviction) {
    return new Lease(onEviction);
  }

  /**
   * Slow consumers lose their blocks first, and then the latest arrivals. One block always fits.
   */
  private List<Lease> evictExcess() {
    List<Lease> evicted = new ArrayList<>();
    while (totalBytes > maxBytes && chargedLeases.size() > 1) {
      Lease lease =
          chargedLeases.stream()
              .filter(Lease::isOverdue)
              .findFirst()
              .orElseGet(chargedLeases::getLast);
      lease.close();
      evicted.add(lease);
    }
    return evicted;
  }

  /** The current block of one stream. A closed or evicted lease ignores all calls. */
  final class Lease {
    private final Runnable onEviction;
    private long blockBytes;
    private long completionNanos;
    private boolean isComplete;
    private boolean isClosed;

    private Lease(Runnable onEviction) {
      this.onEviction = onEviction;
    }

    /** Can evict this lease or others. */
    void addBytes(long byteCount) {
      List<Lease> evicted;
      synchronized (BlockMemory.this) {
        if (isClosed) {
          return;
        }
        blockBytes += byteCount;
        totalBytes += byteCount;
        chargedLeases.add(this);
        evicted = evictExcess();
      }
      evicted.forEach(lease -> lease.onEviction.run());
    }

    void completeBlock() {
      synchronized (BlockMemory.this) {
        isComplete = true;
        completionNanos = nanoTime.getAsLong();
      }
    }

    void releaseBlock() {
      synchronized (BlockMemory.this) {
        chargedLeases.remove(this);
        totalBytes -= blockBytes;
        blockBytes = 0;
        isComplete = false;
      }
    }

    void close() {
      synchronized (BlockMemory.this) {
        isClosed = true;
        releaseBlock();
      }
    }

    private boolean isOverdue() {
      return isComplete && nanoTime.getAsLong() - completionNanos >= MIN_RETENTION.toNanos();
    }
  }
}
