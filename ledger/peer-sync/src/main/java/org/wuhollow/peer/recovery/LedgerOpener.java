package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.ChainMismatchException;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.peer.commit.IncompleteLogException;
import org.wuhollow.peer.commit.InitialStateException;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.ReplayListener;
import org.wuhollow.peer.commit.SegmentStore;
import org.wuhollow.storage.DamagedLogException;

/** Opens a ledger once. What it lacks for that comes from a snapshot or from other peers. */
final class LedgerOpener {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerOpener.class);

  /** The longest wait for the flags of a damaged block before the peer validates it again. */
  private static final Duration MAX_REPAIR_WAIT = Duration.ofMinutes(2);

  private static final int MAX_SNAPSHOT_ATTEMPTS = 3;

  private final RecoveryContext context;
  private final LedgerEnvironment environment;
  private final RecoverySources sources;
  private final RecoveryProgress progress;
  private final SnapshotCatchUp snapshots;
  private final Runnable onStateBuild;
  private final ReplayListener replayListener;

  /** When the start began to wait for other peers. */
  private long waitStartNanos;

  /** {@code onStateBuild} runs before each attempt to build a state or to install a snapshot. */
  LedgerOpener(
      RecoveryContext context,
      SnapshotCatchUp snapshots,
      Runnable onStateBuild,
      ReplayListener replayListener) {
    this.replayListener = replayListener;
    this.context = context;
    environment = context.environment();
    sources = context.sources();
    progress = context.progress();
    this.snapshots = snapshots;
    this.onStateBuild = onStateBuild;
    waitStartNanos = context.clock().getNanos();
  }

  /** Waits without limit for a remedy that other peers may yet supply. */
  Ledger openLedger() throws IOException, InterruptedException {
    while (true) {
      try {
        return openOrBuildLedger();
      } catch (IOException failure) {
        try {
          repairCause(failure);
          waitStartNanos = context.clock().getNanos();
          progress.clearFailure();
        } catch (ChainMismatchException e) {
          e.haltClosedLedger(environment);
          throw e;
        } catch (SourcesUnavailableException e) {
          if (sources.getNetworkPeerCount() < 2) {
            throw failure;
          }
          waitAfterFailure(
              e.equals(failure)
                  ? e
                  : new IOException(e.getMessage() + ", to repair this: " + failure.getMessage()));
        }
      }
    }
  }

  private Ledger openOrBuildLedger() throws IOException, InterruptedException {
    for (int attempt = 0; ; attempt++) {
      snapshots.installStagedSnapshot(onStateBuild, null);
      progress.setPhase(RecoveryProgress.Phase.OPENING_LEDGER);
      Optional<Ledger> ledger = Ledger.openExisting(environment, replayListener);
      if (ledger.isPresent()) {
        return ledger.get();
      }
      Halt halt = Halt.readFile(environment).orElse(null);
      if (halt != null) {
        throw new IOException(halt.formatMessage(environment));
      }
      boolean canReplay;
      boolean isLogEmpty;
      try (BlockLog log = new BlockLog(environment)) {
        canReplay = log.getFirstHeight() == 1;
        isLogEmpty = log.getLastHeight() == 0;
      }
      if (sources.getOrganizationPeerCount() == 0) {
        sources.learnConfiguration(null);
      }
      onStateBuild.run();
      if (attempt == MAX_SNAPSHOT_ATTEMPTS
          || (canReplay
              ? !snapshots.prefersWholeState()
              : sources.getOrganizationPeerCount() == 1)) {
        progress.setPhase(RecoveryProgress.Phase.OPENING_LEDGER);
        if (isLogEmpty) {
          requireCopyOfAbsentLog();
        }
        return Ledger.rebuild(environment);
      }
      try {
        sources.learnConfiguration(null);
        snapshots.fetchWholeState();
      } catch (SourcesUnavailableException e) {
        waitAfterFailure(e);
      }
    }
  }

  /**
   * An intact state without any block means an absent disk, and is kept until it can be rebuilt.
   */
  private void requireCopyOfAbsentLog() throws IOException, InterruptedException {
    long stateHeight = Ledger.readStateHeight(environment);
    if (stateHeight > 0) {
      sources.learnConfiguration(null);
      if (!sources.hasTrustedHolder(1, stateHeight)) {
        throw new SourcesUnavailableException(
            String.format(
                Locale.ROOT,
                "the state is at height %d, but %s is empty and too few members serve those blocks. Attach its disk and restart this peer, start another peer, or move %s away",
                stateHeight,
                environment.getBlockDirectory(),
                environment.dataDirectory()));
      }
    }
  }

  /** Throws {@code failure} if no other peer can supply the remedy. */
  private void repairCause(IOException failure) throws IOException, InterruptedException {
    if (failure instanceof InitialStateException) {
      sources.learnConfiguration(null);
      sources.downloadInitialState();
    } else if (failure instanceof IncompleteLogException) {
      // Without a ready peer of its organization, a peer gets no snapshot. It then completes its
      // log for a replay, offline blocks included.
      progress.setPhase(RecoveryProgress.Phase.BACKFILLING);
      try (BlockLog log = new BlockLog(environment)) {
        LogRepairer repairer = createRepairer(log);
        do {
          repairer.backfillSegment(_ -> {});
          progress.clearFailure();
          try {
            context.archiveSegment(log);
          } catch (IOException e) {
            // The replay needs no archive.
            progress.recordFailure(e);
          }
        } while (log.getFirstHeight() > 1 && sources.describeOwnOrganization(0).isEmpty());
      }
    } else if (failure.getCause() instanceof DamagedLogException damage) {
      progress.setPhase(RecoveryProgress.Phase.REPAIRING);
      long height = damage.getIndex();
      try (BlockLog log = new BlockLog(environment)) {
        if (height < 1 || height > log.getLastHeight() || log.findBlock(height).isPresent()) {
          throw failure;
        }
        repairBlock(log, height);
      } catch (DamagedLogException lastSegmentOfTheOnlyPeer) {
        throw failure;
      }
    } else {
      throw failure;
    }
  }

  private void repairBlock(BlockLog log, long height) throws IOException, InterruptedException {
    LogRepairer repairer = createRepairer(log);
    SegmentStore store = log.getSegmentStore();
    if (height >= log.getFirstHeight()) {
      try {
        repairer.repairBlock(height);
      } catch (SourcesUnavailableException e) {
        if (!shouldValidateAgain(log, height) || !store.displaceBlocksFrom(height)) {
          throw e;
        }
        LOG.warn("Validating the blocks above {} again: {}", log.getLastHeight(), e.getMessage());
      }
    }
    while (height < log.getFirstHeight()) {
      repairer.backfillSegment(_ -> {});
    }
  }

  private LogRepairer createRepairer(BlockLog log) throws InterruptedException {
    sources.learnConfiguration(null);
    return new LogRepairer(log, sources.createBlockSupplier(null));
  }

  /**
   * A peer that validates blocks itself needs one source and nobody's word on their flags, so
   * damaged peers need not wait for each other. It waits as long as that replay is predicted to
   * take, up to a limit.
   */
  private boolean shouldValidateAgain(BlockLog log, long height) throws InterruptedException {
    double replaySeconds =
        CatchUpEstimates.estimateLoadSeconds(environment.initialStateFile().toFile().length())
            + CatchUpEstimates.estimateReplaySeconds(
                log.estimateBytesAbove(0), Runtime.getRuntime().availableProcessors());
    return log.getFirstHeight() == 1
        && (context.clock().getNanos() - waitStartNanos) / 1e9
            >= Math.min(replaySeconds, (double) MAX_REPAIR_WAIT.toSeconds())
        && sources.hasHolder(height, log.getLastHeight());
  }

  private void waitAfterFailure(Exception failure) throws InterruptedException {
    progress.recordFailure(failure);
    context.clock().sleep(RecoveryContext.RETRY_DELAY);
  }
}
