package org.wuhollow.client.reader;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Selects a page of one contract's records, in the order of their keys.
 *
 * @param height empty for the current one; 0 is the opening state
 * @param cursor empty, or the previous page's {@link StatePage#nextCursor}, which fixes the height
 */
public record StateQuery(
    String contract,
    String keyPrefix,
    OptionalLong height,
    String cursor,
    int rowLimit,
    Duration timeout) {
  public static final int DEFAULT_ROW_LIMIT = 1_000;
  public static final int MAX_ROW_LIMIT = 10_000;

  public StateQuery {
    if (rowLimit < 1 || rowLimit > MAX_ROW_LIMIT) {
      throw new IllegalArgumentException(
          "rowLimit is " + rowLimit + ", but must be from 1 to " + MAX_ROW_LIMIT);
    }
    if (height.orElse(0) < 0) {
      throw new IllegalArgumentException("height is " + height.getAsLong() + ", which is negative");
    }
  }

  public static StateQuery of(String contract) {
    return new StateQuery(
        contract, "", OptionalLong.empty(), "", DEFAULT_ROW_LIMIT, LedgerReader.DEFAULT_TIMEOUT);
  }

  public StateQuery withKeyPrefix(String newPrefix) {
    return new StateQuery(contract, newPrefix, height, cursor, rowLimit, timeout);
  }

  public StateQuery withHeight(long newHeight) {
    return new StateQuery(
        contract, keyPrefix, OptionalLong.of(newHeight), cursor, rowLimit, timeout);
  }

  public StateQuery withCursor(String newCursor) {
    return new StateQuery(contract, keyPrefix, height, newCursor, rowLimit, timeout);
  }

  public StateQuery withRowLimit(int newLimit) {
    return new StateQuery(contract, keyPrefix, height, cursor, newLimit, timeout);
  }

  public StateQuery withTimeout(Duration newTimeout) {
    return new StateQuery(contract, keyPrefix, height, cursor, rowLimit, newTimeout);
  }
}
