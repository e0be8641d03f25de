package org.wuhollow.peer.report;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.StateReader.Row;

/** The progress of a scan at an earlier height, which has found all rows below its next key. */
final class RangeScan {
  static final int ROW_OVERHEAD_BYTES = 200;

  /**
   * Rows of a later state, up to but excluding {@code endKey}. They stay as they were read, or each
   * new key in their range would restart the rollback.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Page(List<Row> rows, byte[] endKey, boolean isLast, @Nullable IntegerRollback rollback) {}

  final List<Row> rows = new ArrayList<>();
  byte[] nextKey;
  @Nullable Page page;
  boolean isComplete;

  RangeScan(byte[] startKey) {
    nextKey = startKey;
  }

  long estimateBytes() {
    long bytes = ROW_OVERHEAD_BYTES + 3L * nextKey.length + estimateRowBytes(rows);
    if (page == null) {
      return bytes;
    }
    return bytes
        + estimateRowBytes(page.rows())
        + (page.rollback() == null ? 0 : page.rollback().estimateBytes());
  }

  private static long estimateRowBytes(List<Row> rows) {
    return rows.stream()
        .mapToLong(row -> ROW_OVERHEAD_BYTES + row.key().length + row.value().length)
        .sum();
  }
}
