package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.runs.EmptyIntervals.Interval;

/**
 * Returns the present rows of a range. No read budget counts deleted keys, so it seeks past the
 * known {@link EmptyIntervals}, and adds each gap between rows that cost more than a seek. Costs
 * are in passes over one deleted key.
 */
final class PresentRowCursor {
  /** The start of a scan in all runs of the store. */
  private static final int SEEK_COST = 256;

  /** A longer gap is added in parts, since the next version inherits only what is known by then. */
  private static final int MAX_UNRECORDED_COST = 4_096;

  private final Function<byte[], MergingCursor> cursorFactory;
  private final EmptyIntervals intervals;
  private final byte[] endKey;
  private @Nullable MergingCursor cursor;

  /** The result of the last look-up, which is valid until the cursor reaches its start. */
  private @Nullable Interval nextInterval;

  private boolean isLookUpDue = true;

  /** {@code cursorFactory} returns a cursor over all rows from a key on, deleted ones included. */
  PresentRowCursor(
      Function<byte[], MergingCursor> cursorFactory,
      EmptyIntervals intervals,
      byte[] startKey,
      byte[] endKey) {
    this.cursorFactory = cursorFactory;
    this.intervals = intervals;
    this.endKey = endKey;
    cursor = cursorFactory.apply(startKey);
  }

  /** Returns the next row, which is valid until the next call, or null at the end. */
  @Nullable EncodedRow nextRow() {
    EncodedRow row = readRowInRange();
    if (row == null || !row.isDeleted()) {
      return row;
    }
    byte[] gapStartKey = copyKey(row);
    int cost = 0;
    for (; row != null && row.isDeleted(); row = readRowInRange()) {
      if (cost >= MAX_UNRECORDED_COST) {
        intervals.addInterval(gapStartKey, copyKey(row));
        isLookUpDue = true;
        cost = SEEK_COST;
      }
      cost += skipKnownInterval(row) ? SEEK_COST : 1;
    }
    if (cost > SEEK_COST) {
      intervals.addInterval(gapStartKey, row == null ? endKey : copyKey(row));
    }
    return row;
  }

  /** Moves the cursor to the end of the interval that contains {@code row}, if there is one. */
  private boolean skipKnownInterval(EncodedRow row) {
    if (isLookUpDue || hasReached(row, nextInterval)) {
      nextInterval = intervals.findCeiling(row.key, row.keyLength);
      isLookUpDue = false;
    }
    if (nextInterval == null || !hasReached(row, nextInterval)) {
      return false;
    }
    byte[] nextKey = nextInterval.endKey();
    cursor = Arrays.compareUnsigned(nextKey, endKey) < 0 ? cursorFactory.apply(nextKey) : null;
    return true;
  }

  private @Nullable EncodedRow readRowInRange() {
    EncodedRow row = cursor == null ? null : cursor.nextRow();
    return row == null || row.compareKey(endKey, endKey.length) >= 0 ? null : row;
  }

  private static boolean hasReached(EncodedRow row, @Nullable Interval interval) {
    return interval != null && row.compareKey(interval.startKey(), interval.startKey().length) >= 0;
  }

  private static byte[] copyKey(EncodedRow row) {
    return Arrays.copyOf(row.key, row.keyLength);
  }
}
