package org.wuhollow.peer.endorse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.transaction.ReadBudget;

/** Charges a function's reads as validation will. */
record ChargingStateReader(StateReader state, ReadBudget budget) implements StateReader {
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
