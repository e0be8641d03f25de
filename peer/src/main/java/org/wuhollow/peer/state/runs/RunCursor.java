package org.wuhollow.peer.state.runs;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the records of consecutive tables, from a start key that is not beyond the first table. */
final class RunCursor extends Cursor {
  private final Iterator<Table> tables;
  private final byte[] startKey;
  private final boolean shouldPreload;
  private @Nullable Table table;
  private @Nullable BlockCursor block;
  private int nextBlockOffset;
  private boolean hasReachedStart;

  RunCursor(List<Table> tables, byte[] startKey, boolean shouldPreload) {
    this.tables = tables.iterator();
    this.startKey = startKey;
    this.shouldPreload = shouldPreload;
  }

  @Override
  boolean advance() {
    do {
      while (block != null && block.advance()) {
        if (hasReachedStart || block.compareKey(startKey, startKey.length) >= 0) {
          hasReachedStart = true;
          referTo(block);
          return true;
        }
      }
    } while (readNextBlock());
    return false;
  }

  private boolean readNextBlock() {
    if (table == null || nextBlockOffset == table.getMetadata().blocksEndOffset()) {
      if (!tables.hasNext()) {
        return false;
      }
      boolean isFirstTable = table == null;
      table = tables.next();
      if (shouldPreload) {
        table.preload();
      }
      nextBlockOffset =
          isFirstTable ? table.findBlockOffset(startKey) : TableFormat.FIRST_BLOCK_OFFSET;
    }
    byte[] bytes = table.readBlock(nextBlockOffset);
    nextBlockOffset += TableFormat.alignUp(bytes.length, TableFormat.BLOCK_ALIGNMENT);
    block = new BlockCursor(bytes);
    block.key = key;
    return true;
  }
}
