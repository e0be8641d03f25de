package org.wuhollow.peer.history;

import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;

/**
 * Knows the latest blocks in which no proposal names the identity contract, and which therefore
 * change none of its keys. Its history need not decode them. One thread records; any reads.
 */
final class IdentityMonitor {
  /** {@code endHeight} is exclusive. */
  private record HeightRange(long startHeight, long endHeight) {}

  private volatile HeightRange unchangedHeights = new HeightRange(0, 0);

  void recordBlock(CommittedBlock block) {
    for (CommittedTransaction transaction : block.transactions()) {
      if (transaction.proposalView().contractId() == StateKeys.IDENTITY_CONTRACT_ID) {
        return;
      }
    }
    HeightRange range = unchangedHeights;
    unchangedHeights =
        new HeightRange(
            range.endHeight() == block.height() ? range.startHeight() : block.height(),
            block.height() + 1);
  }

  boolean mayChangeContract(int contractId, long height) {
    HeightRange range = unchangedHeights;
    return contractId != StateKeys.IDENTITY_CONTRACT_ID
        || height < range.startHeight()
        || height >= range.endHeight();
  }
}
