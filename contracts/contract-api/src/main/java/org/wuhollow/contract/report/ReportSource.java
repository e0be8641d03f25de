package org.wuhollow.contract.report;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.wuhollow.contract.StateEntry;

/**
 * What a report can read besides the state. A handler calls at most one of the methods that return
 * a page; the peer applies the caller's row limit and cursor to it.
 */
public interface ReportSource {
  /** A page ends with the first row that takes its encoded size above this. */
  int MAX_PAGE_BYTES = 2 << 20;

  /**
   * Leaves the page's rows after the first {@code rowCount} to the next page. Only the handler
   * knows the encoded size of a row.
   */
  void truncatePage(int rowCount);

  /**
   * Returns false for a proof, in which a method that reads terms, sums or postings rejects the
   * report.
   */
  boolean hasIndexes();

  /**
   * Returns whether the contract had {@code function} at the report's height. A report's code also
   * serves the heights of earlier versions.
   */
  boolean hasFunction(String function);

  Optional<StateEntry> findEntry(String key);

  /**
   * Adds each entry to a mutable accumulator, once for each of its terms that has the prefix and
   * passes the filter, and returns it. Rejects the report past a million entries.
   */
  <T> T reduceEntries(
      String termPrefix, Predicate<String> termFilter, T initial, BiConsumer<T, StateEntry> adder);

  /**
   * Returns a page of the entries that have a term with {@code termPrefix} and pass both filters,
   * ordered by term and then by key. An entry appears once for each such term.
   */
  List<StateEntry> findEntries(
      String termPrefix, Predicate<String> termFilter, Predicate<StateEntry> entryFilter);

  /** Like {@link #findEntries}, for the terms of each of {@code ranges} in turn. */
  List<StateEntry> findEntriesIn(
      List<TermRange> ranges, Predicate<String> termFilter, Predicate<StateEntry> entryFilter);

  /** Returns the first entries that have a term in {@code range}. This is not a page. */
  List<StateEntry> readEntries(TermRange range, int maxCount);

  /**
   * Passes the entries that have a term in {@code range} to {@code visitor}, until that returns
   * false. This is not a page. Rejects the report past a million entries.
   */
  void visitEntries(TermRange range, Predicate<StateEntry> visitor);

  /** Returns the value that {@code key} had just before the function call of {@code origin}. */
  Optional<StateEntry> findEntryBefore(String key, Revision.Origin origin);

  /**
   * Returns a page of the sums of {@link #listInvariants} in name order. A row has the adjacent
   * sums whose names are equal up to their last '/'.
   */
  List<Map<String, BigInteger>> findInvariantGroups(String namePrefix);

  /** Returns the sums of {@link Indexer#addInvariants} that have the prefix and are not 0. */
  Map<String, BigInteger> listInvariants(String namePrefix);

  /**
   * Returns a page of an account's postings in the blocks from {@code startMs} up to but excluding
   * {@code endMs}. Rejects the report unless the caller's member guards the account.
   */
  List<Posting> listPostings(String accountKey, long startMs, long endMs, boolean isNewestFirst);

  /**
   * Returns an account's balance before {@code timeMs}, or at the report's height if that is
   * earlier. Returns nothing unless the account existed then and the caller's member guards it.
   */
  Optional<BigInteger> findBalanceBefore(String accountKey, long timeMs);

  /** Returns a page of the entries with {@code keyPrefix} that pass both filters, in key order. */
  List<StateEntry> scanEntries(
      String keyPrefix, Predicate<String> keyFilter, Predicate<StateEntry> entryFilter);

  /**
   * Returns a page of the entries with each of {@code keyPrefixes} in turn. It has {@code
   * pageRowCount} rows whatever the caller's row limit.
   */
  List<StateEntry> listEntries(List<String> keyPrefixes, int pageRowCount);

  /** Returns the keys that were changed together with {@code key} when it got its value. */
  List<String> listKeysChangedWith(String key);

  /** Returns a sum of {@link Indexer#addInvariants} at the report's height, or 0. */
  BigInteger getInvariant(String name);

  /** Returns a page of the values that {@code key} has had, newest first. */
  List<Revision> listRevisions(String key);

  /** Returns the newest values that {@code key} has had. This is not a page. */
  List<Revision> readRevisions(String key, int maxCount);

  /** Returns a page of {@code rows}, which must depend only on the arguments and the state. */
  <T> List<T> selectPage(List<T> rows);

  /**
   * Returns the totals whose names have {@code namePrefix}, summed over the blocks with a time from
   * {@code startMs} up to but excluding {@code endMs}.
   */
  Map<String, BigInteger> sumTotals(String namePrefix, long startMs, long endMs);
}
