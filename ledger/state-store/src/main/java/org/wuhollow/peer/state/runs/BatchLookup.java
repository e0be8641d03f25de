package org.wuhollow.peer.state.runs;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;

/**
 * Probes many keys at once. A single look-up is a chain of cache misses; here each link is a loop
 * over all keys, so the misses overlap. One thread uses and reuses an instance.
 */
final class BatchLookup {
  static final int MAX_KEYS = 256;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCHED_BLOCK_BYTES = 512;

  private interface VersionConsumer {
    void acceptVersion(int batchIndex, int versionOffset);
  }

  private final ProbeBatch ownKeys = new ProbeBatch();
  private final RunCache cache = new RunCache();
  private final BlockCursor.GroupDecoder decoder = new BlockCursor.GroupDecoder();
  private final BlockCursor blockRow = new BlockCursor(decoder);

  /** By batch index, and created on first use. */
  private final @Nullable BlockCursor[] valueRows = new BlockCursor[MAX_KEYS];

  /**
   * The keys without a result. The first {@code pendingCount} elements of all arrays are parallel.
   */
  private final int[] batchIndexes = new int[MAX_KEYS];

  private int pendingCount;
  private final long[] hashes = new long[MAX_KEYS];
  private final long[] filterBits = new long[MAX_KEYS];

  /** The runs before this index lack the key. */
  private final int[] firstRunIndexes = new int[MAX_KEYS];

  private final int[] runIndexes = new int[MAX_KEYS];
  private final BlockIndex.Search[] searches =
      Stream.generate(BlockIndex.Search::new).limit(MAX_KEYS).toArray(BlockIndex.Search[]::new);
  private final int[] startOffsets = new int[MAX_KEYS];
  private final int[] endOffsets = new int[MAX_KEYS];

  private final long[] fingerprints = new long[MAX_KEYS];
  private final int[] bucketHashes = new int[MAX_KEYS];

  /** Starts a look-up of at most {@link #MAX_KEYS} keys. */
  void selectKeys(ProbeBatch batch, int startIndex, int endIndex, KeyHasher hasher) {
    pendingCount = endIndex - startIndex;
    for (int i = 0; i < pendingCount; i++) {
      int index = startIndex + i;
      batchIndexes[i] = index;
      hashes[i] =
          hasher.computeHash(
              batch.getKeyBuffer(), batch.getKeyOffset(index), batch.getKeyLength(index));
    }
  }

  void searchMemTable(ProbeBatch batch, MemTableView view) {
    EncodedRow row = new EncodedRow();
    searchMemTable(
        batch,
        view,
        (index, versionOffset) -> {
          view.table().readVersion(versionOffset, row);
          row.copyMetadataTo(batch, index);
        });
  }

  /**
   * Returns the newest row, or null, of each of at most {@link #MAX_KEYS} keys, and prefetches
   * their values. Pass the rows to {@link #copyEntry} before the next look-up.
   */
  @Nullable EncodedRow[] findRows(
      List<ByteString> keys, KeyHasher hasher, MemTableView[] memTables, Run[] runs) {
    ownKeys.clear();
    for (ByteString key : keys) {
      ArrayView view = ArrayView.of(key);
      ownKeys.addStateKey(view.getArray(), view.getStart(), key.size());
    }
    selectKeys(ownKeys, 0, keys.size(), hasher);
    @Nullable EncodedRow[] rows = new EncodedRow[keys.size()];
    for (MemTableView view : memTables) {
      searchMemTable(
          ownKeys,
          view,
          (index, versionOffset) -> {
            EncodedRow row = new EncodedRow();
            view.table().readVersion(versionOffset, row);
            rows[index] = row;
          });
    }
    while (pendingCount > 0) {
      selectRuns(ownKeys, runs);
      openRows(findBlocks(ownKeys, runs), rows);
    }
    int loadedSum = 0;
    for (EncodedRow row : rows) {
      loadedSum += row instanceof BlockCursor cursor ? cursor.touchValue() : 0;
    }
    Prefetch.keepLoads(loadedSum);
    return rows;
  }

  /** Returns the key's newest row in the runs, or null, for {@link #copyEntry}. */
  @Nullable EncodedRow findRow(byte[] key, long hash, Run[] runs) {
    for (Run run : runs) {
      if (run.findTable(key, 0, key.length).findRow(key, hash, blockRow)) {
        return blockRow;
      }
    }
    return null;
  }

  /** Returns null for an absent or deleted row. */
  @Nullable StateEntry copyEntry(@Nullable EncodedRow row) {
    try {
      return row == null || row.isDeleted() ? null : row.copyEntry();
    } finally {
      decoder.reset();
    }
  }

