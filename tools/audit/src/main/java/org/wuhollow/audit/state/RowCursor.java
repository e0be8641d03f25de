package org.wuhollow.audit.state;

import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads rows in ascending order of their keys. */
@FunctionalInterface
interface RowCursor {
  RowCursor EMPTY = () -> null;

  /** Returns null at the end. */
  @Nullable StateRow readRow();

  /** Omits the leading rows below {@code startKey}. */
  default RowCursor skipRowsBelow(byte[] startKey) {
    return new RowCursor() {
      private boolean hasStarted;

      @Override
      public @Nullable StateRow readRow() {
        StateRow row = RowCursor.this.readRow();
        while (!hasStarted && row != null && Arrays.compareUnsigned(row.key(), startKey) < 0) {
          row = RowCursor.this.readRow();
        }
        hasStarted = true;
        return row;
      }
    };
  }

  /** Ends at the first row from {@code endKey} on, unless that is null. Read no further. */
  default RowCursor endAt(byte @Nullable [] endKey) {
    return endKey == null
        ? this
        : () -> {
          StateRow row = readRow();
          return row == null || Arrays.compareUnsigned(row.key(), endKey) >= 0 ? null : row;
        };
  }

  /** Returns the rows of one cursor after another. */
  static RowCursor concatenate(Iterator<? extends RowCursor> cursors) {
    return new RowCursor() {
      private RowCursor current = EMPTY;

      @Override
      public @Nullable StateRow readRow() {
        StateRow row = current.readRow();
        while (row == null && cursors.hasNext()) {
          current = cursors.next();
          row = current.readRow();
        }
        return row;
      }
    };
  }

  /** Returns the rows of both cursors. Of two with one key, it returns that of {@code newer}. */
  static RowCursor merge(RowCursor newer, RowCursor older) {
    return new RowCursor() {
      private @Nullable StateRow newerRow = newer.readRow();
      private @Nullable StateRow olderRow = older.readRow();

      @Override
      public @Nullable StateRow readRow() {
        int order =
            newerRow == null
                ? 1
                : olderRow == null ? -1 : Arrays.compareUnsigned(newerRow.key(), olderRow.key());
        StateRow row = order <= 0 ? newerRow : olderRow;
        if (order <= 0) {
          newerRow = newer.readRow();
        }
        if (order >= 0 && olderRow != null) {
          olderRow = older.readRow();
        }
        return row;
      }
    };
  }
}
