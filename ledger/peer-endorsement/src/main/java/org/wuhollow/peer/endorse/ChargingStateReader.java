package org.wuhollow.peer.endorse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.peer.ledger.LedgerSnapshot;

/** Charges a function's reads as validation will. */
record ChargingStateReader(StateReader state, ReadBudget budget) implements StateReader {
  /** Returns a reader of the contract's keys with the whole budget of a block. */
  static ChargingStateReader createForCall(LedgerSnapshot snapshot, int contractId) {
    ReadBudget budget = ReadBudget.forBlock(snapshot.getConfiguration().getLimits());
    // Validation also reads the creator's identity record.
    budget.chargeKey(0);
    return new ChargingStateReader(new SnapshotStateReader(snapshot, contractId), budget);
  }

  @Override
  public @Nullable Row get(byte[] key) {
    Row row = state.get(key);
    budget.chargeKey(row == null ? 0 : row.value().length);
    return row;
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    List<Row> rows = state.scan(startKey, endKey, rowLimit);
    budget.chargeRange();
    rows.forEach(row -> budget.chargeKey(row.value().length));
    return rows;
  }
}
