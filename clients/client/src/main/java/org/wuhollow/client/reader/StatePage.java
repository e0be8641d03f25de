package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records as they were after the block at {@code height}.
 *
 * @param nextCursor empty on the last page. An earlier one can have few rows, or none.
 */
public record StatePage(long height, List<Row> rows, String nextCursor) {
  /**
   * One key.
   *
   * @param value the stored bytes, which for an account are its opening balance
   * @param record a JSON object, or null if the contract's formatter cannot decode the value. An
   *     account has its balance at the height, or null if the organization may not read it.
   */
  public record Row(String key, ByteString value, @Nullable String record) {}

  public boolean isLast() {
    return nextCursor.isEmpty();
  }

  /** Returns the cursor after which events change this state. */
  public EventCursor getEventCursor() {
    return EventCursor.atEndOfBlock(height);
  }
}
