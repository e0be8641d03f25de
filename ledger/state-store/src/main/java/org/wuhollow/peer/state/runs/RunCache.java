package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.ProbeBatch;

/**
 * The metadata of keys in one immutable set of runs that validation reads repeatedly, such as
 * client identities. A key is admitted at its second read, so that keys read once evict no others.
 * An entry is 8 consecutive words, since following references would cost as much as the look-up
 * that it saves. One thread uses it.
 */
final class RunCache {
  private static final int SLOT_COUNT = 1 << 12;
  private static final int KEY_WORDS = 5;
  private static final int LENGTHS_WORD = KEY_WORDS;
  private static final int VERSION_WORD = KEY_WORDS + 1;
  private static final int INTEGER_WORD = KEY_WORDS + 2;
  private static final int ENTRY_WORDS = KEY_WORDS + 3;

  /** Hash bits, or 0 for a free slot. A key can be in either slot of a pair. */
  private final short[] tags = new short[SLOT_COUNT];

  private final short[] lastOfferedTags = new short[SLOT_COUNT];
  private final long[] entries = new long[ENTRY_WORDS * SLOT_COUNT];
  private final OrganizationSet[] guardSets = new OrganizationSet[SLOT_COUNT];
  private long runSetId;

  /** Forgets the entries of any other set of runs. */
  void selectRunSet(long id) {
    if (id != runSetId) {
      runSetId = id;
      Arrays.fill(tags, (short) 0);
    }
  }

  /** Brings in the entries of the first {@code count} hashes. */
  void prefetchEntries(long[] hashes, int count) {
    int loadedSum = 0;
    for (int i = 0; i < count; i++) {
      int start = ENTRY_WORDS * Math.max(0, findSlot(hashes[i]));
      loadedSum += (int) (entries[start] + entries[start + ENTRY_WORDS - 1]);
    }
    Prefetch.keepLoads(loadedSum);
  }

  /** Sets the result at {@code index} if its key is cached, and returns whether it is. */
  boolean readResult(ProbeBatch batch, int index, long hash) {
    int slot = findSlot(hash);
    if (slot < 0) {
      return false;
    }
    int start = ENTRY_WORDS * slot;
    long lengths = entries[start + LENGTHS_WORD];
    long difference = (lengths >>> Integer.SIZE) ^ batch.getKeyLength(index);
    for (int i = 0; i < KEY_WORDS; i++) {
      difference |= entries[start + i] ^ readKeyWord(batch, index, i);
    }
    if (difference == 0) {
      batch.setPresent(
          index,
          entries[start + VERSION_WORD],
          guardSets[slot],
          (int) lengths,
          entries[start + INTEGER_WORD]);
    }
    return difference == 0;
  }

  /** Offers the result at {@code index}, which was read from the runs. */
  void offerResult(ProbeBatch batch, int index, long hash) {
    int slot = getFirstSlot(hash);
    if (lastOfferedTags[slot] != getTag(hash)
        || batch.getKeyLength(index) > KEY_WORDS * Long.BYTES) {
      lastOfferedTags[slot] = getTag(hash);
      return;
    }
    slot ^= tags[slot] != 0 && tags[slot] != getTag(hash) && tags[slot ^ 1] == 0 ? 1 : 0;
    int start = ENTRY_WORDS * slot;
    for (int i = 0; i < KEY_WORDS; i++) {
      entries[start + i] = readKeyWord(batch, index, i);
    }
    entries[start + LENGTHS_WORD] =
        ((long) batch.getKeyLength(index) << Integer.SIZE) | batch.getValueLength(index);
    entries[start + VERSION_WORD] = batch.getVersion(index);
    entries[start + INTEGER_WORD] = batch.getInteger(index);
    guardSets[slot] = batch.getGuards(index);
    tags[slot] = getTag(hash);
  }

  /** Returns -1 if neither slot has the hash's tag. */
  private int findSlot(long hash) {
    int slot = getFirstSlot(hash);
    short tag = getTag(hash);
    return tags[slot] == tag ? slot : tags[slot ^ 1] == tag ? slot ^ 1 : -1;
  }

  private static long readKeyWord(ProbeBatch batch, int index, int wordIndex) {
    int skippedBytes = Long.BYTES * wordIndex;
    return ByteArrays.readPaddedLong(
        batch.getKeyBuffer(),
        batch.getKeyOffset(index) + skippedBytes,
        batch.getKeyLength(index) - skippedBytes);
  }

  private static int getFirstSlot(long hash) {
    return (int) (hash >>> Integer.SIZE) & (SLOT_COUNT - 1);
  }

  private static short getTag(long hash) {
    return (short) (hash | 1);
  }
}
