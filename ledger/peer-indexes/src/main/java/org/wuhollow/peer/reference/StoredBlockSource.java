package org.wuhollow.peer.reference;

import java.io.IOException;
import java.util.Optional;
import java.util.function.LongFunction;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.StoredBlock;

/** Fills a gap from the peer's block log. */
final class StoredBlockSource implements GapSource {
  private static final int MAX_RUN_HOLDERS = 1 << 16;

  private final LongFunction<Optional<StoredBlock>> blocks;
  private final RunHeader.Owner owner;

  StoredBlockSource(LongFunction<Optional<StoredBlock>> blocks, RunHeader.Owner owner) {
    this.blocks = blocks;
    this.owner = owner;
  }

  @Override
  public boolean fillGap(HeightSpan gap, RunDirectory runs)
      throws IOException, InterruptedException {
    var table = new HolderTable();
    long height = gap.first();
    for (;
        height <= gap.last()
            && table.getSize() < MAX_RUN_HOLDERS
            && !Thread.currentThread().isInterrupted();
        height++) {
      Optional<StoredBlock> block = blocks.apply(height);
      if (block.isEmpty()) {
        break;
      }
      addHolders(height, block.get(), table);
    }
    if (height > gap.first()) {
      runs.addTable(new HeightSpan(gap.first(), height - 1), table);
    }
    return height > gap.first();
  }

  private void addHolders(long height, StoredBlock block, HolderTable table) {
    for (StoredTransaction transaction : StoredTransaction.decodeAll(block)) {
      BundleEntry.Transaction entry = transaction.entry();
      if (entry == null || !ValidityFlags.isFinal(transaction.flag())) {
        continue;
      }
      ProposalView proposal = ProposalView.parse(entry.proposal());
      if (proposal.organizationId() == owner.organizationId()
          && proposal.takesReference(transaction.flag())) {
        table.addHolder(
            Holder.fromTransaction(
                proposal,
                entry.computeId(owner.networkId()),
                transaction.flag(),
                Versions.of(height, transaction.index())));
      }
    }
  }
}
