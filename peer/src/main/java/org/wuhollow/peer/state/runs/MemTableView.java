package org.wuhollow.peer.state.runs;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A memtable as it was when it had {@code sizeBytes} and {@code keyCount}. */
record MemTableView(MemTable table, int sizeBytes, int keyCount) {
  /** Only the memtable's writer may call this. */
  static MemTableView of(MemTable table) {
    return new MemTableView(table, table.getSizeBytes(), table.getKeyCount());
  }

  byte @Nullable [] find(byte[] key, long hash) {
    return table.find(key, hash, sizeBytes);
  }

  void addCursors(byte[] startKey, List<Cursor> cursors) {
    table.addCursors(startKey, sizeBytes, keyCount, cursors);
  }
}
