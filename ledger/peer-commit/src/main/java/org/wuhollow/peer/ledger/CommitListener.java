package org.wuhollow.peer.ledger;

/** Observes published blocks. */
@FunctionalInterface
public interface CommitListener {
  /**
   * Called on the commit thread for each block in order, once it is durable and visible, so it must
   * not block. Blocks are published in groups: the ledger's height can exceed the block's.
   */
  void onBlockCommitted(CommittedBlock block);
}
