package org.wuhollow.consensus.bft;

import org.wuhollow.consensus.bft.message.Message.FetchResponse;

/**
 * Sizes that all orderers of a network share. Tests shrink them to reach pruning and catch-up soon.
 *
 * @param windowSize the most entries that are proposed and not yet decided
 * @param fetchEntryCount the most entries in one fetch response
 * @param retainedDecisionCount decisions that are kept for lagging orderers after their blocks are
 *     durable
 * @param checkpointIntervalRecords write-ahead log records between two checkpoints
 */
public record BftSettings(
    int windowSize,
    int fetchEntryCount,
    int retainedDecisionCount,
    int checkpointIntervalRecords,
    long segmentBytes) {
  public static final BftSettings DEFAULT =
      new BftSettings(16, FetchResponse.MAX_ENTRY_COUNT, 1024, 1024, 8L << 20);

  /** Returns how far above its last decision a replica buffers proposals and votes. */
  int getBufferedSequenceCount() {
    return 4 * windowSize;
  }
}
