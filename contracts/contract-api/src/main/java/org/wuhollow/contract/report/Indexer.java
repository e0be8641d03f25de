package org.wuhollow.contract.report;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.StateEntry;

/**
 * Declares the content of a peer's local indexes for one contract. The methods must be pure. An
 * entry or transaction for which one throws is left out.
 */
public interface Indexer {
  /** Indexes nothing. */
  Indexer NONE = new Indexer() {};

  /**
   * The effects of one function call of a valid transaction on one key.
   *
   * @param value null unless the key was written
   * @param isReplacement whether a write or deletion replaced a value
   * @param replacedInteger the value that a write or deletion replaced, if that was an integer
   */
  @SuppressWarnings("ArrayRecordComponent")
  record KeyEffect(
      String function,
      String key,
      byte @Nullable [] value,
      long deltaSum,
      byte[] returnValue,
      boolean isReplacement,
      OptionalLong replacedInteger) {}

  /** Must change with the output of the other methods, so that peers rebuild their indexes. */
  default int getVersion() {
    return 1;
  }

  /** Returns the prefixes of the keys for {@link #addTerms}. */
  default List<String> getTermKeyPrefixes() {
    return List.of();
  }

  /** Names the terms under which an entry is found. */
  default void addTerms(String key, byte[] value, Consumer<String> terms) {}

  /** Returns the prefixes of the keys for {@link #addTotals}. */
  default List<String> getTotalKeyPrefixes() {
    return List.of();
  }

  /** Adds amounts to named totals, at the time of the transaction's block. */
  default void addTotals(KeyEffect effect, ObjLongConsumer<String> totals) {}

  /** Returns the prefixes of the keys for {@link #addInvariants}. */
  default List<String> getInvariantKeyPrefixes() {
    return List.of();
  }

  /** Adds an entry's amounts to named sums over the whole state. */
  default void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {}
}
