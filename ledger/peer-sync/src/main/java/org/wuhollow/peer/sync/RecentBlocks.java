package org.wuhollow.peer.sync;

import com.google.protobuf.MessageLite;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest blocks, held in memory so that live subscribers never wait for the disk. */
final class RecentBlocks<T extends MessageLite> {
  private static final int BLOCK_OVERHEAD_BYTES = 1024;

  private final long maxBytes;
  private final TreeMap<Long, T> blockByHeight = new TreeMap<>();
  private long sizeBytes;
  private volatile long height;

  RecentBlocks(long height, long maxBytes) {
    this.height = height;
    this.maxBytes = maxBytes;
  }

  long getHeight() {
    return height;
  }

  /**
   * Adds the next block. Blocks above {@code committedHeight} are not in the log yet and so are
   * never evicted; the ledger's pipeline bounds them.
   */
  synchronized void addBlock(long blockHeight, T block, long committedHeight) {
    blockByHeight.put(blockHeight, block);
    sizeBytes += block.getSerializedSize() + BLOCK_OVERHEAD_BYTES;
    height = blockHeight;
    while (sizeBytes > maxBytes
        && blockByHeight.firstKey() <= Math.min(committedHeight, blockHeight - 1)) {
      Map.Entry<Long, T> evicted = blockByHeight.pollFirstEntry();
      sizeBytes -= evicted.getValue().getSerializedSize() + BLOCK_OVERHEAD_BYTES;
    }
  }

  synchronized @Nullable T getBlock(long blockHeight) {
    return blockByHeight.get(blockHeight);
  }
}