  private void searchMemTable(ProbeBatch batch, MemTableView view, VersionConsumer consumer) {
    MemTable table = view.table();
    table.prefetchKeys(hashes, pendingCount);
    int count = takePendingKeys();
    for (int i = 0; i < count; i++) {
      int index = batchIndexes[i];
      int versionOffset =
          table.findVersion(
              batch.getKeyBuffer(),
              batch.getKeyOffset(index),
              batch.getKeyLength(index),
              hashes[i],
              view.sizeBytes());
      if (versionOffset == MemTable.NO_OFFSET) {
        keepPending(i, 0);
      } else {
        consumer.acceptVersion(index, versionOffset);
      }
    }
  }

  /** Follows the memtables. {@code endVersion} is above every version that the snapshot can see. */
  void searchVersionCache(ProbeBatch batch, VersionCache versionCache, long endVersion) {
    KeyFingerprinter fingerprinter = versionCache.getFingerprinter();
    int count = takePendingKeys();
    for (int i = 0; i < count; i++) {
      int index = batchIndexes[i];
      fingerprinter.hashKey(
          batch.getKeyBuffer(),
          batch.getKeyOffset(index),
          batch.getKeyLength(index),
          fingerprints,
          bucketHashes,
          i);
    }
    versionCache.prefetchBuckets(bucketHashes, count);
    for (int i = 0; i < count; i++) {
      if (!versionCache.readResult(
          batch, batchIndexes[i], fingerprints[i], bucketHashes[i], endVersion)) {
        keepPending(i, 0);
      }
    }
  }

  /**
   * Follows the memtables. Without this proof, an absent key costs a cache miss in each run's
   * filter and a search of the base.
   */
  boolean isProvenAbsent(byte[] key, VersionCacheManager cacheManager, long endVersion) {
    ownKeys.clear();
    int index = ownKeys.addStateKey(key, 0, key.length);
    batchIndexes[0] = index;
    pendingCount = 1;
    cacheManager.readCache(versionCache -> searchVersionCache(ownKeys, versionCache, endVersion));
    return pendingCount == 0 && ownKeys.getVersion(index) == Versions.ABSENT;
  }

  /** Sets the results of all remaining keys. */
  void searchRuns(ProbeBatch batch, RunSet runSet) {
    Run[] runs = runSet.getNonEmptyRuns();
    cache.selectRunSet(runSet.getId());
    cache.prefetchEntries(hashes, pendingCount);
    int count = takePendingKeys();
    for (int i = 0; i < count; i++) {
      if (!cache.readResult(batch, batchIndexes[i], hashes[i])) {
        keepPending(i, 0);
      }
    }
    // Only the false positives of filters, and absent keys, need more than one round.
    while (pendingCount > 0) {
      selectRuns(batch, runs);
      searchBlocks(batch, findBlocks(batch, runs));
    }
  }

  /** Overlaps the cache misses of the seeks that a scan from {@code key} makes in all runs. */
  void prefetchSeeks(byte[] key, Run[] runs) {
    ownKeys.clear();
    int index = ownKeys.addStateKey(key, 0, key.length);
    pendingCount = Math.min(runs.length, MAX_KEYS);
    for (int i = 0; i < pendingCount; i++) {
      batchIndexes[i] = index;
      firstRunIndexes[i] = i;
    }
    findBlocks(ownKeys, runs);
  }

  /** Finds and prefetches each key's block in its first run, and returns the blocks' tables. */
  private Table[] findBlocks(ProbeBatch batch, Run[] runs) {
    // New arrays are young, so storing a reference is cheap, and they retain no table.
    Table[] tables = new Table[pendingCount];
    BlockIndex[] indexes = new BlockIndex[pendingCount];
    startSearches(batch, runs, tables, indexes);
    finishSearches(indexes);
    prefetchBlocks(tables);
    return tables;
  }

  /** Selects each key's newest run whose filter it passes. A key without one is absent. */
  private void selectRuns(ProbeBatch batch, Run[] runs) {
    int minRunIndex = runs.length;
    for (int i = 0; i < pendingCount; i++) {
      filterBits[i] = BloomFilter.selectBits(hashes[i]);
      runIndexes[i] = runs.length;
      minRunIndex = Math.min(minRunIndex, firstRunIndexes[i]);
    }
    for (int runIndex = runs.length - 1; runIndex >= minRunIndex; runIndex--) {
      testFilters(batch, runs[runIndex], runIndex, runIndex == runs.length - 1);
    }
    int count = takePendingKeys();
    for (int i = 0; i < count; i++) {
      if (runIndexes[i] == runs.length) {
        batch.setAbsent(batchIndexes[i]);
      } else {
        keepPending(i, runIndexes[i]);
      }
    }
  }

  private void testFilters(ProbeBatch batch, Run run, int runIndex, boolean isLastRun) {
    if (isLastRun) {
      for (int i = 0; i < pendingCount; i++) {
        recordFilterResult(i, runIndex, 0);
      }
    } else if (run.getTables().size() == 1) {
      BloomFilter filter = run.getTables().getFirst().getIndex().filter();
      for (int i = 0; i < pendingCount; i++) {
        recordFilterResult(i, runIndex, filter.findMissingBits(hashes[i], filterBits[i]));
      }
    } else {
      for (int i = 0; i < pendingCount; i++) {
        BloomFilter filter = findTable(batch, run, i).getIndex().filter();
        recordFilterResult(i, runIndex, filter.findMissingBits(hashes[i], filterBits[i]));
      }
    }
  }

