package org.wuhollow.contract.report;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.wuhollow.contract.StateEntry;

/**
 * What a report can read besides the state. A handler calls at most one of the methods that return
 * a page; the peer applies the caller's row limit and cursor to it.
 */
public interface ReportSource extends IndexedState {
  /** The times of {@link #sumTotals} are multiples of this, which suits every time zone. */
  long TOTAL_INTERVAL_MS = 15 * 60_000;

  /**
   * Returns a page of the entries that have a term with {@code termPrefix} and pass both filters,
   * ordered by term and then by key. An entry appears once for each such term.
   */
  List<StateEntry> findEntries(
      String termPrefix, Predicate<String> termFilter, Predicate<StateEntry> entryFilter);

  /** Returns a page of the entries with {@code keyPrefix} that pass both filters, in key order. */
  List<StateEntry> scanEntries(
      String keyPrefix, Predicate<String> keyFilter, Predicate<StateEntry> entryFilter);

  /** Returns the keys that were changed together with {@code key} when it got its value. */
  List<String> listKeysChangedWith(String key);

  /**
   * Returns a number that no function changes, and that is therefore the same at every height. The
   * peer computes it on its current state and caches it under {@code name}, for at most an hour.
   */
  BigInteger computeInvariant(String name, Function<IndexedState, BigInteger> computation);

  /** Returns a page of the values that {@code key} has had, newest first. */
  List<Revision> listRevisions(String key);

  /** Returns a page of {@code rows}, which must depend only on the arguments and the state. */
  <T> List<T> selectPage(List<T> rows);

  /**
   * Returns the totals whose names have {@code namePrefix}, summed over the blocks with a time from
   * {@code startMs} up to but excluding {@code endMs}.
   */
  Map<String, BigInteger> sumTotals(String namePrefix, long startMs, long endMs);
}
