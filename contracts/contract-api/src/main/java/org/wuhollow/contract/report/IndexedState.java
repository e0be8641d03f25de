package org.wuhollow.contract.report;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.wuhollow.contract.StateEntry;

/** A contract's state at one height, with the index of its terms. */
public interface IndexedState {
  Optional<StateEntry> findEntry(String key);

  /** Visits each entry once for each of its terms that has the prefix and passes the filter. */
  void forEachEntry(String termPrefix, Predicate<String> termFilter, Consumer<StateEntry> visitor);
}
