package org.wuhollow.csv;

import java.util.List;
import java.util.Map;

/** The valid rows of one reference, which make one transaction. */
public record PlannedDeal(String reference, List<Call> calls) implements PlannedRow {
  /** One row, as a call of the grain contract. */
  public record Call(long rowNumber, String function, Map<String, String> arguments) {}

  @Override
  public long rowNumber() {
    return calls.getFirst().rowNumber();
  }

  @Override
  public int countRows() {
    return calls.size();
  }
}
