package org.wuhollow.contract;

import java.util.Optional;

/** The keys of the endorser's snapshot, without the invocation's own changes. */
public interface SnapshotKeys {
  boolean containsKey(String key);

  /** Returns the first key from {@code startKey} up to but excluding {@code endKey}. */
  Optional<String> findFirstKey(String startKey, String endKey);
}
