package org.wuhollow.audit.model;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A contract's own definition of the terms and sums in a history, which the audit applies to its
 * replay. The audit finds implementations with {@link java.util.ServiceLoader}, and calls them from
 * many threads.
 */
public interface HistoryIndexer {
  /** Returns the text with which a store's head names this indexer. */
  String describeScope();

  void indexRow(
      byte[] key,
      byte[] value,
      List<Integer> guards,
      Consumer<String> terms,
      ObjLongConsumer<String> invariants);

  /** Indexes one call's change of a key. Null is an absent key. */
  void indexChange(
      String function,
      byte[] key,
      byte @Nullable [] before,
      byte @Nullable [] after,
      boolean isDelta,
      byte[] returnValue,
      ObjLongConsumer<String> totals);
}
