package org.wuhollow.grain;

import java.util.function.Predicate;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.TermRange;

/**
 * Counts the indexed records that pass a filter. Other members can add any number of records that
 * do not, so the reads are bounded, and the count can be a lower bound.
 */
final class BoundedCount {
  private static final int MAX_COUNT = 1_000;
  private static final int MAX_READ_COUNT = 16 * MAX_COUNT;
  private static final long MAX_READ_BYTES = 64 << 20;

  private final ReportSource source;
  private int count;
  private int readCount;
  private long readBytes;
  private boolean isLowerBound;

  BoundedCount(ReportSource source) {
    this.source = source;
  }

  void addRange(TermRange range, Predicate<StateEntry> filter) {
    if (!isLowerBound) {
      source.visitEntries(range, entry -> tryAddEntry(entry, filter));
    }
  }

  private boolean tryAddEntry(StateEntry entry, Predicate<StateEntry> filter) {
    if (isAtMaximum() || readCount == MAX_READ_COUNT || readBytes > MAX_READ_BYTES) {
      isLowerBound = true;
      return false;
    }
    readCount++;
    readBytes += entry.value().length;
    if (filter.test(entry)) {
      count++;
    }
    return true;
  }

  int getCount() {
    return count;
  }

  boolean isAtMaximum() {
    return count == MAX_COUNT;
  }

  /** Returns whether a record of the ranges was left unread. */
  boolean isLowerBound() {
    return isLowerBound;
  }
}
