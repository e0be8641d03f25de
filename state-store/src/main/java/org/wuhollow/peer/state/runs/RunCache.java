package org.wuhollow.peer.state.runs;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.ProbeBatch;

/**
 * The metadata of keys in one immutable set of runs that validation reads repeatedly, such as
 * client identities. A key is admitted at its second read, so that keys read once neither evict
 * others nor outlive a young collection.
 *
 * <p>Thread-safe without synchronization: a slot holds an immutable record, and a lost update only
 * causes a miss.
 */
final class RunCache {
  private static final int SLOT_COUNT = 1 << 13;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Entry(
      byte[] key, long version, OrganizationSet guards, int valueLength, long integer) {}

  /** A key can be in either slot of a pair. */
  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  private final int[] entryHashes = new int[SLOT_COUNT];
  private final int[] lastOfferedHashes = new int[SLOT_COUNT];

  /** Sets the result at {@code index} if its key is cached, and returns whether it is. */
  boolean readResult(ProbeBatch batch, int index, long hash) {
    int slot = getFirstSlot(hash);
    slot ^= entryHashes[slot] == (int) hash ? 0 : 1;
    Entry entry = entryHashes[slot] == (int) hash ? entries[slot] : null;
    if (entry == null
        || ByteArrays.compare(
                entry.key(),
                0,
                entry.key().length,
                batch.getKeyBuffer(),
                batch.getKeyOffset(index),
                batch.getKeyLength(index))
            != 0) {
      return false;
    }
    batch.setPresent(index, entry.version(), entry.guards(), entry.valueLength(), entry.integer());
    return true;
  }

  /** Offers the result at {@code index}, which was read from the runs. */
  void offerResult(ProbeBatch batch, int index, long hash) {
    int slot = getFirstSlot(hash);
    if (lastOfferedHashes[slot] != (int) hash) {
      lastOfferedHashes[slot] = (int) hash;
      return;
    }
    if (entries[slot] != null) {
      entries[slot ^ 1] = entries[slot];
      entryHashes[slot ^ 1] = entryHashes[slot];
    }
    entries[slot] =
        new Entry(
            batch.copyKey(index).toByteArray(),
            batch.getVersion(index),
            batch.getGuards(index),
            batch.getValueLength(index),
            batch.getInteger(index));
    entryHashes[slot] = (int) hash;
  }

  private static int getFirstSlot(long hash) {
    return (int) (hash >>> Integer.SIZE) & (SLOT_COUNT - 1);
  }
}
