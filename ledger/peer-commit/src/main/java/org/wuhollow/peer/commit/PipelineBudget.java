package org.wuhollow.peer.commit;

import java.util.ArrayDeque;
import java.util.Queue;
import org.wuhollow.protocol.Block;

/** Bounds the blocks between submission and publication, and with them every queue in between. */
final class PipelineBudget {
  /** Charged per block, so that small blocks are bounded in number too. */
  private static final int BLOCK_OVERHEAD_BYTES = 8 << 10;

  /** Lets validation overlap with commit even if each block exceeds the budget. */
  private static final int MIN_BLOCK_COUNT = 2;

  private final long maxBytes;
  private final Queue<Long> entryTimesNanos = new ArrayDeque<>();
  private long usedBytes;
  private boolean isAborted;

  PipelineBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static long getChargedBytes(Block block) {
    return (long) block.getSerializedSize() + BLOCK_OVERHEAD_BYTES;
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized long getOldestAgeNanos() {
    return entryTimesNanos.isEmpty() ? 0 : System.nanoTime() - entryTimesNanos.element();
  }

  /** Waits until the block fits with {@code extraBytes}. Returns false after an abort. */
  synchronized boolean acquire(Block block, long extraBytes) throws InterruptedException {
    long chargedBytes = getChargedBytes(block);
    while (!isAborted
        && entryTimesNanos.size() >= MIN_BLOCK_COUNT
        && usedBytes + chargedBytes > maxBytes + extraBytes) {
      wait();
    }
    usedBytes += chargedBytes;
    entryTimesNanos.add(System.nanoTime());
    return !isAborted;
  }

  synchronized void release(Block block) {
    usedBytes -= getChargedBytes(block);
    entryTimesNanos.remove();
    notifyAll();
  }

  /** Waits until no block is in flight. Returns false if the pipeline is aborted. */
  synchronized boolean awaitEmpty() throws InterruptedException {
    while (!isAborted && !entryTimesNanos.isEmpty()) {
      wait();
    }
    return !isAborted;
  }

  synchronized void abort() {
    isAborted = true;
    notifyAll();
  }
}
