package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;

/**
 * Looks many keys up in one memtable or run at a time, newest first. A single look-up is a chain of
 * cache misses; here each link is prefetched for all keys together.
 */
final class BatchLookup {
  private final byte[][] keys;
  private final long[] hashes;
  private final @Nullable StateEntry[] entries;
  private final byte[] lineBuffer = new byte[TableFormat.LINE_BYTES];
  private final byte[] blockBuffer = new byte[2 * TableWriter.BLOCK_BYTES];

  /** The first {@code pendingCount} elements are the indexes of the keys that are not found yet. */
  private final int[] pendingIndexes;

  private int pendingCount;

  /** Parallel to {@code pendingIndexes}: where the search of the current run reads next. */
  private final Table[] tables;

  private final int[] offsets;

  BatchLookup(List<StateKey> stateKeys, KeyHasher hasher) {
    pendingCount = stateKeys.size();
    keys = new byte[pendingCount][];
    hashes = new long[pendingCount];
    entries = new StateEntry[pendingCount];
    pendingIndexes = new int[pendingCount];
    tables = new Table[pendingCount];
    offsets = new int[pendingCount];
    for (int i = 0; i < pendingCount; i++) {
      keys[i] = stateKeys.get(i).getBytes();
      hashes[i] = hasher.computeHash(keys[i], keys[i].length);
      pendingIndexes[i] = i;
    }
  }

  @Nullable StateEntry[] getEntries() {
    return entries;
  }

  void searchMemTable(MemTableView memTable) {
    int count = pendingCount;
    int loadedSum = 0;
    for (int i = 0; i < count; i++) {
      loadedSum += memTable.table().touchSlot(hashes[pendingIndexes[i]]);
    }
    Prefetch.keepLoads(loadedSum);
    pendingCount = 0;
    for (int i = 0; i < count; i++) {
      int index = pendingIndexes[i];
      recordResult(index, memTable.find(keys[index], hashes[index]));
    }
  }

  void searchRuns(Run[] runs, RunCache cache) {
    searchCache(cache);
    int[] missedIndexes = Arrays.copyOf(pendingIndexes, pendingCount);
    for (Run run : runs) {
      searchRun(run);
    }
    for (int index : missedIndexes) {
      StateEntry entry = entries[index];
      if (entry != null) {
        cache.offerEntry(keys[index], hashes[index], entry);
      }
    }
  }

  private void searchCache(RunCache cache) {
    int count = pendingCount;
    pendingCount = 0;
    for (int i = 0; i < count; i++) {
      int index = pendingIndexes[i];
      entries[index] = cache.findEntry(keys[index], hashes[index]);
      if (entries[index] == null) {
        pendingIndexes[pendingCount++] = index;
      }
    }
  }

  private void searchRun(Run run) {
    if (run.tables().isEmpty()) {
      return;
    }
    int count = pendingCount;
    prefetchBuckets(run);
    prefetchBlocks();
    pendingCount = 0;
    for (int i = 0; i < count; i++) {
      int index = pendingIndexes[i];
      boolean isAbsent = offsets[i] == Table.NO_OFFSET;
      recordResult(
          index,
          isAbsent ? null : tables[i].find(keys[index], hashes[index], lineBuffer, blockBuffer));
    }
  }

  private void prefetchBuckets(Run run) {
    for (int i = 0; i < pendingCount; i++) {
      int index = pendingIndexes[i];
      tables[i] = run.tables().get(run.findTableIndex(keys[index]));
      offsets[i] = tables[i].getBucketOffset(hashes[index]);
    }
    int loadedSum = 0;
    for (int i = 0; i < pendingCount; i++) {
      loadedSum += tables[i].touch(offsets[i]);
    }
    Prefetch.keepLoads(loadedSum);
  }

  private void prefetchBlocks() {
    for (int i = 0; i < pendingCount; i++) {
      offsets[i] = tables[i].findNextOffset(offsets[i], hashes[pendingIndexes[i]], lineBuffer);
    }
    int loadedSum = 0;
    for (int i = 0; i < pendingCount; i++) {
      if (offsets[i] != Table.NO_OFFSET) {
        boolean isBlock = offsets[i] < tables[i].getMetadata().blocksEndOffset();
        int lastStep = isBlock ? TableWriter.BLOCK_BYTES : 0;
        for (int step = 0; step <= lastStep; step += TableFormat.LINE_BYTES) {
          loadedSum += tables[i].touch((long) offsets[i] + step);
        }
      }
    }
    Prefetch.keepLoads(loadedSum);
  }

  private void recordResult(int index, byte @Nullable [] value) {
    if (value == null) {
      pendingIndexes[pendingCount++] = index;
    } else if (value.length > 0) {
      entries[index] = StateEntry.decode(value);
    }
  }
}
