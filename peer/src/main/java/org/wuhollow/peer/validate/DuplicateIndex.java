package org.wuhollow.peer.validate;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;

/**
 * The consumed transaction IDs that have not expired, in full, with their decisions. Thread-safe.
 *
 * <p>An ID is a hash over its expiry height, so all copies of a transaction fall into the bucket of
 * that height, whatever the window is or was, and expired IDs are dropped a bucket at a time.
 */
public final class DuplicateIndex {
  private static final int BUCKET_HEIGHT_BITS = 7;

  /**
   * Secret, so that a client cannot choose IDs that cluster in a table. No answer depends on it.
   */
  private final long hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final NavigableMap<Long, DecisionTable> tableByBucket = new TreeMap<>();
  private long incompleteThroughHeight;
  private long size;

  /** The caller adds every decision whose expiry height is above {@code height}, and any others. */
  public DuplicateIndex(long height) {
    incompleteThroughHeight = height;
  }

  public synchronized long getSize() {
    return size;
  }

  /** Adds the decision of an ID that the index does not contain. */
  public synchronized void add(Decision decision, long expiryHeight) {
    tableByBucket
        .computeIfAbsent(expiryHeight >> BUCKET_HEIGHT_BITS, _ -> new DecisionTable(hashMultiplier))
        .add(decision);
    size++;
  }

  boolean contains(Hash transactionId, long expiryHeight) {
    return find(transactionId, expiryHeight) != null;
  }

  public synchronized @Nullable Decision find(Hash transactionId, long expiryHeight) {
    DecisionTable table = tableByBucket.get(expiryHeight >> BUCKET_HEIGHT_BITS);
    return table == null ? null : table.find(transactionId);
  }

  /** Searches all buckets, for a caller that does not know the expiry height. */
  public synchronized @Nullable Decision findInAnyBucket(Hash transactionId) {
    for (DecisionTable table : tableByBucket.descendingMap().values()) {
      Decision decision = table.find(transactionId);
      if (decision != null) {
        return decision;
      }
    }
    return null;
  }

  /** Returns whether the index holds, and has always held, all decisions of this expiry height. */
  public synchronized boolean isComplete(long expiryHeight) {
    return expiryHeight > incompleteThroughHeight;
  }

  /** May drop decisions whose expiry height is at most {@code height}, which must be committed. */
  public synchronized void evictThrough(long height) {
    incompleteThroughHeight = Math.max(incompleteThroughHeight, height);
    long firstRetainedBucket = (height + 1) >> BUCKET_HEIGHT_BITS;
    while (!tableByBucket.isEmpty() && tableByBucket.firstKey() < firstRetainedBucket) {
      size -= tableByBucket.pollFirstEntry().getValue().getSize();
    }
  }
}
