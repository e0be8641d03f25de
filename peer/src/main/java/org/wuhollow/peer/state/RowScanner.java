package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.transaction.StateKeys;

/** Reads the rows of an immutable state in ascending unsigned order of their state keys. */
public interface RowScanner {
  /** Receives rows in buffers that it must neither modify nor retain. */
  @FunctionalInterface
  interface EncodedRowVisitor {
    /** The entry is in the format of {@link StateEntry#encode}. Returns false to end the scan. */
    boolean visitRow(byte[] key, int keyLength, byte[] entry, int entryOffset, int entryLength);
  }

  /**
   * Returns the first {@code rowLimit} rows from {@code startKey} up to but excluding {@code
   * endKey}.
   */
  List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit);

  /**
   * Visits every row from {@code startKey}, which must not be empty. A store overrides this if it
   * can avoid the allocations per row.
   */
  default void visitRows(ByteString startKey, EncodedRowVisitor visitor) {
    ByteString endKey = StateKeys.createUpperBound(0xff);
    ByteWriter entry = new ByteWriter();
    List<StateRow> rows = scan(startKey, endKey, StateSnapshot.PAGE_ROWS);
    while (!rows.isEmpty()) {
      for (StateRow row : rows) {
        entry.clear();
        row.entry().encode(entry);
        byte[] key = row.stateKey().toByteArray();
        if (!visitor.visitRow(key, key.length, entry.toByteArray(), 0, entry.size())) {
          return;
        }
      }
      ByteString nextKey = StateKeys.createSuccessor(rows.getLast().stateKey());
      rows = scan(nextKey, endKey, StateSnapshot.PAGE_ROWS);
    }
  }
}
