package org.wuhollow.peer.report;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.HistoryUnavailableException;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.index.KeyChange;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Finds the deletions of one contract's keys in the blocks, since the state keeps no trace of them.
 * It reads each block once, unless the summary shows that it has none. Thread-safe.
 */
final class DeletedKeys {
  private static final long MAX_REQUEST_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 250;

  /** Each range excludes its lower bound. */
  private final RangeSet<Long> readHeights = TreeRangeSet.create();

  /** For each key and height, the version that the block's first deletion of the key read. */
  private final NavigableMap<ByteString, NavigableMap<Long, Long>> deletionsByKey =
      new TreeMap<>(StateKeys::compare);

  private final Supplier<BlockSummary> summary;
  private long deletionBytes;

  DeletedKeys(Supplier<BlockSummary> summary) {
    this.summary = summary;
  }

  /**
   * Returns, in order, the state keys from {@code startKey} up to but excluding {@code endKey} that
   * a block above {@code height} and up to {@code currentHeight} deleted. Each has the version that
   * its first such deletion read, or {@link KeyEntry#NOT_READ}.
   *
   * @throws IndexNotReadyException if the search must continue in the next request
   */
  synchronized Map<ByteString, Long> findDeletions(
      BlockSource blocks,
      ContractDefinition contract,
      long height,
      long currentHeight,
      ByteString startKey,
      ByteString endKey) {
    long startNanos = System.nanoTime();
    readHeights.add(summary.get().getHeightsWithoutDeletion(contract.getId()));
    for (long next = findUnreadHeight(height + 1);
        next <= currentHeight;
        next = findUnreadHeight(next)) {
      if (System.nanoTime() - startNanos > MAX_REQUEST_NANOS) {
        throw new IndexNotReadyException("searching for deleted keys: at height " + next);
      }
      addBlock(blocks, contract, next);
    }
    Map<ByteString, Long> versionsByKey = new LinkedHashMap<>();
    deletionsByKey
        .subMap(startKey, endKey)
        .forEach(
            (key, deletions) -> {
              Map.Entry<Long, Long> first = deletions.higherEntry(height);
              if (first != null && first.getKey() <= currentHeight) {
                versionsByKey.put(key, first.getValue());
              }
            });
    return versionsByKey;
  }

  private long findUnreadHeight(long minHeight) {
    Range<Long> range = readHeights.rangeContaining(minHeight);
    return range == null ? minHeight : range.upperEndpoint() + 1;
  }

  private void addBlock(BlockSource blocks, ContractDefinition contract, long height) {
    for (KeyChange change :
        KeyChange.listChanges(blocks.readBlock(height), contract, new byte[0])) {
      KeyEntry entry = change.entry();
      if (entry.change() instanceof Change.Delete) {
        deletionsByKey
            .computeIfAbsent(entry.stateKey(), _ -> new TreeMap<>())
            .putIfAbsent(height, entry.readVersion());
        deletionBytes += ENTRY_OVERHEAD_BYTES + entry.stateKey().size();
      }
    }
    readHeights.add(Range.openClosed(height - 1, height));
    if (deletionBytes + (long) ENTRY_OVERHEAD_BYTES * readHeights.asRanges().size() > MAX_BYTES) {
      readHeights.clear();
      deletionsByKey.clear();
      deletionBytes = 0;
      throw new HistoryUnavailableException(
          "the keys that were deleted up to block " + height + " exceed " + MAX_BYTES + " bytes");
    }
  }
}