  /** Has no branch, since a misprediction would wait for the filter's cache miss. */
  private void recordFilterResult(int i, int runIndex, long missingBits) {
    int skipMask =
        (int) ((missingBits | -missingBits) >> (Long.SIZE - 1))
            | ((runIndex - firstRunIndexes[i]) >> (Integer.SIZE - 1));
    runIndexes[i] = (runIndexes[i] & skipMask) | (runIndex & ~skipMask);
  }

  private Table findTable(ProbeBatch batch, Run run, int i) {
    int index = batchIndexes[i];
    return run.findTable(
        batch.getKeyBuffer(), batch.getKeyOffset(index), batch.getKeyLength(index));
  }

  private void startSearches(ProbeBatch batch, Run[] runs, Table[] tables, BlockIndex[] indexes) {
    for (int i = 0; i < pendingCount; i++) {
      int index = batchIndexes[i];
      tables[i] = findTable(batch, runs[firstRunIndexes[i]], i);
      indexes[i] = tables[i].getIndex().blocks();
      indexes[i].startSearch(
          searches[i], batch.getKeyBuffer(), batch.getKeyOffset(index), batch.getKeyLength(index));
    }
  }

  private void finishSearches(BlockIndex[] indexes) {
    for (int maxSampleCount = Integer.MAX_VALUE; maxSampleCount > 1; ) {
      maxSampleCount = 1;
      for (int i = 0; i < indexes.length; i++) {
        maxSampleCount = Math.max(maxSampleCount, indexes[i].halveSamples(searches[i]));
      }
    }
    int loadedSum = 0;
    for (int i = 0; i < indexes.length; i++) {
      loadedSum += indexes[i].touchEntries(searches[i]);
    }
    Prefetch.keepLoads(loadedSum);
    for (int i = 0; i < indexes.length; i++) {
      indexes[i].finishSearch(searches[i]);
      startOffsets[i] = indexes[i].getStartOffset(searches[i].getBlock());
      endOffsets[i] = indexes[i].getEndOffset(searches[i].getBlock());
    }
  }

  private void prefetchBlocks(Table[] tables) {
    int loadedSum = 0;
    for (int i = 0; i < tables.length; i++) {
      loadedSum += tables[i].getKeyFile().peekByte(endOffsets[i] - 1);
    }
    for (int i = 0; i < tables.length; i++) {
      MappedFile file = tables[i].getKeyFile();
      int endOffset = Math.min(endOffsets[i], startOffsets[i] + MAX_PREFETCHED_BLOCK_BYTES);
      for (int offset = startOffsets[i]; offset < endOffset; offset += CACHE_LINE_BYTES) {
        loadedSum += file.peekByte(offset);
      }
    }
    Prefetch.keepLoads(loadedSum);
  }

  private void searchBlocks(ProbeBatch batch, Table[] tables) {
    int count = takePendingKeys();
    for (int i = 0; i < count; i++) {
      int index = batchIndexes[i];
      if (blockRow.probeBlock(
          tables[i].getKeyFile(),
          startOffsets[i],
          endOffsets[i],
          batch.getKeyBuffer(),
          batch.getKeyOffset(index),
          batch.getKeyLength(index))) {
        blockRow.copyMetadataTo(batch, index);
        cache.offerResult(batch, index, hashes[i]);
      } else {
        keepPending(i, firstRunIndexes[i] + 1);
      }
    }
  }

  private void openRows(Table[] tables, @Nullable EncodedRow[] rows) {
    int count = takePendingKeys();
    for (int i = 0; i < count; i++) {
      int index = batchIndexes[i];
      BlockCursor cursor = valueRows[index];
      if (cursor == null) {
        cursor = new BlockCursor(decoder);
        valueRows[index] = cursor;
      }
      cursor.openBlock(tables[i], searches[i].getBlock());
      if (cursor.moveToKey(
          ownKeys.getKeyBuffer(), ownKeys.getKeyOffset(index), ownKeys.getKeyLength(index))) {
        rows[index] = cursor;
      } else {
        keepPending(i, firstRunIndexes[i] + 1);
      }
    }
  }

  /** Returns the number of pending keys, which stay pending only through {@link #keepPending}. */
  private int takePendingKeys() {
    int count = pendingCount;
    pendingCount = 0;
    return count;
  }

  private void keepPending(int i, int firstRunIndex) {
    batchIndexes[pendingCount] = batchIndexes[i];
    hashes[pendingCount] = hashes[i];
    firstRunIndexes[pendingCount++] = firstRunIndex;
  }
}
