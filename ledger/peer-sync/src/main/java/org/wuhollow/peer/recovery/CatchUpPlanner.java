package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.wuhollow.node.CatchUpMode;
import org.wuhollow.protocol.LedgerDescription;

/**
 * Chooses between replay and a snapshot. Each {@code source} is what another ready peer of the same
 * organization reports for this peer's committed height.
 */
final class CatchUpPlanner {
  /** After a snapshot the peer replays, unless it is still behind after this long. */
  private static final Duration MIN_SNAPSHOT_INTERVAL = Duration.ofMinutes(10);

  /**
   * A snapshot takes CPU time from peers of a third of the members, and leaves this peer a
   * backfill. It must save this much, so the peers of a site that returns after a minute replay.
   */
  private static final int MIN_SAVED_SECONDS = 30;

  /** The replay yields the link and the disk only to a snapshot that is this many times faster. */
  private static final int PAUSE_FACTOR = 2;

  /** A byte of a snapshot costs less CPU time than one of a block, but as much disk time. */
  private static final int MAX_BYTES_PER_SKIPPED_BYTE = 2;

  /** Even a forced snapshot is not requested for a gap of this size within one segment. */
  private static final int MAX_REPLAYED_GAP_BLOCKS = 128;

  /**
   * A snapshot that is worth requesting.
   *
   * @param firstHeight the first block whose changes it holds, or 0 for the whole state
   * @param sizeBytes an estimate, with the window's blocks
   */
  record SnapshotPlan(long firstHeight, long sizeBytes, boolean shouldPauseReplay) {}

  private final CatchUpMode mode;
  private final LongSupplier nanoClock;
  private final int processorCount;
  private final ReplayRate replayRate = new ReplayRate();
  private long nextSnapshotNanos;
  private boolean allowsIncrementalSnapshot = true;

  CatchUpPlanner(CatchUpMode mode, LongSupplier nanoClock, int processorCount) {
    this.mode = mode;
    this.nanoClock = nanoClock;
    this.processorCount = processorCount;
    nextSnapshotNanos = nanoClock.getAsLong();
  }

  boolean allowsSnapshot() {
    return mode != CatchUpMode.REPLAY;
  }

  void recordHeight(long committedHeight) {
    replayRate.recordHeight(nanoClock.getAsLong(), committedHeight);
  }

  void recordReady() {
    nextSnapshotNanos = nanoClock.getAsLong();
    allowsIncrementalSnapshot = true;
    replayRate.clear();
  }

  /** The rate during a pause says nothing about the replay. */
  void recordEndOfPause() {
    replayRate.clear();
  }

  void recordInstallation() {
    nextSnapshotNanos = nanoClock.getAsLong() + MIN_SNAPSHOT_INTERVAL.toNanos();
    replayRate.clear();
  }

  /** The cause may be this peer's own state, on which only an incremental snapshot depends. */
  void recordFailedInstallation() {
    allowsIncrementalSnapshot = false;
  }

  /** Returns the snapshot with which a replaying peer would reach the head sooner, if any. */
  Optional<SnapshotPlan> planSnapshot(LedgerDescription source, long committedHeight) {
    SnapshotPlan plan = describeSnapshot(source, committedHeight);
    if (isReplayBlocked(source, committedHeight) && isSnapshotAllowed()) {
      return Optional.of(plan);
    }
    if (!isSnapshotPossible(source, committedHeight + MAX_REPLAYED_GAP_BLOCKS)) {
      return Optional.empty();
    }
    // A snapshot includes the window's blocks, and a slow disk or link would slow it too.
    boolean isFaster =
        plan.sizeBytes()
                < MAX_BYTES_PER_SKIPPED_BYTE
                    * (source.getLaterBlockBytes() - source.getWindowBlockBytes())
            && CatchUpEstimates.estimateSnapshotSeconds(plan.sizeBytes()) + MIN_SAVED_SECONDS
                < estimateReplaySeconds(source, committedHeight);
    return mode == CatchUpMode.SNAPSHOT || isFaster ? Optional.of(plan) : Optional.empty();
  }

  /**
   * Returns whether a peer without a state should fetch a whole one, instead of loading the initial
   * state and catching up from there.
   *
   * @param initialStateSeconds the time to fetch, if necessary, and to load the initial state
   */
  boolean prefersWholeState(LedgerDescription source, double initialStateSeconds) {
    double catchUpSeconds =
        Math.min(
            predictReplaySeconds(source),
            CatchUpEstimates.estimateSnapshotSeconds(describeSnapshot(source, 0).sizeBytes()));
    double wholeStateSeconds =
        CatchUpEstimates.estimateSnapshotSeconds(
            source.getStateBytes() + source.getWindowBlockBytes());
    return isSnapshotPossible(source, 0)
        && (mode == CatchUpMode.SNAPSHOT
            || wholeStateSeconds <= initialStateSeconds + catchUpSeconds);
  }

  /** Returns whether installing a downloaded snapshot is faster than replaying the blocks to it. */
  boolean isAheadOfReplay(SnapshotPlan plan, long remainingBlocks) {
    return mode == CatchUpMode.SNAPSHOT
        || remainingBlocks
            > replayRate.getBlocksPerSecond()
                * CatchUpEstimates.estimateInterruptionSeconds(plan.sizeBytes());
  }

  /** A source estimates its bytes in whole segments, so it reports 0 for a short ledger. */
  private boolean isSnapshotPossible(LedgerDescription source, long maxReplayHeight) {
    return (source.getLaterBlockBytes() > 0
            || (mode == CatchUpMode.SNAPSHOT && source.getHeight() > maxReplayHeight))
        && isSnapshotAllowed();
  }

  private boolean isSnapshotAllowed() {
    return allowsSnapshot() && nanoClock.getAsLong() - nextSnapshotNanos >= 0;
  }

  /** The source has taken the next block offline, and no other node has supplied it either. */
  private boolean isReplayBlocked(LedgerDescription source, long committedHeight) {
    return source.getFirstHeight() > committedHeight + 1
        && replayRate.isSettled()
        && replayRate.getBlocksPerSecond() == 0;
  }

  private SnapshotPlan describeSnapshot(LedgerDescription source, long committedHeight) {
    long changedBytes = CatchUpEstimates.estimateChangedBytes(source.getLaterBlockBytes());
    boolean isIncremental =
        allowsIncrementalSnapshot
            && SnapshotHeights.canServeChanges(source, committedHeight + 1)
            && (committedHeight > 0 || changedBytes < source.getStateBytes());
    long rowBytes =
        isIncremental ? Math.min(changedBytes, source.getStateBytes()) : source.getStateBytes();
    long sizeBytes = rowBytes + source.getWindowBlockBytes();
    return new SnapshotPlan(
        isIncremental ? committedHeight + 1 : 0,
        sizeBytes,
        PAUSE_FACTOR * CatchUpEstimates.estimateSnapshotSeconds(sizeBytes)
            < predictReplaySeconds(source));
  }

  private double predictReplaySeconds(LedgerDescription source) {
    return CatchUpEstimates.estimateReplaySeconds(source.getLaterBlockBytes(), processorCount);
  }

  private double estimateReplaySeconds(LedgerDescription source, long committedHeight) {
    double measuredSeconds =
        Math.max(1, source.getHeight() - committedHeight) / replayRate.getBlocksPerSecond();
    return replayRate.isSettled()
        ? measuredSeconds
        : Math.min(measuredSeconds, predictReplaySeconds(source));
  }
}
