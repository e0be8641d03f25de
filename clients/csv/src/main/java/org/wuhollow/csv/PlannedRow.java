package org.wuhollow.csv;

/** A valid row of an import file. */
public interface PlannedRow {
  long rowNumber();
}
