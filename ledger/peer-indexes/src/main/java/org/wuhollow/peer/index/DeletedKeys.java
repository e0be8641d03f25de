package org.wuhollow.peer.index;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Finds the deletions of one contract's keys in the blocks, since the state keeps no trace of them.
 * It reads each block once, unless the summary shows that it has none. Thread-safe.
 */
public final class DeletedKeys {
  private static final long MAX_REQUEST_NANOS = Duration.ofMillis(500).toNanos();

  /** Each range excludes its lower bound. */
  private final RangeSet<Long> readHeights = TreeRangeSet.create();

  private final Supplier<BlockSummary> summary;
  private final Path directory;
  private DeletionIndex deletions;

  public DeletedKeys(Supplier<BlockSummary> summary, Path directory) {
    this.summary = summary;
    this.directory = directory;
    deletions = new DeletionIndex(directory);
  }

  /**
   * Returns, in order, the first {@code keyLimit} state keys from {@code startKey} up to but
   * excluding {@code endKey} that a block above {@code height} and up to {@code currentHeight}
   * deleted. Each has the version that its first such deletion read, or {@link KeyEntry#NOT_READ}.
   *
   * @throws IndexNotReadyException if the search must continue in the next request
   */
  public synchronized Map<ByteString, Long> findDeletions(
      BlockSource blocks,
      ContractDefinition contract,
      long height,
      long currentHeight,
      ByteString startKey,
      ByteString endKey,
      int keyLimit) {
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
    try {
      return Maps.transformValues(
          deletions.findFirstDeletions(height, currentHeight, startKey, endKey, keyLimit),
          DeletionIndex.Deletion::readVersion);
    } catch (MalformedRunException e) {
      readHeights.clear();
      deletions = new DeletionIndex(directory);
      throw new IndexNotReadyException("searching for deleted keys again: " + e.getMessage());
    }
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
        deletions.addDeletion(
            entry.stateKey(),
            new DeletionIndex.Deletion(
                Versions.of(height, change.transactionIndex()), entry.readVersion()));
      }
    }
    readHeights.add(Range.openClosed(height - 1, height));
  }
}
