package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.peer.commit.ChainMismatchException;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.storage.DamagedFileException;

/** Chooses and runs the recovery steps of one open ledger. */
final class MaintenanceLoop {
  static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  /** A peer that gets none of the known blocks for this long asks for missed updates. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** Returns false if it had nothing to do. */
  @FunctionalInterface
  interface Step {
    boolean runStep() throws IOException, InterruptedException;
  }

  private final RecoveryContext context;
  private final RecoveryClock clock;
  private final RecoveryProgress progress;
  private final Ledger ledger;
  private final SnapshotCatchUp snapshots;
  private final Step initialStateStep;
  private final HistoryKeeper keeper;
  private final BlockScrubber scrubber;
  private long stalledHeight = -1;
  private long stallStartNanos;
  private boolean isSnapshotStaged;

  MaintenanceLoop(
      RecoveryContext context, Ledger ledger, SnapshotCatchUp snapshots, Step initialStateStep) {
    this.context = context;
    this.ledger = ledger;
    this.snapshots = snapshots;
    this.initialStateStep = initialStateStep;
    clock = context.clock();
    progress = context.progress();
    keeper = new HistoryKeeper(context, ledger);
    scrubber = new BlockScrubber(context, ledger.getBlockLog());
  }

  /** Only a closed ledger can take a snapshot, or the later blocks of a returned archive. */
  boolean needsReopening() {
    return isSnapshotStaged || ledger.getBlockLog().getSegmentStore().hasBlocksAboveLog();
  }

  /**
   * Runs each due step once, and sleeps if none had work.
   *
   * @param knownHeight the highest block that is known to be final
   * @param neededHeight the lowest block that an index lacks
   */
  void runIteration(long knownHeight, long neededHeight) throws InterruptedException {
    if (ledger.findHalt().isPresent()) {
      progress.setPhase(RecoveryProgress.Phase.NONE);
      clock.sleep(STEP_INTERVAL);
      return;
    }
    boolean isReady = ledger.isReady();
    List<Step> steps = new ArrayList<>(keeper.listSteps());
    Step idleStep = () -> false;
    if (isReady) {
      steps.add(snapshots::finishCatchUp);
      steps.add(keeper::deleteObsoleteFiles);
      if (snapshots.isBackfillDue()) {
        steps.add(keeper::archiveOrBackfillSegment);
        steps.add(() -> keeper.backfillNeededSegment(neededHeight));
        idleStep = initialStateStep;
      } else {
        steps.add(keeper::archiveSegment);
      }
    } else {
      learnConfigurationIfStalled(knownHeight);
      steps.add(keeper::archiveSegment);
      steps.add(
          () -> {
            isSnapshotStaged = snapshots.tryToStageSnapshot(ledger, knownHeight);
            return isSnapshotStaged;
          });
    }
    if (runSteps(steps, idleStep)) {
      return;
    }
    if (isReady) {
      scrubBlocks();
    }
    clock.sleep(progress.isBlocked() ? RecoveryContext.RETRY_DELAY : STEP_INTERVAL);
  }

  /**
   * Runs every step, so that one which keeps failing delays no other, and then {@code idleStep} if
   * none worked. Returns whether any worked.
   */
  private boolean runSteps(List<Step> steps, Step idleStep) throws InterruptedException {
    boolean hasWorked = false;
    Exception firstFailure = null;
    for (int index = 0; index < steps.size() + (hasWorked ? 0 : 1); index++) {
      Step step = index < steps.size() ? steps.get(index) : idleStep;
      try {
        hasWorked |= step.runStep();
      } catch (ChainMismatchException e) {
        ledger.haltPeer(new Halt(String.valueOf(e.getMessage())));
        return false;
      } catch (IOException | UncheckedIOException | DamagedFileException e) {
        // The ledger works without this step, also on a full disk or without its archive.
        firstFailure = firstFailure == null ? e : firstFailure;
      }
    }
    if (firstFailure == null) {
      progress.clearFailure();
    } else {
      progress.recordFailure(firstFailure);
    }
    return hasWorked;
  }

  private void scrubBlocks() {
    try {
      scrubber.scrubBlocks();
    } catch (IOException e) {
      progress.recordFailure(e);
    }
    if (!progress.isBlocked()) {
      progress.setPhase(RecoveryProgress.Phase.NONE);
      context.sources().closeConnections();
    }
  }

  /**
   * No node gives a removed peer the block that removes it, but other peers serve the update. A
   * peer with blocks in its pipeline lacks CPU or disk time instead, which the search would take.
   */
  private void learnConfigurationIfStalled(long knownHeight) throws InterruptedException {
    long height = ledger.getHeight();
    if (height != stalledHeight || height >= knownHeight || ledger.getBacklogAgeNanos() > 0) {
      stalledHeight = height;
      stallStartNanos = clock.getNanos();
    } else if (clock.hasReached(stallStartNanos + STALL_TIMEOUT.toNanos())) {
      context.sources().learnConfiguration(ledger);
      stallStartNanos = clock.getNanos();
    }
  }
}
