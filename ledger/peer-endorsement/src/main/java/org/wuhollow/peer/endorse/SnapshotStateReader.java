package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;

/** Shows a contract its own keys of a snapshot. */
public record SnapshotStateReader(LedgerSnapshot snapshot, int contractId) implements StateReader {
  /** A row limit alone would let one scan of large values exhaust the heap. */
  static final int MAX_SCAN_VALUE_BYTES = 16 << 20;

  @Override
  public @Nullable Row get(byte[] key) {
    StateEntry entry = snapshot.get(toStateKey(key));
    return entry == null ? null : toRow(key, entry);
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    ByteString endStateKey =
        RangeRead.createEndStateKey(contractId, UnsafeByteOperations.unsafeWrap(endKey));
    List<Row> rows = new ArrayList<>();
    ByteString pageStartKey = toStateKey(startKey);
    long valueBytes = 0;
    while (rows.size() < rowLimit) {
      int pageRowLimit = Math.min(rowLimit - rows.size(), StateSnapshot.PAGE_ROWS);
      List<StateRow> page = snapshot.scan(pageStartKey, endStateKey, pageRowLimit);
      for (StateRow row : page) {
        valueBytes += row.entry().value().size();
        rows.add(toRow(StateKeys.getContractKey(row.stateKey()).toByteArray(), row.entry()));
      }
      if (valueBytes > MAX_SCAN_VALUE_BYTES) {
        throw new ContractRejection(
            "the values of a scan exceed " + MAX_SCAN_VALUE_BYTES + " bytes; scan fewer rows");
      }
      if (page.size() < pageRowLimit) {
        break;
      }
      pageStartKey = StateKeys.createSuccessor(page.getLast().stateKey());
    }
    return rows;
  }

  private ByteString toStateKey(byte[] key) {
    return StateKeys.create(contractId, UnsafeByteOperations.unsafeWrap(key));
  }

  private static Row toRow(byte[] key, StateEntry entry) {

    return new Row(
        key, entry.version(), entry.storedGuards().toList(), entry.value().toByteArray());
  }
}
