package org.wuhollow.peer.ledger;

import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.protocol.StoredBlock;

/** The committed blocks that a peer holds. Thread-safe. */
public record BlockSource(LongSupplier firstHeightSupplier, LongFunction<StoredBlock> blockReader) {
  /** Returns the lowest height that {@link #readBlock} can return. */
  public long getFirstHeight() {
    return firstHeightSupplier.getAsLong();
  }

  public StoredBlock readBlock(long height) {
    if (height < getFirstHeight()) {
      throw new HistoryUnavailableException(
          "the answer needs block "
              + height
              + ", but the peer holds blocks from "
              + getFirstHeight());
    }
    return blockReader.apply(height);
  }

  public static BlockHeader decodeHeader(StoredBlock block) {
    return BlockHeader.decode(block.getBlock().getSignedHeader().getHeader());
  }
}
