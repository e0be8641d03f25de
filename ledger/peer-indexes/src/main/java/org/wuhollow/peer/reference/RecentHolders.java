package org.wuhollow.peer.reference;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The holders of the blocks since the start that are not in a run yet. Thread-safe. */
final class RecentHolders {
  private static final int MAX_TABLE_HOLDERS = 1 << 16;

  /** These two bound the blocks that a start after a crash reads again. */
  private static final long MAX_TABLE_TRANSACTIONS = 1 << 19;

  static final long MAX_TABLE_BLOCKS = 1 << 13;
  private static final int MAX_SEALED_TABLES = 4;

  /** A table that no longer changes. */
  record SealedTable(HeightSpan span, HolderTable holders) {}

  /**
   * The result of a look-up.
   *
   * @param flushedHeight the look-up did not cover the blocks up to this height
   */
  record Lookup(@Nullable Holder holder, long flushedHeight) {}

  private final Deque<SealedTable> sealedTables = new ArrayDeque<>();
  private HolderTable table = new HolderTable();
  private long tableTransactionCount;
  private long flushedHeight;
  private long sealedHeight;
  private long height;
  private boolean isClosed;

  RecentHolders(long startHeight) {
    flushedHeight = startHeight;
    sealedHeight = startHeight;
    height = startHeight;
  }

  /** Waits only while the disk is several tables behind. */
  synchronized void addBlock(long blockHeight, int transactionCount, List<Holder> holders)
      throws InterruptedException {
    while (sealedTables.size() >= MAX_SEALED_TABLES && !isClosed) {
      wait();
    }
    if (isClosed || blockHeight != height + 1) {
      return;
    }
    holders.forEach(table::addHolder);
    height = blockHeight;
    tableTransactionCount += transactionCount;
    // Sealing early avoids a last doubling of the table.
    if (table.getSize() + 2 * holders.size() >= MAX_TABLE_HOLDERS
        || tableTransactionCount >= MAX_TABLE_TRANSACTIONS
        || height - sealedHeight >= MAX_TABLE_BLOCKS) {
      sealThrough(height);
    }
    notifyAll();
  }

  /** Returns nothing if the block at {@code minHeight} has not been added within the timeout. */
  synchronized Optional<Lookup> findHolder(ReferenceKey key, long minHeight, Duration timeout)
      throws InterruptedException {
    if (height < minHeight && !awaitHeight(minHeight, timeout)) {
      return Optional.empty();
    }
    for (SealedTable sealed : sealedTables) {
      Holder holder = sealed.holders.findHolder(key);
      if (holder != null) {
        return Optional.of(new Lookup(holder, flushedHeight));
      }
    }
    return Optional.of(new Lookup(table.findHolder(key), flushedHeight));
  }

  synchronized long getFlushedHeight() {
    return flushedHeight;
  }

  /** Seals the open table if it covers a block at or below {@code lastHeight}. */
  synchronized void sealThrough(long lastHeight) {
    if (sealedHeight < Math.min(lastHeight, height)) {
      sealedTables.add(new SealedTable(new HeightSpan(sealedHeight + 1, height), table));
      table = new HolderTable();
      tableTransactionCount = 0;
      sealedHeight = height;
      notifyAll();
    }
  }

  /** Returns the oldest sealed table, or null once all are flushed after {@link #close}. */
  synchronized @Nullable SealedTable awaitSealedTable() throws InterruptedException {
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

  private synchronized boolean awaitHeight(long minHeight, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (height < minHeight && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return height >= minHeight;
  }
}
