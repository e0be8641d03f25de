package org.wuhollow.peer.recovery;

/**
 * Predicts the time that each way to catch up takes to the present head. Either way, the blocks
 * that arrive meanwhile are replayed afterwards. The rates are those of peers with 2 cores.
 */
final class CatchUpEstimates {
  private static final double HASH_BYTES_PER_SECOND = 70e6;

  /** The download overlaps the hashing, and shares its time at the sources. */
  private static final double FETCH_BYTES_PER_SECOND = 50e6;

  private static final double INSTALL_BYTES_PER_SECOND = 100e6;

  /** The initial state file is not compressed, so its disk sets the rate. */
  private static final double LOAD_BYTES_PER_SECOND = 130e6;

  /** Agreeing on a height. */
  private static final double REQUEST_SECONDS = 5;

  /** Closing and opening the ledger. */
  private static final double REOPEN_SECONDS = 3;

  private static final double REPLAY_BYTES_PER_CORE_SECOND = 12e6;
  private static final double MAX_REPLAY_BYTES_PER_SECOND = 80e6;

  /** A grain transaction takes about four times the bytes of the rows that it writes. */
  private static final int BLOCK_BYTES_PER_CHANGED_BYTE = 4;

  private CatchUpEstimates() {}

  static long estimateChangedBytes(long blockBytes) {
    return blockBytes / BLOCK_BYTES_PER_CHANGED_BYTE;
  }

  static double estimateHashSeconds(long snapshotBytes) {
    return snapshotBytes / HASH_BYTES_PER_SECOND;
  }

  static double estimateInstallSeconds(long snapshotBytes) {
    return snapshotBytes / INSTALL_BYTES_PER_SECOND;
  }

  static double estimateLoadSeconds(long initialStateBytes) {
    return initialStateBytes / LOAD_BYTES_PER_SECOND;
  }

  /** Returns the time for which an installation stops a running peer's replay. */
  static double estimateInterruptionSeconds(long snapshotBytes) {
    return REOPEN_SECONDS + estimateInstallSeconds(snapshotBytes);
  }

  static double estimateSnapshotSeconds(long snapshotBytes) {
    return REQUEST_SECONDS
        + snapshotBytes / FETCH_BYTES_PER_SECOND
        + estimateInterruptionSeconds(snapshotBytes);
  }

  static double estimateReplaySeconds(long blockBytes, int processorCount) {
    return blockBytes
        / Math.min(REPLAY_BYTES_PER_CORE_SECOND * processorCount, MAX_REPLAY_BYTES_PER_SECOND);
  }
}
