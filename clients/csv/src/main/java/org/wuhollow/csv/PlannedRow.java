package org.wuhollow.csv;

/** A valid row of an import file, with any further rows that share its transaction. */
public interface PlannedRow {
  long rowNumber();

  default int countRows() {
    return 1;
  }
}
