package org.wuhollow.peer.sync;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.StoredBlock;

/**
 * Reads old blocks for subscribers on one thread, in turn, and at a limited total rate that leaves
 * the disk, the network and the CPU to live work. Each subscriber has at most one read queued.
 */
final class HistoryReader implements AutoCloseable {
  private static final long MAX_BYTES_PER_SECOND = 40L << 20;

  /** The cost of a read besides its bytes. */
  private static final int BLOCK_OVERHEAD_BYTES = 2048;

  /** Reads may run this far ahead of the rate, which saves a sleep per small block. */
  private static final long BURST_NANOS = 20_000_000;

  /** Blocks the calling thread. */
  @FunctionalInterface
  interface Sleeper {
    void sleepNanos(long durationNanos) throws InterruptedException;
  }

  private final Ledger ledger;
  private final LongSupplier nanoTime;
  private final Sleeper sleeper;
  private final ThreadPoolExecutor executor = Threads.createPool("history", 1);
  private long nextReadNanos;

  HistoryReader(Ledger ledger, LongSupplier nanoTime, Sleeper sleeper) {
    this.ledger = ledger;
    this.nanoTime = nanoTime;
    this.sleeper = sleeper;
    nextReadNanos = nanoTime.getAsLong();
  }

  /** Returns the action that removes the read from the queue, if it has not started. */
  Runnable readBlock(
      long height, Consumer<StoredBlock> onBlock, Consumer<RuntimeException> onError) {
    Runnable read =
        () -> {
          try {
            StoredBlock block = ledger.readBlock(height);
            onBlock.accept(block);
            limitRate(block.getSerializedSize() + BLOCK_OVERHEAD_BYTES);
          } catch (RuntimeException e) {
            onError.accept(e);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    try {
      executor.execute(read);
    } catch (RejectedExecutionException e) {
      onError.accept(e);
    }
    return () -> executor.remove(read);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void limitRate(long sizeBytes) throws InterruptedException {
    long nowNanos = nanoTime.getAsLong();
    long debtNanos =
        Math.max(0, nextReadNanos - nowNanos) + sizeBytes * 1_000_000_000 / MAX_BYTES_PER_SECOND;
    nextReadNanos = nowNanos + debtNanos;
    if (debtNanos > BURST_NANOS) {
      sleeper.sleepNanos(debtNanos);
    }
  }
}
