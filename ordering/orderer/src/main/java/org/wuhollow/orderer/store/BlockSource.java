package org.wuhollow.orderer.store;

import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedHeader;

/** The final blocks that an orderer serves. Thread-safe. */
public interface BlockSource {
  /** Returns the highest final header, or null at height 0. */
  @Nullable SignedHeader getHeadHeader();

  long getHeight();

  /** Returns the lowest height that is not pruned. */
  long getFirstHeight();

  /** Returns the block that ended configuration {@code number}. It is never pruned. */
  @Nullable Block findUpdateBlockAfter(long number);

  /** Returns the block if it is in memory. Does not block. */
  @Nullable Block findCachedBlock(long height);

  /**
   * Reads a block, from disk if necessary. Returns null if it is above the head or pruned, or if it
   * is damaged, in which case a repair begins.
   */
  @Nullable Block readBlock(long height);
}
