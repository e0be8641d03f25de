package org.wuhollow.peer.report;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.report.ReportSource;

/** Decides where a page ends, and records where the next one starts. */
final class Page {
  /** Leaves as long again for the handler to write its rows. */
  private static final long MAX_PAGE_NANOS = Duration.ofMillis(400).toNanos();

  /** Takes the place of the time limit in an attestation, which must be equal at all peers. */
  private static final int MAX_ATTESTED_VISIT_COUNT = 1_000_000;

  private final PageCursor cursor;
  private final int rowLimit;
  private final boolean isAttested;
  private final long startNanos = System.nanoTime();

  /** For each row, the cursor of a page that would start with it. */
  private final List<PageCursor> rowCursors = new ArrayList<>();

  private long visitCount;
  private long valueBytes;
  private @Nullable PageCursor nextCursor;

  Page(PageCursor cursor, int rowLimit, boolean isAttested) {
    this.cursor = cursor;
    this.rowLimit = rowLimit;
    this.isAttested = isAttested;
  }

  PageCursor getCursor() {
    return cursor;
  }

  Optional<PageCursor> findNextCursor() {
    return Optional.ofNullable(nextCursor);
  }

  boolean hasIndexes() {
    return !isAttested;
  }

  /** Any member may ask for an attestation, and peers of two releases can index differently. */
  void requireIndexes() {
    if (isAttested) {
      throw new ContractRejection("the report uses an index, so it has no proof");
    }
  }

  /**
   * Returns whether the page may visit {@code position}, and otherwise ends it there. It may visit
   * one at least, so that the cursor advances.
   */
  boolean tryVisit(PageCursor position) {
    boolean isSpent =
        valueBytes > ReportSource.MAX_PAGE_BYTES
            || (isAttested
                ? visitCount == MAX_ATTESTED_VISIT_COUNT
                : System.nanoTime() - startNanos > MAX_PAGE_NANOS);
    if (visitCount++ > 0 && isSpent) {
      nextCursor = position;
      return false;
    }
    return true;
  }

  /** Returns whether the page has room for the row at {@code position}, and otherwise ends it. */
  boolean tryAddRow(PageCursor position, int sizeBytes, int maxRowCount) {
    if (rowCursors.size() >= maxRowCount) {
      nextCursor = position;
      return false;
    }
    rowCursors.add(position);
    valueBytes += sizeBytes;
    return true;
  }

  boolean tryAddRow(PageCursor position, int sizeBytes) {
    return tryAddRow(position, sizeBytes, rowLimit);
  }

  void truncateRows(int rowCount) {
    if (rowCount < rowCursors.size()) {
      nextCursor = rowCursors.get(rowCount);
    }
  }
}
