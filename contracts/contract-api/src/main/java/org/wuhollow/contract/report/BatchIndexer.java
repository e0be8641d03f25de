package org.wuhollow.contract.report;

import java.util.List;
import org.wuhollow.contract.StateEntry;

/**
 * An {@link Indexer} as the peer calls it: with plain data and in batches, so that it can run in
 * another process. A method throws only if it cannot run now, and the peer then repeats the call.
 */
public interface BatchIndexer {
  /** The most terms, and the most amounts, of one entry or effect. */
  int MAX_NAME_COUNT = 64;

  /** The greatest length of a term, or of an amount's name, in UTF-8. */
  int MAX_NAME_BYTES = 512;

  /** The keys that an indexer is asked about. A peer rebuilds its indexes if this changes. */
  record Scope(
      int version,
      List<String> termKeyPrefixes,
      List<String> invariantKeyPrefixes,
      List<String> totalKeyPrefixes) {}

  record Amount(String name, long amount) {}

  /** The output of {@link Indexer#addTerms} and {@link Indexer#addInvariants}. */
  record IndexedEntry(List<String> terms, List<Amount> invariants) {}

  /** Returns one that runs {@code indexer} on the calling thread. */
  static BatchIndexer of(Indexer indexer) {
    return new LocalBatchIndexer(indexer);
  }

  Scope getScope();

  /** Returns one result for each entry. */
  List<IndexedEntry> indexEntries(List<StateEntry> entries);

  /** Returns the output of {@link Indexer#addTotals} for each effect. */
  List<List<Amount>> indexEffects(List<Indexer.KeyEffect> effects);
}
