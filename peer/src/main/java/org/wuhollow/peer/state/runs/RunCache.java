package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.StateEntry;

/**
 * Entries of one immutable set of runs that validation reads repeatedly, such as client identities,
 * which otherwise cost a probe of every run per transaction. A key is admitted at its second read,
 * so that keys read once neither evict others nor outlive a young collection.
 *
 * <p>Thread-safe without synchronization: a slot holds an immutable record, and a lost update only
 * causes a miss.
 */
final class RunCache {
  private static final int SLOT_COUNT = 1 << 13;
  private static final int MAX_VALUE_BYTES = 256;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record CachedEntry(long hash, byte[] key, StateEntry entry) {}

  private final @Nullable CachedEntry[] slots = new CachedEntry[SLOT_COUNT];
  private final int[] lastOfferedHashes = new int[SLOT_COUNT];

  /** Returns null if the key is not cached. */
  @Nullable StateEntry findEntry(byte[] key, long hash) {
    CachedEntry cached = slots[getSlotIndex(hash)];
    return cached != null && cached.hash() == hash && Arrays.equals(cached.key(), key)
        ? cached.entry()
        : null;
  }

  void offerEntry(byte[] key, long hash, StateEntry entry) {
    int slotIndex = getSlotIndex(hash);
    if (lastOfferedHashes[slotIndex] == (int) hash && entry.value().size() <= MAX_VALUE_BYTES) {
      slots[slotIndex] = new CachedEntry(hash, key, entry);
    }
    lastOfferedHashes[slotIndex] = (int) hash;
  }

  private static int getSlotIndex(long hash) {
    return (int) (hash >>> Integer.SIZE) & (SLOT_COUNT - 1);
  }
}
