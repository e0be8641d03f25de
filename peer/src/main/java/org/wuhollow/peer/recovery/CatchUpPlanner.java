package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.wuhollow.node.CatchUpMode;
import org.wuhollow.protocol.LedgerDescription;

/** Chooses between replay and a snapshot, by what the organization's other peers report. */
final class CatchUpPlanner {
  /** After a snapshot the peer replays, unless it is still behind after this long. */
  private static final Duration MIN_SNAPSHOT_INTERVAL = Duration.ofMinutes(10);

  /** A shorter measurement of the replay mostly measures the JIT compiler. */
  private static final double MIN_MEASURED_SECONDS = 15;

  private static final double MAX_UNMEASURED_SECONDS = 60;

  private final CatchUpMode mode;
  private final PeerSurvey survey;
  private final RecoveryProgress progress;
  private long nextSnapshotNanos = System.nanoTime();
  private long maxGapBlocks;
  private LongSupplier knownHeight = () -> 0;

  CatchUpPlanner(CatchUpMode mode, PeerSurvey survey, RecoveryProgress progress) {
    this.mode = mode;
    this.survey = survey;
    this.progress = progress;
  }

  boolean allowsSnapshot() {
    return mode != CatchUpMode.REPLAY;
  }

  void recordReady() {
    nextSnapshotNanos = System.nanoTime();
    maxGapBlocks = 0;
  }

  void recordInstallation() {
    nextSnapshotNanos = System.nanoTime() + MIN_SNAPSHOT_INTERVAL.toNanos();
    maxGapBlocks = 0;
  }

  /** While {@code isReplaying}, this also reports the replay's progress. */
  boolean prefersSnapshot(long committedHeight, boolean isReplaying) throws InterruptedException {
    LedgerDescription source =
        survey.describeLedgers(survey.listOwnPeers(), committedHeight).values().stream()
            .filter(LedgerDescription::getIsReady)
            .findFirst()
            .orElse(null);
    if (isReplaying) {
      long headHeight = source == null ? knownHeight.getAsLong() : source.getHeight();
      reportReplay(headHeight - committedHeight);
    }
    if (source == null
        || source.getLaterBlockBytes() == 0
        || !allowsSnapshot()
        || System.nanoTime() - nextSnapshotNanos < 0) {
      return false;
    }
    return mode == CatchUpMode.SNAPSHOT
        || CatchUpEstimates.estimateSnapshotSeconds(source.getStateBytes())
            < estimateReplaySeconds(source, isReplaying);
  }

  /** {@code supplier} returns the highest height that is proven final. */
  void setKnownHeightSupplier(LongSupplier supplier) {
    knownHeight = supplier;
  }

  private void reportReplay(long gapBlocks) {
    maxGapBlocks = Math.max(maxGapBlocks, gapBlocks);
    if (maxGapBlocks > 0) {
      progress.update(RecoveryProgress.Phase.REPLAYING, 1 - (double) gapBlocks / maxGapBlocks, 0);
    }
  }

  private double estimateReplaySeconds(LedgerDescription source, boolean isReplaying) {
    double predictedSeconds =
        CatchUpEstimates.estimateReplaySeconds(
            source.getLaterBlockBytes(), Runtime.getRuntime().availableProcessors());
    if (!isReplaying) {
      // The replay would start by loading the initial state, which has about the state's size.
      return predictedSeconds + CatchUpEstimates.estimateInstallSeconds(source.getStateBytes());
    }
    // A slow start must not replace a short replay by a snapshot, which pauses it.
    double unmeasuredSeconds =
        Math.clamp(2 * predictedSeconds, MIN_MEASURED_SECONDS, MAX_UNMEASURED_SECONDS);
    return maxGapBlocks == 0 || progress.getPhaseDuration().toSeconds() < unmeasuredSeconds
        ? predictedSeconds
        : progress.estimatePhaseSeconds().orElse(Double.POSITIVE_INFINITY);
  }
}
