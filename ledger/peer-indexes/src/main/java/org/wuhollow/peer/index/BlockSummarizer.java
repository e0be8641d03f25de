package org.wuhollow.peer.index;

import java.io.UncheckedIOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;

/**
 * Extends the peer's {@link BlockSummary} in both directions, and stores it. It cannot wait for a
 * report, since blocks may go offline before the first.
 */
public final class BlockSummarizer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockSummarizer.class);

  private final AtomicFile file;
  private final LedgerView ledger;
  private BlockSummary storedSummary = BlockSummary.EMPTY;
  private volatile BlockSummary summary;

  public BlockSummarizer(AtomicFile file, LedgerView ledger) {
    this.file = file;
    this.ledger = ledger;
    try {
      storedSummary = file.read(BlockSummary::decode).orElse(BlockSummary.EMPTY);
    } catch (DamagedFileException | UncheckedIOException e) {
      LOG.warn("Summarizing the blocks again: {}", e.getMessage());
    }
    summary = storedSummary;
  }

  /** Thread-safe. */
  public BlockSummary getSummary() {
    return summary;
  }

  @Override
  public void close() {
    storeSummary();
  }

  /** Adds a later block, or else an earlier one. Returns false if neither is readable. */
  public boolean extendSummary() {
    long height = ledger.getHeight();
    if (summary.endHeight() == 0) {
      summary = BlockSummary.createEmptyAt(height);
    }
    return (summary.endHeight() < height && addBlock(summary.endHeight() + 1))
        || (summary.startHeight() > 1 && addBlock(summary.startHeight()));
  }

  private boolean addBlock(long height) {
    Optional<StoredBlock> previous = ledger.findBlock(height - 1);
    Optional<StoredBlock> block = previous.flatMap(_ -> ledger.findBlock(height));
    block.ifPresent(stored -> summary = summary.withBlock(height, stored, previous.orElseThrow()));
    return block.isPresent();
  }

  public void storeSummary() {
    BlockSummary latest = summary;
    try {
      if (!latest.equals(storedSummary)) {
        file.write(latest.encode());
        storedSummary = latest;
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot store the summary of the blocks: {}", e.getMessage());
    }
  }
}
