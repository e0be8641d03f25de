package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;

/** Shows a contract its own keys of a snapshot. */
record SnapshotStateReader(LedgerSnapshot snapshot, int contractId) implements StateReader {
  @Override
  public @Nullable Row get(byte[] key) {
    StateEntry entry = snapshot.get(toStateKey(key));
    return entry == null ? null : toRow(key, entry);
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    ByteString endStateKey =
        RangeRead.createEndStateKey(contractId, UnsafeByteOperations.unsafeWrap(endKey));
    return snapshot.scan(toStateKey(startKey), endStateKey, rowLimit).stream()
        .map(row -> toRow(StateKeys.getContractKey(row.stateKey()).toByteArray(), row.entry()))
        .toList();
  }

  private ByteString toStateKey(byte[] key) {
    return StateKeys.create(contractId, UnsafeByteOperations.unsafeWrap(key));
  }

  private static Row toRow(byte[] key, StateEntry entry) {

    return new Row(
        key, entry.version(), entry.storedGuards().toList(), entry.value().toByteArray());
  }
}
