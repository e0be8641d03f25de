package org.wuhollow.client.reader;

/**
 * A page of a report. It can be short or empty without being the last.
 *
 * @param json an object whose field {@code rows} is an array
 * @param nextCursor empty on the last page
 */
public record ReportPage(long height, String json, String nextCursor) {
  public boolean isLast() {
    return nextCursor.isEmpty();
  }
}
