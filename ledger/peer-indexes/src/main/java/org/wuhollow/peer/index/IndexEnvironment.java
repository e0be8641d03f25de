package org.wuhollow.peer.index;

import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.wuhollow.peer.ledger.LedgerView;

/**
 * What the indexes of one peer share.
 *
 * @param runPostingCount a buffer is written as a run once it holds this many postings
 * @param builder runs the long builds, one at a time
 * @param isClosed ends a build; an interrupt would close the block log's file channel
 */
public record IndexEnvironment(
    LedgerView ledger,
    BlockSource blocks,
    Path directory,
    int runPostingCount,
    Supplier<BlockSummary> summary,
    Executor builder,
    BooleanSupplier isClosed) {
  void checkOpen() {
    if (isClosed.getAsBoolean()) {
      throw new CancellationException("the peer is stopping");
    }
  }
}
