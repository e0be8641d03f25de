package org.wuhollow.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import org.wuhollow.core.block.Batches;
import org.wuhollow.protocol.Block;

/** When the peers commit each block. By default they do so at once. */
public final class PeerCommitQueue {
  private record Commit(long height, double timeMs) {}

  private final Deque<Commit> pendingCommits = new ArrayDeque<>();
  private double transactionsPerSecond = Double.POSITIVE_INFINITY;
  private long deliveryDelayMs;
  private long highestHeight;
  private double idleTimeMs;

  public void setTransactionsPerSecond(double newTransactionsPerSecond) {
    transactionsPerSecond = newTransactionsPerSecond;
  }

  public void setDeliveryDelayMs(long newDeliveryDelayMs) {
    deliveryDelayMs = newDeliveryDelayMs;
  }

  public void suspend(long endTimeMs) {
    idleTimeMs = Math.max(idleTimeMs, (double) endTimeMs);
  }

  void addBlock(long height, Block block, long nowMs) {
    if (height > highestHeight && Double.isFinite(transactionsPerSecond)) {
      highestHeight = height;
      int transactionCount =
          block.getPayloadsList().stream().mapToInt(Batches::countTransactions).sum();
      idleTimeMs =
          Math.max(idleTimeMs, (double) (nowMs + deliveryDelayMs))
              + transactionCount * 1000.0 / transactionsPerSecond;
      pendingCommits.add(new Commit(height, idleTimeMs));
    }
  }

  /** Returns the highest committed height up to {@code height}. */
  long limitHeight(long height, long nowMs) {
    pendingCommits.removeIf(commit -> commit.timeMs() <= nowMs);
    return pendingCommits.isEmpty()
        ? height
        : Math.min(height, pendingCommits.getFirst().height() - 1);
  }
}
