package org.wuhollow.peer.validate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.FileSystem;

/**
 * The consumed transaction IDs that have not expired, in full, with their decisions. Thread-safe. A
 * disk error is an {@link UncheckedIOException}.
 *
 * <p>An ID is a hash over its expiry height, so all copies of a transaction fall into the bucket of
 * that height, whatever the window is or was, and expired IDs are dropped a bucket at a time.
 */
public final class DuplicateIndex implements AutoCloseable {
  private static final int BUCKET_HEIGHT_BITS = 7;

  /**
   * Secret, so that a client cannot choose IDs that cluster in a table. No answer depends on it.
   */
  private final long hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;

  private final FileSystem fileSystem;
  private final Path directory;
  private final SlotPool slotPool = new SlotPool();
  private final NavigableMap<Long, DecisionTable> tableByBucket = new TreeMap<>();
  private long incompleteThroughHeight;
  private long size;
  private boolean isClosed;

  /**
   * Creates an empty index, and empties its scratch {@code directory}. The caller adds every
   * decision whose expiry height is above {@code height}, and any others.
   */
  public DuplicateIndex(FileSystem fileSystem, Path directory, long height) throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    incompleteThroughHeight = height;
    fileSystem.createDirectories(directory);
    for (String name : fileSystem.listNames(directory)) {
      fileSystem.deleteIfExists(directory.resolve(name));
    }
  }

  public synchronized long getSize() {
    return size;
  }

  /** Adds the decision of an ID that the index does not contain. */
  public synchronized void add(Decision decision, long expiryHeight) {
    try {
      getTables()
          .computeIfAbsent(expiryHeight >> BUCKET_HEIGHT_BITS, this::createTable)
          .add(decision);
      size++;
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  boolean contains(Hash transactionId, long expiryHeight) {
    return find(transactionId, expiryHeight) != null;
  }

  public synchronized @Nullable Decision find(Hash transactionId, long expiryHeight) {
    DecisionTable table = getTables().get(expiryHeight >> BUCKET_HEIGHT_BITS);
    return table == null ? null : findInTable(table, transactionId);
  }

  /** Searches all buckets, for a caller that does not know the expiry height. */
  public synchronized @Nullable Decision findInAnyBucket(Hash transactionId) {
    for (DecisionTable table : getTables().descendingMap().values()) {
      Decision decision = findInTable(table, transactionId);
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
    deleteBucketsBelow((height + 1) >> BUCKET_HEIGHT_BITS);
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      try (slotPool) {
        deleteBucketsBelow(Long.MAX_VALUE);
      }
    }
  }

  private NavigableMap<Long, DecisionTable> getTables() {
    if (isClosed) {
      throw new IllegalStateException("the ledger is closed");
    }
    return tableByBucket;
  }

  private DecisionTable createTable(long bucket) {
    var file = new DecisionFile(fileSystem, directory.resolve(bucket + ".tmp"));
    return new DecisionTable(hashMultiplier, slotPool, file);
  }

  private @Nullable Decision findInTable(DecisionTable table, Hash transactionId) {
    try {
      return table.find(transactionId);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private void deleteBucketsBelow(long firstRetainedBucket) {
    try {
      while (!tableByBucket.isEmpty() && tableByBucket.firstKey() < firstRetainedBucket) {
        DecisionTable table = tableByBucket.pollFirstEntry().getValue();
        size -= table.getSize();
        table.delete();
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private UncheckedIOException describeFailure(IOException cause) {
    return new UncheckedIOException(
        "Cannot use the duplicate index in %s: %s".formatted(directory, cause.getMessage()), cause);
  }
}
