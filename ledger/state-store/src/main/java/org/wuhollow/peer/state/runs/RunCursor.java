package org.wuhollow.peer.state.runs;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.Versions;

/**
 * Reads the rows of consecutive tables from a start key on. A long scan reads ahead, since the
 * mappings fault single pages.
 */
final class RunCursor extends BlockCursor {
  private static final int BLOCKS_BEFORE_READ_AHEAD = 64;

  private final Iterator<Table> tables;
  private final byte[] startKey;
  private final long minVersion;
  private @Nullable Table table;
  private int nextBlock;
  private int readBlockCount;
  private boolean hasReachedStart;
  private long preloadedKeyOffset;
  private long preloadedValueOffset;

  /** Skips the rows whose version is below {@code minVersion}. */
  RunCursor(List<Table> tables, byte[] startKey, long minVersion) {
    this.tables = tables.iterator();
    this.startKey = startKey;
    this.minVersion = minVersion;
  }

  @Override
  boolean advance() {
    while (true) {
      if (super.advance()) {
        hasReachedStart = hasReachedStart || compareKey(startKey, startKey.length) >= 0;
        if (hasReachedStart && (minVersion == 0 || decodeVersion() >= minVersion)) {
          return true;
        }
      } else if (!openNextBlock()) {
        return false;
      }
    }
  }

  @Override
  void prepareRead(MappedFile file, int offset, int length) {
    preloadedValueOffset = readAhead(file, offset, length, preloadedValueOffset);
  }

  private boolean openNextBlock() {
    if (table == null || nextBlock == table.getIndex().blocks().getBlockCount()) {
      table = findNextTable();
      if (table == null) {
        return false;
      }
      nextBlock = hasReachedStart ? 0 : table.getIndex().blocks().findBlock(startKey);
      preloadedKeyOffset = 0;
      preloadedValueOffset = 0;
    }
    readBlockCount = Math.min(readBlockCount + 1, BLOCKS_BEFORE_READ_AHEAD);
    int offset = table.getIndex().blocks().getStartOffset(nextBlock);
    preloadedKeyOffset = readAhead(table.getKeyFile(), offset, 0, preloadedKeyOffset);
    openBlock(table, nextBlock++);
    return true;
  }

  private @Nullable Table findNextTable() {
    while (tables.hasNext()) {
      Table next = tables.next();
      if (minVersion == 0 || next.getMetadata().maxHeight() >= Versions.getHeight(minVersion)) {
        return next;
      }
    }
    return null;
  }

  /** Keeps the preloaded range of a file ahead of a read, and returns its new end. */
  private long readAhead(MappedFile file, int offset, int length, long preloadedOffset) {
    long neededOffset = (long) offset + length + MappedFile.PRELOAD_STEP_BYTES / 8;
    if (readBlockCount < BLOCKS_BEFORE_READ_AHEAD || neededOffset <= preloadedOffset) {
      return preloadedOffset;
    }
    int startOffset = (int) Math.max(offset, preloadedOffset);
    long byteCount = Math.max(neededOffset - startOffset, MappedFile.PRELOAD_STEP_BYTES);
    file.preload(startOffset, byteCount);
    return startOffset + byteCount;
  }
}
