package org.wuhollow.peer.recovery;

/** Predicts the time of each way to catch up. The rates are those of peers with 2 cores. */
final class CatchUpEstimates {
  private static final double HASH_BYTES_PER_SECOND = 70e6;
  private static final double FETCH_BYTES_PER_SECOND = 80e6;
  private static final double INSTALL_BYTES_PER_SECOND = 120e6;

  /** Agreeing on a height, and reopening the ledger. */
  private static final double SNAPSHOT_FIXED_SECONDS = 8;

  /** The blocks that arrive during a snapshot are replayed after it. */
  private static final double FOLLOWING_REPLAY_FACTOR = 1.3;

  /** Net of the blocks that arrive meanwhile. */
  private static final double REPLAY_BYTES_PER_CORE_SECOND = 6e6;

  private static final double MAX_REPLAY_BYTES_PER_SECOND = 60e6;

  private CatchUpEstimates() {}

  static double estimateHashSeconds(long stateBytes) {
    return stateBytes / HASH_BYTES_PER_SECOND;
  }

  static double estimateInstallSeconds(long stateBytes) {
    return stateBytes / INSTALL_BYTES_PER_SECOND;
  }

  static double estimateSnapshotSeconds(long stateBytes) {
    double transferSeconds =
        Math.max(estimateHashSeconds(stateBytes), stateBytes / FETCH_BYTES_PER_SECOND);
    return FOLLOWING_REPLAY_FACTOR
        * (SNAPSHOT_FIXED_SECONDS + transferSeconds + estimateInstallSeconds(stateBytes));
  }

  static double estimateReplaySeconds(long blockBytes, int processorCount) {
    return blockBytes
        / Math.min(REPLAY_BYTES_PER_CORE_SECOND * processorCount, MAX_REPLAY_BYTES_PER_SECOND);
  }
}
