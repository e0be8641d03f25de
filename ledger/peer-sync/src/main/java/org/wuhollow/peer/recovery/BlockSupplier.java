package org.wuhollow.peer.recovery;

import java.io.IOException;

/** A source of stored blocks whose flags can be trusted. */
@FunctionalInterface
interface BlockSupplier {
  /** Passes every block of the range to {@code consumer} in ascending order, or throws. */
  void fetchBlocks(long firstHeight, long lastHeight, BlockDownload.BlockConsumer consumer)
      throws IOException, InterruptedException;
}
