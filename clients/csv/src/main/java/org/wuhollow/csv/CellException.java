package org.wuhollow.csv;

/** An invalid value in one column of the current row. */
final class CellException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String column;

  CellException(String column, String message) {
    super(message, null, false, false);
    this.column = column;
  }

  RowError toRowError(long rowNumber) {
    return new RowError(rowNumber, column, String.valueOf(getMessage()));
  }
}
