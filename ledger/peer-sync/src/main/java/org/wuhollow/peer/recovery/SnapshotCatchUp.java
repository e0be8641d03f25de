package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.BlockHashFile;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.ChainMismatchException;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedFileException;

/** Stages a snapshot while the ledger replays, and installs it once the ledger is closed. */
final class SnapshotCatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCatchUp.class);

  /** A peer that has just become ready needs its spare CPU for the JIT compiler and compaction. */
  private static final Duration MAX_BACKFILL_DELAY = Duration.ofSeconds(60);

  /** Compares a snapshot with the heads that this process has seen. */
  @FunctionalInterface
  interface ForkCheck {
    /** Halts the peer, and returns true, if they contradict it. */
    boolean detectFork(StagedSnapshot staged) throws IOException, InterruptedException;
  }

  private final LedgerEnvironment environment;
  private final RecoverySources sources;
  private final RecoveryProgress progress;
  private final CatchUpPlanner planner;
  private final ForkCheck forkCheck;
  private final Path stagingDirectory;
  private final Semaphore replayPermit = new Semaphore(1);
  private final RecoveryClock clock;
  private final long startNanos;
  private OptionalLong backfillStartNanos = OptionalLong.empty();
  private long maxGapBlocks;

  SnapshotCatchUp(RecoveryContext context, CatchUpPlanner planner, ForkCheck forkCheck) {
    environment = context.environment();
    sources = context.sources();
    progress = context.progress();
    clock = context.clock();
    startNanos = clock.getNanos();
    this.planner = planner;
    this.forkCheck = forkCheck;
    stagingDirectory = StagedSnapshot.getDirectory(environment.dataDirectory());
  }

  /** A snapshot that is much faster than the replay takes this permit, to get the whole link. */
  Semaphore getReplayPermit() {
    return replayPermit;
  }

  /** For a ready peer. Returns whether it deleted a staged snapshot. */
  boolean finishCatchUp() throws IOException {
    planner.recordReady();
    maxGapBlocks = 0;
    boolean isStaged = environment.fileSystem().exists(stagingDirectory);
    if (isStaged) {
      StagedSnapshot.delete(environment.fileSystem(), stagingDirectory);
    }
    return isStaged;
  }

  /** The delay begins at the first call, and is half as long as the start took until then. */
  boolean isBackfillDue() {
    long nowNanos = clock.getNanos();
    if (backfillStartNanos.isEmpty()) {
      backfillStartNanos =
          OptionalLong.of(
              nowNanos + Math.min((nowNanos - startNanos) / 2, MAX_BACKFILL_DELAY.toNanos()));
    }
    return nowNanos - backfillStartNanos.getAsLong() >= 0;
  }

  /** Returns true once a snapshot is staged with which the peer reaches the head sooner. */
  boolean tryToStageSnapshot(Ledger ledger, long knownHeight)
      throws IOException, InterruptedException {
    long height = ledger.getHeight();
    planner.recordHeight(height);
    Optional<LedgerDescription> source = sources.describeOwnOrganization(height);
    reportReplay(source.map(LedgerDescription::getHeight).orElse(knownHeight) - height);
    try {
      // The planner chose this snapshot before a restart, when more of its cost remained.
      if (planner.allowsSnapshot()
          && sources.resumeSnapshot(height, createObserver(ledger, () -> {}))
              > ledger.getHeight()) {
        return true;
      }
      CatchUpPlanner.SnapshotPlan plan =
          source.flatMap(description -> planner.planSnapshot(description, height)).orElse(null);
      if (plan == null) {
        return false;
      }
      long remainingBlocks = stageSnapshot(ledger, plan, height) - ledger.getHeight();
      if (remainingBlocks > 0 && planner.isAheadOfReplay(plan, remainingBlocks)) {
        return true;
      }
      LOG.info("Discarding the snapshot, since the replay reaches its height sooner");
    } catch (CancellationException e) {
      LOG.info("The replay reached the head or halted before the snapshot arrived");
    }
    StagedSnapshot.delete(environment.fileSystem(), stagingDirectory);
    return false;
  }

  /** Returns whether a whole state is faster than a replay from the genesis. */
  boolean prefersWholeState() throws InterruptedException {
    return sources
        .describeOwnOrganization(0)
        .filter(source -> planner.prefersWholeState(source, estimateInitialStateSeconds(source)))
        .isPresent();
  }

  /** Fetches and installs a snapshot, for a peer that has no state. */
  void fetchWholeState() throws IOException, InterruptedException {
    try (var store =
        new SpeculativeStore(
            environment.stateStoreFactory(),
            new ChunkFiles(environment.fileSystem(), stagingDirectory))) {
      sources.stageSnapshot(0, 0, SnapshotDownload.Observer.forChunks(store));
      installStagedSnapshot(() -> {}, store);
    }
  }

  /** Installs or discards a complete snapshot. An incomplete one stays, to be resumed. */
  void installStagedSnapshot(Runnable onStart, @Nullable SpeculativeStore store)
      throws IOException, InterruptedException {
    try (StagedSnapshot staged =
        StagedSnapshot.open(environment.fileSystem(), stagingDirectory).orElse(null)) {
      if (staged == null || !staged.isMarkedComplete()) {
        return;
      }
      SnapshotManifest manifest = staged.getManifest();
      Hash networkId = environment.genesisConfiguration().getNetworkId();
      if (!manifest.getNetworkId().equals(networkId.toByteString())) {
        throw new IOException(stagingDirectory + " belongs to another network; delete it");
      }
      progress.setPhase(RecoveryProgress.Phase.INSTALLING_SNAPSHOT);
      checkBlocksBelowWindow(staged);
      if (Halt.readFile(environment).isPresent() || forkCheck.detectFork(staged)) {
        LOG.warn("Discarding the staged snapshot, since the peer is halted");
      } else {
        onStart.run();
        staged.install(
            environment, progress, store == null ? null : store.finishRows(manifest).orElse(null));
        planner.recordInstallation();
        maxGapBlocks = 0;
        LOG.info("Installed the snapshot at height {}", manifest.getHeight());
      }
    } catch (ChainMismatchException e) {
      e.haltClosedLedger(environment);
    } catch (SourcesUnavailableException e) {
      // A wait with a closed ledger would withhold this peer's blocks and markers from other nodes.
      LOG.warn("Discarding the staged snapshot: {}", e.getMessage());
    } catch (DamagedFileException e) {
      planner.recordFailedInstallation();
      LOG.warn("Discarding the staged snapshot: {}", e.getMessage());
    }
    StagedSnapshot.delete(environment.fileSystem(), stagingDirectory);
  }

  private long stageSnapshot(Ledger ledger, CatchUpPlanner.SnapshotPlan plan, long committedHeight)
      throws IOException, InterruptedException {
    var isReplayPaused = new AtomicBoolean();
    Runnable pauseReplay =
        () -> {
          if (plan.shouldPauseReplay() && !isReplayPaused.getAndSet(true)) {
            replayPermit.acquireUninterruptibly();
          }
        };
    try {
      return sources.stageSnapshot(
          committedHeight, plan.firstHeight(), createObserver(ledger, pauseReplay));
    } finally {
      if (isReplayPaused.get()) {
        replayPermit.release();
        planner.recordEndOfPause();
      }
    }
  }

  private SnapshotDownload.Observer createObserver(Ledger ledger, Runnable onStart) {
    return new SnapshotDownload.Observer(
        () -> {
          planner.recordHeight(ledger.getHeight());
          return ledger.isReady() || ledger.findHalt().isPresent();
        },
        onStart,
        ChunkPrefetcher.Listener.NONE);
  }

  private void reportReplay(long gapBlocks) {
    maxGapBlocks = Math.max(maxGapBlocks, gapBlocks);
    if (maxGapBlocks > 0) {
      progress.update(RecoveryProgress.Phase.REPLAYING, 1 - (double) gapBlocks / maxGapBlocks, 0);
    }
  }

  /** The store's size stands for the size of a missing file. */
  private double estimateInitialStateSeconds(LedgerDescription source) {
    long fileBytes = environment.initialStateFile().toFile().length();
    return fileBytes == 0
            && !environment.genesisConfiguration().getGenesis().getInitialStateHash().isEmpty()
        ? CatchUpEstimates.estimateSnapshotSeconds(source.getStateBytes())
        : CatchUpEstimates.estimateLoadSeconds(fileBytes);
  }

  /**
   * The indexes of the stored blocks stay in use, so the blocks are checked before a gap hides
   * them.
   */
  private void checkBlocksBelowWindow(StagedSnapshot staged)
      throws IOException, InterruptedException {
    SnapshotManifest manifest = staged.getManifest();
    try (BlockLog log = new BlockLog(environment);
        var hashes = BlockHashFile.open(environment, log)) {
      long height = log.getLastHeight();
      Optional<StoredBlock> lastBlock = log.findBlock(height);
      Optional<Hash> lastHash =
          lastBlock.map(BlockLinks::computeHash).or(() -> hashes.findHash(height));
      if (lastHash.isEmpty() || height > manifest.getHeight() - manifest.getWindowBlocksCount()) {
        return;
      }
      sources.learnConfiguration(null);
      // A summary also covers the flags, but needs the block online.
      Optional<BlockSummary> summary =
          lastBlock.isEmpty() ? Optional.empty() : sources.findConfirmedSummary(height);
      if (summary.isPresent()
          ? !summary.equals(lastBlock.map(BlockSummaries::summarize))
          : !sources.fetchChainHash(staged, height).equals(lastHash.get())) {
        throw new ChainMismatchException(height);
      }
    }
  }
}
