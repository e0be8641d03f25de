package org.wuhollow.peer.state.runs;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A memtable as it was when it had {@code sizeBytes} and {@code keyCount}. */
record MemTableView(
    MemTable table, int sizeBytes, int keyCount, AtomicReference<@Nullable List<int[]>> sequences) {
  /** Only the memtable's writer may call this. */
  static MemTableView of(MemTable table) {
    return new MemTableView(
        table, table.getSizeBytes(), table.getKeyCount(), new AtomicReference<>());
  }

  void addCursors(byte[] startKey, List<Cursor> cursors) {
    table.addCursors(startKey, sizeBytes, getSequences(), cursors);
  }

  Cursor createUnsortedCursor() {
    return table.createUnsortedCursor(keyCount, sizeBytes);
  }

  /** Keeps the first result, so that a long-lived view's scans do not slow as the table fills. */
  List<int[]> getSequences() {
    List<int[]> result = sequences.get();
    if (result == null) {
      result = table.listSequences(keyCount, sizeBytes);
      sequences.set(result);
    }
    return result;
  }
}
