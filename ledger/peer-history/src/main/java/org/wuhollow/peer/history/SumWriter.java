package org.wuhollow.peer.history;

/** Appends to one {@link SumLog}, across batches. Discard it after a batch that failed. */
final class SumWriter {
  private final SumLog log;
  private SumChanges changes = new SumChanges();
  private long height;

  /** Starts with a checkpoint at {@code storeHeight}, so that no earlier name has a number. */
  SumWriter(SumLog log, StoreBatch batch, long storeHeight) {
    this.log = log;
    height = storeHeight;
    log.writeCheckpoint(batch, log.readChanges(batch.getSnapshot(), storeHeight), storeHeight);
  }

  /** Returns the receiver of the amounts of {@code blockHeight}, which must not descend. */
  SumChanges selectBlock(StoreBatch batch, long blockHeight) {
    if (blockHeight != height) {
      endBlock(batch);
      height = blockHeight;
    }
    return changes;
  }

  /** Call it at the end of each batch. */
  void endBlock(StoreBatch batch) {
    log.appendBlock(batch, height, changes.encodeBlock());
    if (changes.isCheckpointDue()) {
      log.writeCheckpoint(batch, changes, height);
      changes = new SumChanges();
    }
  }
}
