package org.wuhollow.peer.run;

import java.io.IOException;
import java.util.Optional;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedLogException;

/** Fills a gap from the peer's block log. */
public final class StoredBlockSource<E extends RunEntry<E>> implements GapSource<E> {
  private static final int MAX_RUN_ENTRIES = 1 << 16;

  /** Bounds the time until a faster source is asked again. */
  private static final int MAX_RUN_TRANSACTIONS = 1 << 20;

  /** Adds the entries of one committed block to a table. */
  @FunctionalInterface
  public interface BlockIndexer<E extends RunEntry<E>> {
    void addEntries(long height, StoredBlock block, EntryTable<E> table);
  }

  private final Ledger ledger;
  private final BlockIndexer<E> indexer;

  StoredBlockSource(Ledger ledger, BlockIndexer<E> indexer) {
    this.ledger = ledger;
    this.indexer = indexer;
  }

  /** Returns a published block that is online. A damaged one is reported for its repair. */
  public static Optional<StoredBlock> findBlock(Ledger ledger, long height) {
    try {
      return height < ledger.getFirstHeight() || height > ledger.getHeight()
          ? Optional.empty()
          : Optional.of(ledger.readBlock(height));
    } catch (DamagedLogException repairedInBackground) {
      return Optional.empty();
    }
  }

  @Override
  public boolean fillGap(HeightSpan gap, RunDirectory<E> runs)
      throws IOException, InterruptedException {
    EntryTable<E> table = runs.createTable();
    long height = gap.first();
    for (long transactionCount = 0;
        height <= gap.last()
            && table.getSize() < MAX_RUN_ENTRIES
            && transactionCount < MAX_RUN_TRANSACTIONS
            && !Thread.currentThread().isInterrupted();
        height++) {
      Optional<StoredBlock> block = findBlock(ledger, height);
      if (block.isEmpty()) {
        break;
      }
      indexer.addEntries(height, block.get(), table);
      transactionCount += block.get().getFlags().size();
    }
    if (height > gap.first()) {
      runs.addTable(new HeightSpan(gap.first(), height - 1), table);
    }
    return height > gap.first();
  }
}
