package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.transaction.StateKeys;

/** Reads the rows of an immutable state in ascending unsigned order of their state keys. */
public interface RowScanner {
  /** The base height that selects every present key and no deletion. */
  long WHOLE_STATE = -1;

  /** Receives rows without an allocation for each. */
  @FunctionalInterface
  interface EncodedRowVisitor {
    /** Returns false to end the scan. */
    boolean visitRow(EncodedRow row);
  }

  /**
   * Returns the first {@code rowLimit} rows from {@code startKey} up to but excluding {@code
   * endKey}.
   */
  List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit);

  /** Returns the height above which this state knows every deletion. */
  default long getMinBaseHeight() {
    return Long.MAX_VALUE;
  }

  /**
   * Visits the last change of every key from {@code startKey} on that changed above {@code
   * baseHeight}, deletions included. The rows depend only on the blocks, not on the store's files.
   *
   * @param baseHeight {@link #WHOLE_STATE}, or at least {@link #getMinBaseHeight}
   */
  default void visitRows(long baseHeight, ByteString startKey, EncodedRowVisitor visitor) {
    checkBaseHeight(baseHeight);
    ByteString endKey = StateKeys.createUpperBound(0xff);
    EncodedRow encodedRow = new EncodedRow();
    List<StateRow> rows = scan(startKey, endKey, StateSnapshot.PAGE_ROWS);
    while (!rows.isEmpty()) {
      for (StateRow row : rows) {
        encodedRow.setRow(row.stateKey(), row.entry());
        if (!visitor.visitRow(encodedRow)) {
          return;
        }
      }
      ByteString nextKey = StateKeys.createSuccessor(rows.getLast().stateKey());
      rows = scan(nextKey, endKey, StateSnapshot.PAGE_ROWS);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@link #visitRows} accepts the height. */
  default void checkBaseHeight(long baseHeight) {
    if (baseHeight != WHOLE_STATE && baseHeight < getMinBaseHeight()) {
      throw new IllegalArgumentException(
          "baseHeight is " + baseHeight + ", below the minimum " + getMinBaseHeight());
    }
  }
}
