package org.wuhollow.orderer.assembly;

import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.replication.BatchDescriptor;

/** Counts what a block holds against the limits. */
record BlockFill(long transactionCount, long sizeBytes) {
  static final BlockFill EMPTY = new BlockFill(0, 0);

  BlockFill add(BatchDescriptor batch) {
    return new BlockFill(
        transactionCount + batch.getTransactionCount(), sizeBytes + batch.getSizeBytes());
  }

  boolean exceeds(NetworkConfiguration configuration) {
    return transactionCount > configuration.getLimits().getMaxBlockTransactions()
        || sizeBytes > configuration.getMaxBlockBytes(transactionCount);
  }

  boolean isFull(Limits limits) {
    return transactionCount == limits.getMaxBlockTransactions();
  }
}
