package org.wuhollow.peer.endorse;

import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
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
    byte[] endStateKey =
        RangeRead.createEndStateKey(contractId, UnsafeByteOperations.unsafeWrap(endKey))
            .toByteArray();
    return snapshot.scan(toStateKey(startKey), endStateKey, rowLimit).stream()
        .map(
            row -> toRow(Arrays.copyOfRange(row.stateKey(), 1, row.stateKey().length), row.entry()))
        .toList();
  }

  private byte[] toStateKey(byte[] key) {
    return StateKeys.create(contractId, UnsafeByteOperations.unsafeWrap(key)).toByteArray();
  }

  private static Row toRow(byte[] key, StateEntry entry) {
    // A copy, so that a contract cannot modify the cached value.
    return new Row(key, entry.version(), entry.storedGuards().toList(), entry.value().clone());
  }
}
