package org.wuhollow.audit;

import static org.wuhollow.audit.HistoryIndexHashes.NO_KEY;
import static org.wuhollow.audit.HistoryIndexHashes.getHeight;
import static org.wuhollow.audit.HistoryIndexHashes.hashName;
import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.RocksDBException;

/** The sum of {@link HistoryIndexHashes} for a store's terms and sums between two heights. */
final class StoredIndexSum {
  private final long firstHeight;
  private final long lastHeight;
  private final LongAdder sum = new LongAdder();
  private final LongAdder checkpointDifference = new LongAdder();

  StoredIndexSum(long firstHeight, long lastHeight) {
    this.firstHeight = firstHeight;
    this.lastHeight = lastHeight;
  }

  /** Takes the arguments of {@link HistoryStore.EntryVisitor} for all but rows. Thread-safe. */
  void addEntry(
      byte space, List<byte[]> parts, byte[] payload, long startVersion, long endVersion) {
    if (space == HistoryStore.TERM) {
      addTerm(parts.getFirst(), parts.getLast(), startVersion, endVersion);
    } else {
      require(payload.length > 0, "a sum is empty");
      addAmount(
          space, parts.getFirst(), new BigInteger(payload).longValue(), startVersion, endVersion);
    }
  }

  /**
   * Adds the logs of the sums, after all entries. Requires that each checkpoint changes the entries
   * by the log since the previous one.
   */
  long finishSum(HistoryStore store) throws RocksDBException {
    addLog(store, HistoryStore.INVARIANT);
    addLog(store, HistoryStore.TOTAL);
    require(checkpointDifference.sum() == 0, "a checkpoint of its sums differs from their log");
    return sum.sum();
  }

  private void addTerm(byte[] term, byte[] key, long startVersion, long endVersion) {
    long firstVersion = (firstHeight + 1) * VERSIONS_PER_BLOCK;
    long lastVersion = (lastHeight + 1) * VERSIONS_PER_BLOCK;
    if (startVersion <= lastVersion && endVersion > firstVersion) {
      long version = startVersion <= firstVersion ? 0 : startVersion;
      sum.add(hashName(HistoryStore.TERM, term, key, version));
      if (endVersion <= lastVersion) {
        sum.add(-hashName(HistoryStore.TERM, term, key, endVersion));
      }
    }
  }

  private void addAmount(byte space, byte[] name, long amount, long startVersion, long endVersion) {
    // A checkpoint has the last version of its block, and the import another.
    if (startVersion % VERSIONS_PER_BLOCK == 0) {
      checkpointDifference.add(amount * hashName(space, name, NO_KEY, getHeight(startVersion)));
    } else {
      sum.add(amount * hashName(space, name, NO_KEY, 0));
    }
    if (endVersion != Long.MAX_VALUE) {
      checkpointDifference.add(-amount * hashName(space, name, NO_KEY, getHeight(endVersion)));
    }
  }

  private void addLog(HistoryStore store, byte space) throws RocksDBException {
    store.visitSumLog(
        space,
        (name, amount, height, checkpointHeight) -> {
          if (height > firstHeight ? height <= lastHeight : space == HistoryStore.INVARIANT) {
            sum.add(amount * hashName(space, name, NO_KEY, height > firstHeight ? height : 0));
          }
          if (checkpointHeight >= 0) {
            checkpointDifference.add(-amount * hashName(space, name, NO_KEY, checkpointHeight));
          }
        });
  }
}
