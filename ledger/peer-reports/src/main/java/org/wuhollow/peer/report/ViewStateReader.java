package org.wuhollow.peer.report;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.peer.history.HistoryRow;
import org.wuhollow.peer.history.HistoryView;

/** Shows a contract its own keys at a height. */
record ViewStateReader(HistoryView view) implements StateReader {
  /** A row limit alone would let one read of large values exhaust the heap. */
  static final int MAX_READ_BYTES = 16 << 20;

  @Override
  public @Nullable Row get(byte[] key) {
    HistoryRow row = view.findRow(UnsafeByteOperations.unsafeWrap(key));
    return row == null ? null : toRow(row);
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    var rows = new RowCollector(rowLimit);
    view.visitRows(
        UnsafeByteOperations.unsafeWrap(startKey),
        UnsafeByteOperations.unsafeWrap(endKey),
        rows::tryAddRow);
    return rows.getRows().stream().map(ViewStateReader::toRow).toList();
  }

  private static Row toRow(HistoryRow row) {
    return new Row(
        row.key().toByteArray(), row.version(), row.guards().toList(), row.value().toByteArray());
  }

  /** The rows of a read that is not a page. */
  static final class RowCollector {
    private final List<HistoryRow> rows = new ArrayList<>();
    private final int rowLimit;
    private long sizeBytes;

    RowCollector(int rowLimit) {
      this.rowLimit = rowLimit;
    }

    /** Returns whether there is room for another. */
    boolean tryAddRow(HistoryRow row) {
      if (rows.size() < rowLimit) {
        rows.add(row);
        sizeBytes += row.key().size() + row.value().size();
      }
      if (sizeBytes > MAX_READ_BYTES) {
        throw new ContractRejection(
            "the rows of a scan exceed " + MAX_READ_BYTES + " bytes; scan fewer rows");
      }
      return rows.size() < rowLimit;
    }

    List<HistoryRow> getRows() {
      return rows;
    }
  }
}
