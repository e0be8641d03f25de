package org.wuhollow.peer.sync;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.wuhollow.protocol.StoredBlock;

/** Reads committed blocks for comparisons with other nodes, without blocking the caller. */
@FunctionalInterface
interface BlockLookup {
  int MAX_PENDING_READ_COUNT = 32;

  /**
   * Calls {@code onBlock} on any thread, or never: the other node's next head is compared again.
   */
  void readBlock(long height, Consumer<StoredBlock> onBlock);

  static BlockLookup createBounded(HistoryReader reader) {
    var permits = new Semaphore(MAX_PENDING_READ_COUNT);
    return (height, onBlock) -> {
      if (height >= 1 && permits.tryAcquire()) {
        reader.readBlock(
            height,
            block -> {
              onBlock.accept(block);
              permits.release();
            },
            _ -> permits.release());
      }
    };
  }
}
