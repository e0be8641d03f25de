package org.wuhollow.peer.run;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The entries of the blocks since the start that are not in a run yet. Thread-safe. */
final class RecentEntries<E extends RunEntry<E>> {
  private static final int MAX_TABLE_ENTRIES = 1 << 16;

  /** These two bound the blocks that a start after a crash reads again. */
  private static final long MAX_TABLE_TRANSACTIONS = 1 << 19;

  static final long MAX_TABLE_BLOCKS = 1 << 13;

  /**
   * Reaching both of these seals a table too. Under high load the limits above come first, so the
   * peak rate causes no more runs.
   */
  private static final int EARLY_SEAL_TRANSACTIONS = 1 << 16;

  private static final int EARLY_SEAL_BLOCKS = 256;
  private static final int MAX_SEALED_TABLES = 4;

  /** A table that no longer changes. */
  record SealedTable<E extends RunEntry<E>>(HeightSpan span, EntryTable<E> entries) {}

  /** A key's entries from the blocks above {@code flushedHeight} and up to {@code height}. */
  record Lookup<E>(List<E> entries, long flushedHeight, long height) {}

  private final Deque<SealedTable<E>> sealedTables = new ArrayDeque<>();
  private final Supplier<EntryTable<E>> tableFactory;
  private EntryTable<E> table;
  private long tableTransactionCount;
  private long flushedHeight;
  private long sealedHeight;
  private volatile long height;
  private boolean isClosed;

  /** The flushing thread waits on the same monitor, and every block would wake it. */
  private int heightWaiterCount;

  RecentEntries(long startHeight, Supplier<EntryTable<E>> tableFactory) {
    this.tableFactory = tableFactory;
    table = tableFactory.get();
    flushedHeight = startHeight;
    sealedHeight = startHeight;
    height = startHeight;
  }

  /** Waits only while the disk is several tables behind. */
  synchronized void addBlock(long blockHeight, int transactionCount, EntryTable<E> entries)
      throws InterruptedException {
    while (sealedTables.size() >= MAX_SEALED_TABLES && !isClosed) {
      wait();
    }
    if (isClosed || blockHeight != height + 1) {
      return;
    }
    table.addAll(entries);
    height = blockHeight;
    tableTransactionCount += transactionCount;
    // Sealing early avoids a last doubling of the table.
    if (table.getSize() + 2 * entries.getSize() >= MAX_TABLE_ENTRIES
        || tableTransactionCount >= MAX_TABLE_TRANSACTIONS
        || height - sealedHeight >= MAX_TABLE_BLOCKS
        || (tableTransactionCount >= EARLY_SEAL_TRANSACTIONS
            && height - sealedHeight >= EARLY_SEAL_BLOCKS)) {
      sealThrough(height);
    }
    if (heightWaiterCount > 0) {
      notifyAll();
    }
  }

  synchronized Lookup<E> findEntries(RunKey key) {
    List<E> entries = new ArrayList<>();
    for (SealedTable<E> sealedTable : sealedTables) {
      Optional.ofNullable(sealedTable.entries.findEntry(key)).ifPresent(entries::add);
    }
    Optional.ofNullable(table.findEntry(key)).ifPresent(entries::add);
    return new Lookup<>(entries, flushedHeight, height);
  }

  /** Waits until runs hold the blocks up to {@code lastHeight}. Returns false if it lacks one. */
  synchronized boolean flushThrough(long lastHeight) throws InterruptedException {
    if (height < lastHeight) {
      return false;
    }
    sealThrough(lastHeight);
    while (flushedHeight < lastHeight && !isClosed) {
      wait();
    }
    return flushedHeight >= lastHeight;
  }

  /** Returns the union of {@link RunEntry#missingInputs}. */
  synchronized long getMissingInputs() {
    return sealedTables.stream()
        .mapToLong(sealedTable -> sealedTable.entries.getMissingInputs())
        .reduce(table.getMissingInputs(), (left, right) -> left | right);
  }

  long getHeight() {
    return height;
  }

  synchronized long getFlushedHeight() {
    return flushedHeight;
  }

  /** Seals the open table if it covers a block at or below {@code lastHeight}. */
  synchronized void sealThrough(long lastHeight) {
    if (sealedHeight < Math.min(lastHeight, height)) {
      sealedTables.add(new SealedTable<>(new HeightSpan(sealedHeight + 1, height), table));
      table = tableFactory.get();
      tableTransactionCount = 0;
      sealedHeight = height;
      notifyAll();
    }
  }

  /** Returns the oldest sealed table, or null once all are flushed after {@link #close}. */
  synchronized @Nullable SealedTable<E> awaitSealedTable() throws InterruptedException {
    while (sealedTables.isEmpty() && !isClosed) {
      wait();
    }
    return sealedTables.peekFirst();
  }

  /** Drops the oldest sealed table, which a run now holds. */
  synchronized void finishFlush() {
    flushedHeight = sealedTables.removeFirst().span.last();
    notifyAll();
  }

  synchronized void close() {
    sealThrough(height);
    isClosed = true;
    notifyAll();
  }

  /** Returns false if the block at {@code minHeight} has not been added within the timeout. */
  synchronized boolean awaitHeight(long minHeight, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    heightWaiterCount++;
    try {
      while (height < minHeight && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } finally {
      heightWaiterCount--;
    }
    return height >= minHeight;
  }
}
