package org.wuhollow.csv;

/**
 * A reason why a row cannot be imported.
 *
 * @param row as a spreadsheet numbers it, from 1 and including titles and empty rows
 * @param column empty if the error concerns the whole row
 */
public record RowError(long row, String column, String message) {
  private static final int MAX_MESSAGE_LENGTH = 400;

  public RowError {
    // Messages quote cells, which can be long and hold line breaks.
    if (message.length() > MAX_MESSAGE_LENGTH) {
      message = message.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }
    message = message.replaceAll("\\p{Cntrl}", " ");
  }

  public String formatMessage() {
    return "row " + row + (column.isEmpty() ? "" : ", column " + column) + ": " + message;
  }
}
