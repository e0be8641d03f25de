package org.wuhollow.contract;

import java.util.Optional;

/** The keys of the endorser's snapshot, without the invocation's own changes. */
public interface SnapshotKeys {
  boolean containsKey(String key);

  Optional<StateEntry> findEntry(String key);

  /** Returns whether both keys exist, and one transaction or the initial state last wrote both. */
  boolean areWrittenTogether(String firstKey, String secondKey);

  /** Returns the first key from {@code startKey} up to but excluding {@code endKey}. */
  Optional<String> findFirstKey(String startKey, String endKey);
}
