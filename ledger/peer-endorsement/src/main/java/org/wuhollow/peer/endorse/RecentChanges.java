package org.wuhollow.peer.endorse;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.wuhollow.peer.state.StateKey;

/** The keys of which a change was endorsed lately. Guarded by the lock of {@link KeyClaims}. */
final class RecentChanges {
  private static final long RETENTION_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MAX_KEY_COUNT = 8_192;

  /** In ascending order of time. */
  private final SequencedMap<StateKey, Long> nanosByKey = new LinkedHashMap<>();

  void recordChange(StateKey key, long nowNanos) {
    nanosByKey.putLast(key, nowNanos);
    if (nanosByKey.size() > MAX_KEY_COUNT) {
      nanosByKey.pollFirstEntry();
    }
  }

  boolean containsKey(StateKey key, long nowNanos) {
    Long changeNanos = nanosByKey.get(key);
    return changeNanos != null && nowNanos - changeNanos < RETENTION_NANOS;
  }
}
