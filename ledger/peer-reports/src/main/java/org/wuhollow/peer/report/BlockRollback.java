package org.wuhollow.peer.report;

import java.util.function.BooleanSupplier;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.protocol.StoredBlock;

/** A pass over blocks, newest first, that continues from one request to the next. Thread-safe. */
abstract class BlockRollback {
  private final long targetHeight;
  private long height;

  BlockRollback(long currentHeight, long targetHeight) {
    this.targetHeight = targetHeight;
    height = currentHeight;
  }

  abstract void undoBlock(StoredBlock block);

  abstract int estimateBytes();

  /**
   * Once this has returned, the result no longer changes.
   *
   * @throws IndexNotReadyException if {@code isBudgetSpent} ends this request's part of the pass
   */
  final synchronized void readRemainingBlocks(BlockSource blocks, BooleanSupplier isBudgetSpent) {
    while (height > targetHeight) {
      undoBlock(blocks.readBlock(height));
      height--;
      if (height > targetHeight && isBudgetSpent.getAsBoolean()) {
        throw new IndexNotReadyException("reading the history of balances: at height " + height);
      }
    }
  }
}
