package org.wuhollow.client.reader;

import java.util.Locale;
import org.wuhollow.core.transaction.Bundle;

/** A position in the ledger, the same on every peer. A stream resumes with the event after it. */
public record EventCursor(long height, int index) {
  /** Above the index of every transaction. */
  private static final int END_INDEX = Bundle.MAX_TRANSACTIONS;

  /** Before the first transaction of the ledger. */
  public static final EventCursor START = atEndOfBlock(0);

  public EventCursor {
    if (height < 0 || height == Long.MAX_VALUE || index < 0 || index > END_INDEX) {
      throw new IllegalArgumentException(
          String.format(Locale.ROOT, "cursor %d:%d is out of range", height, index));
    }
  }

  public static EventCursor atEndOfBlock(long height) {
    return new EventCursor(height, END_INDEX);
  }

  /**
   * Like {@link #parse}, but also takes {@code start}, and a height for the end of that block. Not
   * for a stored cursor, whose truncation would then go unnoticed.
   */
  public static EventCursor parseStart(String text) {
    if (text.equals("start")) {
      return START;
    }
    return text.matches("[0-9]{1,18}") ? atEndOfBlock(Long.parseLong(text)) : parse(text);
  }

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static EventCursor parse(String text) {
    if (!text.matches("[0-9]{1,18}:[0-9]{1,5}")) {
      throw new IllegalArgumentException(
          "cursor is '" + text + "', but must have the form HEIGHT:INDEX");
    }
    int separatorIndex = text.indexOf(':');
    return new EventCursor(
        Long.parseLong(text.substring(0, separatorIndex)),
        Integer.parseInt(text.substring(separatorIndex + 1)));
  }

  /** Returns whether the cursor follows every transaction of its block. */
  public boolean isEndOfBlock() {
    return index == END_INDEX;
  }

  boolean isAfter(EventCursor other) {
    return height == other.height ? index > other.index : height > other.height;
  }

  /** Returns the lowest height that can hold a later event. */
  long getNextHeight() {
    return isEndOfBlock() || height == 0 ? height + 1 : height;
  }

  @Override
  public String toString() {
    return height + ":" + index;
  }
}
