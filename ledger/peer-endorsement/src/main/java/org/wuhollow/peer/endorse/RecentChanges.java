package org.wuhollow.peer.endorse;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.time.Duration;
import org.wuhollow.peer.state.StateKey;

/**
 * The keys of which a change was endorsed lately, as keyed 64-bit hashes. Nearly every endorsement
 * adds one, so the table has no objects that a collection would copy. A full bucket forgets its
 * oldest key. Guarded by the lock of {@link KeyClaims}.
 */
final class RecentChanges {
  private static final long RETENTION_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int BUCKET_COUNT = 1 << 12;

  /** Four pairs of a hash, which is 0 in a free slot, and the time of the change. */
  private static final int BUCKET_WORDS = 8;

  private final HashFunction hashFunction;
  private final long[] words = new long[BUCKET_COUNT * BUCKET_WORDS];

  RecentChanges() {
    var random = new SecureRandom();
    hashFunction = Hashing.sipHash24(random.nextLong(), random.nextLong());
  }

  void recordChange(StateKey key, long nowNanos) {
    long hash = computeHash(key);
    int index = findSlot(hash);
    words[index] = hash;
    words[index + 1] = nowNanos;
  }

  boolean containsKey(StateKey key, long nowNanos) {
    long hash = computeHash(key);
    int index = findSlot(hash);
    return words[index] == hash && nowNanos - words[index + 1] < RETENTION_NANOS;
  }

  private long computeHash(StateKey key) {
    return hashFunction.hashBytes(key.getBytes()).asLong() | Long.MIN_VALUE;
  }

  /** Returns the index of {@code hash}, or else that of a free slot or of the oldest one. */
  private int findSlot(long hash) {
    int startIndex = ((int) hash & (BUCKET_COUNT - 1)) * BUCKET_WORDS;
    int oldestIndex = startIndex;
    for (int index = startIndex; index < startIndex + BUCKET_WORDS; index += 2) {
      if (words[index] == hash || words[index] == 0) {
        return index;
      }
      oldestIndex = words[index + 1] - words[oldestIndex + 1] < 0 ? index : oldestIndex;
    }
    return oldestIndex;
  }
}
