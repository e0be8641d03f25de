package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.ChainMismatchException;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.peer.commit.IncompleteLogException;
import org.wuhollow.peer.commit.InitialStateException;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.peer.run.OrganizationPeers;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.peer.sync.DiscardedChainFilter;
import org.wuhollow.peer.sync.ForkDetector;
import org.wuhollow.peer.sync.HistorySource;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.DamagedLogException;

/**
 * Brings a peer's ledger into working order before it opens, and keeps it so while it runs. One
 * thread at a time uses it.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** A peer that commits none of the known blocks for this long asks for missed updates. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** The longest wait for the flags of a damaged block before the peer validates it again. */
  private static final Duration MAX_REPAIR_WAIT = Duration.ofMinutes(2);

  private static final int MAX_SNAPSHOT_ATTEMPTS_AT_START = 3;
  private static final long BACKFILL_BYTES_PER_CORE_SECOND = 4L << 20;

  private static final long ARCHIVE_BYTES_PER_SECOND = 32L << 20;

  /** A peer that has just become ready needs its spare CPU for the JIT compiler and compaction. */
  private static final Duration MAX_BACKFILL_DELAY = Duration.ofSeconds(60);

  /** Returns false if it had nothing to do. */
  @FunctionalInterface
  private interface Step {
    boolean runStep() throws IOException, InterruptedException;
  }

  private final NodeContext context;
  private final LedgerEnvironment environment;
  private final RecoveryProgress progress = new RecoveryProgress();
  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final SnapshotDownload snapshots;
  private final CatchUpPlanner planner;
  private final InitialStateDownload initialState;
  private final Throttle backfillThrottle =
      new Throttle(
          0.5, BACKFILL_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors());

  private final Semaphore replayPermit = new Semaphore(1);
  private final long startNanos = System.nanoTime();

  private OptionalLong backfillStartNanos = OptionalLong.empty();

  /** When the start began to wait for other peers. */
  private long waitStartNanos;

  private @Nullable ForkDetector forkDetector;
  private long stalledHeight = -1;
  private long stallStartNanos;
  private long maxGapBlocks;
  private boolean areObsoleteFilesDeleted;

  public Recovery(NodeContext context, LedgerEnvironment environment) {
    this.context = context;
    this.environment = environment;
    connections = new PeerConnections(context.getTransport());
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
    snapshots =
        new SnapshotDownload(
            environment.fileSystem(),
            environment.genesisConfiguration(),
            connections,
            survey,
            survey::createSnapshotRule,
            progress);
    initialState = new InitialStateDownload(environment, connections, survey, progress);
    planner =
        new CatchUpPlanner(
            context.getSettings().catchUpMode(),
            System::nanoTime,
            Runtime.getRuntime().availableProcessors());
  }

  static Path getStagingDirectory(Path dataDirectory) {
    return dataDirectory.resolve("snapshot");
  }

  public RecoveryProgress getProgress() {
    return progress;
  }

  public OrganizationPeers createOrganizationPeers() {
    return new ReferenceClient(context);
  }

  public HistorySource createHistorySource() {
    return new StripedReplay(context, replayPermit);
  }

  /**
   * Opens the ledger. What it lacks for that comes from a snapshot or from other peers.
   *
   * @param forkDetector has the heads that this process has seen, or is null at its start
   */
  public Ledger openLedger(@Nullable ForkDetector forkDetector)
      throws IOException, InterruptedException {
    this.forkDetector = forkDetector;
    PeerBackup.requireNoUnfinishedRestore(environment);
    waitStartNanos = System.nanoTime();
    try (connections;
        var references = new ReferencePrefetcher(context)) {
      while (true) {
        try {
          Ledger ledger = openOrBuildLedger(references);
          try {
            references.awaitCompletion(progress);
          } catch (InterruptedException e) {
            ledger.close();
            throw e;
          }
          progress.clearFailure();
          progress.setPhase(RecoveryProgress.Phase.NONE);
          return ledger;
        } catch (IOException failure) {
          if (tryToRepair(failure)) {
            waitStartNanos = System.nanoTime();
            progress.clearFailure();
          }
        }
      }
    }
  }

  /**
   * Runs until {@link #openLedger} must install a staged snapshot, or align a returned archive.
   *
   * @param neededHeight the lowest block that the reference index lacks
   */
  public void maintainLedger(Ledger ledger, LongSupplier knownHeight, LongSupplier neededHeight)
      throws InterruptedException {

    survey.setAdminApproval(environment.fileSystem().exists(getAdminApprovalFile()));
    Supplier<BlockDownload> downloads =
        () ->
            createBlockDownload(
                ledger.getConfigurationUpdates(0, Integer.MAX_VALUE),
                ParallelDownload.BACKGROUND_WINDOW_PARTS);
    var keeper =
        new HistoryKeeper(
            environment,
            ledger,
            new LogRepairer(ledger.getBlockLog(), survey, downloads, backfillThrottle),
            progress,
            context.getSettings().archiveAfterSegments());
    try (connections) {
      Thread.sleep(STEP_INTERVAL);
      while (!keeper.needsAlignment()) {
        if (ledger.findHalt().isPresent()) {
          progress.setPhase(RecoveryProgress.Phase.NONE);
          Thread.sleep(STEP_INTERVAL);
        } else if (ledger.isReady()) {
          maintainHistory(ledger, keeper, neededHeight.getAsLong());
        } else {
          learnConfigurationIfStalled(ledger, knownHeight.getAsLong());
          var isStaged = new AtomicBoolean();
          Step stageStep =
              () -> {
                isStaged.set(tryToStageSnapshot(ledger, knownHeight.getAsLong()));
                return isStaged.get();
              };
          if (!runSteps(
              ledger,
              keeper::repairSegment,
              keeper::reportAbsentSegment,
              keeper::attachReturnedSegments,
              keeper::archiveSegment,
              stageStep)) {
            Thread.sleep(progress.isBlocked() ? RETRY_DELAY : STEP_INTERVAL);
          }
          if (isStaged.get()) {
            return;
          }
        }
      }
      LOG.info("Reopening the ledger, since the archive's segments have other boundaries");
    }
  }

  /** Stages a snapshot for a stopped peer, on the word of its organization's admin. */
  public long stageSnapshotAsAdmin(SigningKey adminKey) throws IOException, InterruptedException {
    try (connections) {
      learnConfiguration();
      long height =
          snapshots.stageSnapshot(getStagingDirectory(), survey.listCandidates(), 0, 0, adminKey);
      new AtomicFile(environment.fileSystem(), getAdminApprovalFile()).write(new byte[0]);
      return height;
    }
  }

  private void maintainHistory(Ledger ledger, HistoryKeeper keeper, long neededHeight)
      throws InterruptedException {
    planner.recordReady();
    maxGapBlocks = 0;
    boolean isBackfillDue = isBackfillDue();
    var isBackfilling = new AtomicBoolean();
    boolean hasWorked =
        runSteps(
            ledger,
            () -> deleteObsoleteFiles(ledger),
            keeper::repairSegment,
            keeper::reportAbsentSegment,
            () -> {
              isBackfilling.set(isBackfillDue && keeper.archiveOrBackfillSegment(neededHeight));
              return isBackfilling.get();
            },
            () -> isBackfillDue && !isBackfilling.get() && maintainInitialState());
    if (hasWorked) {
      return;
    }
    keeper.scrubBlocks();
    if (progress.isBlocked()) {
      Thread.sleep(RETRY_DELAY);
    } else {
      progress.setPhase(RecoveryProgress.Phase.NONE);
      connections.close();
      Thread.sleep(STEP_INTERVAL);
    }
  }

  /**
   * Runs every step, so that one which keeps failing delays no other. Returns whether any worked.
   */
  private boolean runSteps(Ledger ledger, Step... steps) throws InterruptedException {
    boolean hasWorked = false;
    Exception firstFailure = null;
    for (Step step : steps) {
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

  private boolean deleteObsoleteFiles(Ledger ledger) throws IOException {
    if (environment.fileSystem().exists(getStagingDirectory())) {
      StagedSnapshot.delete(environment.fileSystem(), getStagingDirectory());
      return true;
    }
    if (areObsoleteFilesDeleted || ledger.getBlockLog().isBackfillPending()) {
      return false;
    }
    // The peer is ready and its log has no gap, so it holds every displaced block again.
    ledger.getBlockLog().deleteDisplacedBlocks();
    survey.setAdminApproval(false);
    environment.fileSystem().deleteIfExists(getAdminApprovalFile());
    areObsoleteFilesDeleted = true;
    return true;
  }

  private boolean maintainInitialState() throws IOException, InterruptedException {
    if (!environment.genesisConfiguration().getGenesis().getInitialStateHash().isEmpty()
        && !environment.fileSystem().exists(environment.initialStateFile())) {
      initialState.downloadInBackground(backfillThrottle);
      return true;
    }
    if (context.getSettings().archiveAfterSegments() > 0) {
      archiveInitialState();
    }
    return false;
  }

  /** Leaves a link in its place, so that its readers need not know where the file is. */
  private void archiveInitialState() throws IOException, InterruptedException {
    Path file = environment.initialStateFile();
    if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    Path archivedFile =
        environment.getArchiveDirectory().resolve(NodeDirectory.INITIAL_STATE_FILE_NAME);
    new BackupFiles(new Throttle(0.5, ARCHIVE_BYTES_PER_SECOND)).copyFile(file, archivedFile);
    Path link = file.resolveSibling(file.getFileName() + ".link");
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, context.getDirectory().path().relativize(archivedFile));
    Files.move(link, file, StandardCopyOption.ATOMIC_MOVE);
    LOG.info("Moved the initial state to {}", archivedFile);
  }

  /** The delay begins at the first call, and is half as long as the start took until then. */
  private boolean isBackfillDue() {
    long nowNanos = System.nanoTime();
    if (backfillStartNanos.isEmpty()) {
      backfillStartNanos =
          OptionalLong.of(
              nowNanos + Math.min((nowNanos - startNanos) / 2, MAX_BACKFILL_DELAY.toNanos()));
    }
    return nowNanos - backfillStartNanos.getAsLong() >= 0;
  }

  private boolean tryToStageSnapshot(Ledger ledger, long knownHeight)
      throws IOException, InterruptedException {
    long height = ledger.getHeight();
    planner.recordHeight(height);
    Optional<LedgerDescription> source = survey.describeOwnOrganization(height);
    reportReplay(source.map(LedgerDescription::getHeight).orElse(knownHeight) - height);
    snapshots.setCancellationCondition(
        () -> {
          planner.recordHeight(ledger.getHeight());
          return ledger.isReady() || ledger.findHalt().isPresent();
        });
    try {
      // The planner chose this snapshot before a restart, when more of its cost remained.
      if (planner.allowsSnapshot()
          && snapshots.resumeSnapshot(
                  getStagingDirectory(), survey.listCandidates(), height, height + 1)
              > ledger.getHeight()) {
        return true;
      }
      CatchUpPlanner.SnapshotPlan plan =
          source.flatMap(description -> planner.planSnapshot(description, height)).orElse(null);
      if (plan == null) {
        return false;
      }
      long remainingBlocks = stageSnapshot(plan, height) - ledger.getHeight();
      if (remainingBlocks > 0 && planner.isAheadOfReplay(plan, remainingBlocks)) {
        return true;
      }
      LOG.info("Discarding the snapshot, since the replay reaches its height sooner");
    } catch (CancellationException e) {
      LOG.info("The replay reached the head or halted before the snapshot arrived");
    } finally {
      snapshots.setCancellationCondition(() -> false);
    }
    StagedSnapshot.delete(environment.fileSystem(), getStagingDirectory());
    return false;
  }

  private long stageSnapshot(CatchUpPlanner.SnapshotPlan plan, long committedHeight)
      throws IOException, InterruptedException {
    var isReplayPaused = new AtomicBoolean();
    snapshots.setDownloadListener(
        () -> {
          if (plan.shouldPauseReplay() && !isReplayPaused.getAndSet(true)) {
            replayPermit.acquireUninterruptibly();
          }
        });
    try {
      return snapshots.stageSnapshot(
          getStagingDirectory(),
          survey.listCandidates(),
          committedHeight,
          plan.firstHeight(),
          null);
    } finally {
      snapshots.setDownloadListener(() -> {});
      if (isReplayPaused.get()) {
        replayPermit.release();
        planner.recordEndOfPause();
      }
    }
  }

  private void reportReplay(long gapBlocks) {
    maxGapBlocks = Math.max(maxGapBlocks, gapBlocks);
    if (maxGapBlocks > 0) {
      progress.update(RecoveryProgress.Phase.REPLAYING, 1 - (double) gapBlocks / maxGapBlocks, 0);
    }
  }

  private boolean prefersWholeState() throws InterruptedException {
    return survey
        .describeOwnOrganization(0)
        .filter(source -> planner.prefersWholeState(source, estimateInitialStateSeconds(source)))
        .isPresent();
  }

  /** The store's size stands for the size of a missing file. */
  private double estimateInitialStateSeconds(LedgerDescription source) {
    long fileBytes = environment.initialStateFile().toFile().length();
    return fileBytes == 0
            && !environment.genesisConfiguration().getGenesis().getInitialStateHash().isEmpty()
        ? CatchUpEstimates.estimateSnapshotSeconds(source.getStateBytes())
        : CatchUpEstimates.estimateLoadSeconds(fileBytes);
  }

  private Ledger openOrBuildLedger(ReferencePrefetcher references)
      throws IOException, InterruptedException {
    for (int attempt = 0; ; attempt++) {
      installStagedSnapshot(references, null);
      progress.setPhase(RecoveryProgress.Phase.OPENING_LEDGER);
      Optional<Ledger> ledger = Ledger.openExisting(environment);
      if (ledger.isPresent()) {
        return ledger.get();
      }
      Halt halt = Halt.readFile(environment).orElse(null);
      if (halt != null) {
        throw new IOException(halt.formatMessage(environment));
      }
      boolean canReplay = canReplayFromGenesis();
      if (survey.getOwnOrganizationId() == 0) {
        learnConfiguration();
      }
      references.startOnce();
      if (attempt == MAX_SNAPSHOT_ATTEMPTS_AT_START
          || (canReplay ? !prefersWholeState() : survey.isOnlyPeerOfOrganization())) {
        progress.setPhase(RecoveryProgress.Phase.OPENING_LEDGER);
        requireCopyOfAbsentLog();
        return Ledger.rebuild(environment);
      }
      try {
        learnConfiguration();
        fetchWholeState(references);
      } catch (SourcesUnavailableException e) {
        waitAfterFailure(e);
      }
    }
  }

  /**
   * An intact state without any block means an absent disk, and is kept until it can be rebuilt.
   */
  private void requireCopyOfAbsentLog() throws IOException, InterruptedException {
    try (BlockLog log = new BlockLog(environment)) {
      if (log.getLastHeight() > 0) {
        return;
      }
    }
    long stateHeight = Ledger.readStateHeight(environment);
    if (stateHeight > 0) {
      learnConfiguration();
      if (!survey.createBlockRule().confirmsCopy(survey.findHolders(1, stateHeight))) {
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

  /**
   * The indexes of the stored blocks stay in use, so the blocks are checked before a gap hides
   * them.
   */
  private void checkBlocksBelowWindow(SnapshotManifest manifest)
      throws IOException, InterruptedException {
    try (BlockLog log = new BlockLog(environment)) {
      long height = log.getLastHeight();
      StoredBlock lastBlock = log.findBlock(height).orElse(null);
      if (lastBlock != null && height <= manifest.getHeight() - manifest.getWindowBlocksCount()) {
        learnConfiguration();
        if (createBlockDownload(List.of(), 1)
            .findConfirmedSummary(survey, height)
            .filter(summary -> !summary.equals(BlockSummaries.summarize(lastBlock)))
            .isPresent()) {
          throw new ChainMismatchException(height);
        }
      }
    }
  }

  private void fetchWholeState(ReferencePrefetcher references)
      throws IOException, InterruptedException {
    try (var store =
        new SpeculativeStore(
            environment.stateStoreFactory(),
            new ChunkFiles(environment.fileSystem(), getStagingDirectory()))) {
      snapshots.setPrefetchListener(store);
      snapshots.stageSnapshot(getStagingDirectory(), survey.listCandidates(), 0, 0, null);
      installStagedSnapshot(references, store);
    } finally {
      snapshots.setPrefetchListener(ChunkPrefetcher.Listener.NONE);
    }
  }

  private void installStagedSnapshot(
      ReferencePrefetcher references, @Nullable SpeculativeStore store)
      throws IOException, InterruptedException {
    try (StagedSnapshot staged =
        StagedSnapshot.open(environment.fileSystem(), getStagingDirectory()).orElse(null)) {
      if (staged == null || !staged.isMarkedComplete()) {
        return;
      }
      Hash networkId = environment.genesisConfiguration().getNetworkId();
      if (!staged.getManifest().getNetworkId().equals(networkId.toByteString())) {
        throw new IOException(getStagingDirectory() + " belongs to another network; delete it");
      }
      progress.setPhase(RecoveryProgress.Phase.INSTALLING_SNAPSHOT);
      checkBlocksBelowWindow(staged.getManifest());
      if (canInstallSnapshot(staged)) {
        references.startOnce();
        staged.install(
            environment,
            progress,
            store == null ? null : store.finishRows(staged.getManifest()).orElse(null));
        planner.recordInstallation();
        maxGapBlocks = 0;
        LOG.info("Installed the snapshot at height {}", staged.getManifest().getHeight());
      } else {
        LOG.warn("Discarding the staged snapshot, since the peer is halted");
      }
    } catch (ChainMismatchException e) {
      writeHalt(e);
    } catch (SourcesUnavailableException e) {
      // A wait with a closed ledger would withhold this peer's blocks and markers from other nodes.
      LOG.warn("Discarding the staged snapshot: {}", e.getMessage());
    } catch (DamagedFileException e) {
      planner.recordFailedInstallation();
      LOG.warn("Discarding the staged snapshot: {}", e.getMessage());
    }
    StagedSnapshot.delete(environment.fileSystem(), getStagingDirectory());
  }

  /** Returns false for a halted peer, and halts one that has seen a contradicting final head. */
  private boolean canInstallSnapshot(StagedSnapshot staged)
      throws IOException, InterruptedException {
    if (Halt.readFile(environment).isPresent()) {
      return false;
    }
    ForkDetector detector = forkDetector;
    if (detector == null) {
      return true;
    }
    // Retired keys must not halt the peer.
    learnConfiguration();
    long height = staged.getManifest().getHeight();
    detector.checkSnapshot(
        height, new SnapshotChain(height, staged::findBlockHash, survey, connections));
    return !detector.isForkProven();
  }

  private void writeHalt(ChainMismatchException mismatch) {
    Halt.readFile(environment)
        .orElse(new Halt(String.valueOf(mismatch.getMessage())))
        .writeFile(environment);
  }

  private boolean canReplayFromGenesis() throws IOException {
    try (BlockLog log = new BlockLog(environment)) {
      return log.getFirstHeight() == 1;
    }
  }

  /** Returns false if other peers may yet supply the remedy, and throws {@code failure} if not. */
  private boolean tryToRepair(IOException failure) throws IOException, InterruptedException {
    if (context.getConfiguration().getPeers().size() < 2) {
      throw failure;
    }
    try {
      if (failure instanceof InitialStateException) {
        learnConfiguration();
        initialState.downloadFromAllSources();
      } else if (failure.getCause() instanceof DamagedLogException damage) {
        learnConfiguration();
        repairClosedLog(damage.getIndex(), failure);
      } else if (failure instanceof IncompleteLogException) {
        learnConfiguration();
        backfillClosedLog();
      } else {
        throw failure;
      }
      return true;
    } catch (ChainMismatchException e) {
      writeHalt(e);
      throw e;
    } catch (SourcesUnavailableException e) {
      waitAfterFailure(
          e.equals(failure)
              ? e
              : new IOException(e.getMessage() + ", to repair this: " + failure.getMessage()));
      return false;
    }
  }

  /**
   * Without a ready peer of its organization, a peer gets no snapshot. It then completes its log
   * for a replay, offline blocks included.
   */
  private void backfillClosedLog() throws IOException, InterruptedException {
    try (BlockLog log = new BlockLog(environment)) {
      progress.setPhase(RecoveryProgress.Phase.BACKFILLING);
      LogRepairer repairer = createClosedLogRepairer(log);
      while (log.getFirstHeight() > 1) {
        backfillClosedSegment(log, repairer);
        if (survey.describeOwnOrganization(0).isPresent()) {
          return;
        }
      }
    }
  }

  private void backfillClosedSegment(BlockLog log, LogRepairer repairer)
      throws IOException, InterruptedException {
    repairer.backfillSegment();
    progress.clearFailure();
    if (context.getSettings().archiveAfterSegments() > 0) {
      log.archiveOldestSegment(context.getSettings().archiveAfterSegments());
    }
  }

  private LogRepairer createClosedLogRepairer(BlockLog log) {
    return new LogRepairer(
        log,
        survey,
        () -> createBlockDownload(listKnownUpdates(), ParallelDownload.CATCH_UP_WINDOW_PARTS),
        backfillThrottle);
  }

  private void repairClosedLog(long height, IOException failure)
      throws IOException, InterruptedException {
    progress.setPhase(RecoveryProgress.Phase.REPAIRING);
    try (BlockLog log = new BlockLog(environment)) {
      LogRepairer repairer = createClosedLogRepairer(log);
      if (height < 1 || height > log.getLastHeight() || !repairer.isDamaged(height)) {
        throw failure;
      }
      if (height >= log.getFirstHeight()) {
        try {
          repairer.repairSegment(log.sealSegmentOf(height));
        } catch (SourcesUnavailableException e) {
          if (!shouldValidateAgain(log, height) || !log.displaceBlocksFrom(height)) {
            throw e;
          }
          LOG.warn("Validating the blocks above {} again: {}", log.getLastHeight(), e.getMessage());
        }
      }
      while (height < log.getFirstHeight()) {
        repairer.backfillSegment();
      }
    }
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
        && (System.nanoTime() - waitStartNanos) / 1e9
            >= Math.min(replaySeconds, (double) MAX_REPAIR_WAIT.toSeconds())
        && !survey.findHolders(height, log.getLastHeight()).isEmpty();
  }

  /** The ledger must be closed. */
  private void learnConfiguration() throws InterruptedException {
    learnConfiguration(Ledger.resolveLastHalt(environment, context.getClock().millis()));
  }

  private void learnConfiguration(Optional<Long> resolutionTimeMs) throws InterruptedException {
    new ConfigurationLearner(context, connections, survey)
        .learnConfiguration(
            header -> DiscardedChainFilter.mayBeDiscarded(header, resolutionTimeMs));
  }

  /** No node gives a removed peer the block that removes it, but other peers serve the update. */
  private void learnConfigurationIfStalled(Ledger ledger, long knownHeight)
      throws InterruptedException {
    long height = ledger.getHeight();
    if (height != stalledHeight || height >= knownHeight) {
      stalledHeight = height;
      stallStartNanos = System.nanoTime();
    } else if (System.nanoTime() - stallStartNanos >= STALL_TIMEOUT.toNanos()) {
      learnConfiguration(ledger.resolveLastHalt(context.getClock().millis()));
      stallStartNanos = System.nanoTime();
    }
  }

  private List<ByteString> listKnownUpdates() {
    return context.getConfiguration().listUpdates().stream()
        .map(update -> update.toByteString())
        .toList();
  }

  private BlockDownload createBlockDownload(List<ByteString> updates, int windowParts) {
    return new BlockDownload(
        connections,
        new ConfigurationChain(environment.genesisConfiguration(), updates),
        windowParts);
  }

  private void waitAfterFailure(Exception failure) throws InterruptedException {
    progress.recordFailure(failure);
    Thread.sleep(RETRY_DELAY);
  }

  /**
   * Exists from a snapshot on the admin's word to the end of its backfill, which that word covers
   * too. Without another peer of its organization, the peer needs those blocks for its reference
   * index.
   */
  private Path getAdminApprovalFile() {
    return environment.dataDirectory().resolve("backfill-approval");
  }

  private Path getStagingDirectory() {
    return getStagingDirectory(environment.dataDirectory());
  }
}
