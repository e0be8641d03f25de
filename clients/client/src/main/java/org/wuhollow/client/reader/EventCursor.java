package org.wuhollow.client.reader;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;

/**
 * A position in the ledger, the same on every peer. A stream resumes with the event after it.
 * Cursors are equal if their heights and indexes are.
 *
 * @param blockHash the first 16 hex digits of the hash of the block at {@code height}, or empty. A
 *     stream refuses a cursor with another hash, which is of a chain that the members discarded.
 */
public record EventCursor(long height, int index, String blockHash) {
  private static final int HASH_DIGIT_COUNT = 16;

  /** Above the index of every transaction. */
  private static final int END_INDEX = Bundle.MAX_TRANSACTIONS;

  /** Before the first transaction of the ledger. */
  public static final EventCursor START = atEndOfBlock(0);

  public EventCursor {
    if (!blockHash.isEmpty() && blockHash.length() != HASH_DIGIT_COUNT) {
      throw new IllegalArgumentException(
          "blockHash is '" + blockHash + "', but must have 16 hex digits or none");
    }
    if (height < 0 || height == Long.MAX_VALUE || index < 0 || index > END_INDEX) {
      throw new IllegalArgumentException(
          String.format(Locale.ROOT, "cursor %d:%d is out of range", height, index));
    }
  }

  public EventCursor(long height, int index) {
    this(height, index, "");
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
    if (!text.matches("[0-9]{1,18}:[0-9]{1,5}(:[0-9a-f]{16})?")) {
      throw new IllegalArgumentException(
          "cursor is '" + text + "', but must have the form HEIGHT:INDEX or HEIGHT:INDEX:HASH");
    }
    String[] parts = text.split(":", -1);
    return new EventCursor(
        Long.parseLong(parts[0]), Integer.parseInt(parts[1]), parts.length > 2 ? parts[2] : "");
  }

  /** {@code hash} is that of the block at the cursor's height. */
  public EventCursor withBlockHash(Hash hash) {
    return new EventCursor(height, index, abbreviateHash(hash));
  }

  static String abbreviateHash(Hash hash) {
    return hash.toHex().substring(0, HASH_DIGIT_COUNT);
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
    return blockHash.isEmpty() ? height + ":" + index : height + ":" + index + ":" + blockHash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EventCursor cursor && height == cursor.height && index == cursor.index;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(height) + index;
  }
}
