package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.peer.sync.DiscardedChainFilter;
import org.wuhollow.peer.sync.ForkDetector;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.LedgerDescription;

/** Reaches the other nodes over gRPC. */
final class NetworkSources implements RecoverySources {
  private static final long BACKFILL_BYTES_PER_CORE_SECOND = 4L << 20;

  private final NodeContext context;
  private final LedgerEnvironment environment;
  private final Path stagingDirectory;
  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final SnapshotDownload snapshots;
  private final InitialStateDownload initialState;
  private final Throttle backfillThrottle =
      new Throttle(
          0.5, BACKFILL_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors());

  NetworkSources(NodeContext context, LedgerEnvironment environment, RecoveryProgress progress) {
    this.context = context;
    this.environment = environment;
    stagingDirectory = StagedSnapshot.getDirectory(environment.dataDirectory());
    connections = new PeerConnections(context.getTransport());
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
    survey.setAdminApproval(
        () -> environment.fileSystem().exists(environment.getAdminApprovalFile()));
    snapshots =
        new SnapshotDownload(
            environment.fileSystem(),
            environment.genesisConfiguration(),
            connections,
            survey,
            survey::createSnapshotRule,
            progress);
    initialState = new InitialStateDownload(environment, connections, survey, progress);
  }

  @Override
  public int getNetworkPeerCount() {
    return context.getConfiguration().getPeers().size();
  }

  @Override
  public int getOrganizationPeerCount() {
    int organizationId = survey.getOwnOrganizationId();
    return organizationId == 0 ? 0 : context.getConfiguration().getPeers(organizationId).size();
  }

  @Override
  public void learnConfiguration(@Nullable Ledger ledger) throws InterruptedException {
    long nowMs = context.getClock().millis();
    Optional<Long> resolutionTimeMs =
        ledger == null ? Ledger.resolveLastHalt(environment, nowMs) : ledger.resolveLastHalt(nowMs);
    new ConfigurationLearner(context, connections, survey)
        .learnConfiguration(
            header -> DiscardedChainFilter.mayBeDiscarded(header, resolutionTimeMs));
  }

  @Override
  public Optional<LedgerDescription> describeOwnOrganization(long committedHeight)
      throws InterruptedException {
    return survey.describeOwnOrganization(committedHeight);
  }

  @Override
  public boolean hasHolder(long firstHeight, long lastHeight) throws InterruptedException {
    return !survey.findHolders(firstHeight, lastHeight).isEmpty();
  }

  @Override
  public boolean hasTrustedHolder(long firstHeight, long lastHeight) throws InterruptedException {
    return survey.createBlockRule().confirmsCopy(survey.findHolders(firstHeight, lastHeight));
  }

  @Override
  public Optional<BlockSummary> findConfirmedSummary(long height) throws InterruptedException {
    return createBlockDownload(List.of(), 1).findConfirmedSummary(survey, height);
  }

  @Override
  public Hash fetchChainHash(StagedSnapshot staged, long height)
      throws IOException, InterruptedException {
    return new SnapshotChain(
            staged.getManifest().getHeight(), staged::findBlockHash, survey, connections)
        .getHash(height);
  }

  @Override
  public BlockSupplier createBlockSupplier(@Nullable Ledger ledger) {
    return (firstHeight, lastHeight, consumer) -> {
      BlockDownload download =
          ledger == null
              ? createBlockDownload(listKnownUpdates(), ParallelDownload.CATCH_UP_WINDOW_PARTS)
              : createBlockDownload(
                  ledger.getConfigurationUpdates(0, Integer.MAX_VALUE),
                  ParallelDownload.BACKGROUND_WINDOW_PARTS);
      download.downloadRange(
          survey,
          firstHeight,
          lastHeight,
          block -> {
            long startNanos = System.nanoTime();
            consumer.acceptBlock(block);
            backfillThrottle.pauseAfter(startNanos, block.getSerializedSize());
          });
    };
  }

  @Override
  public long stageSnapshot(
      long committedHeight, long firstHeight, SnapshotDownload.Observer observer)
      throws IOException, InterruptedException {
    snapshots.setObserver(observer);
    return snapshots.stageSnapshot(
        stagingDirectory, survey.listCandidates(), committedHeight, firstHeight, null);
  }

  @Override
  public long resumeSnapshot(long committedHeight, SnapshotDownload.Observer observer)
      throws IOException, InterruptedException {
    snapshots.setObserver(observer);
    return snapshots.resumeSnapshot(
        stagingDirectory, survey.listCandidates(), committedHeight, committedHeight + 1);
  }

  @Override
  public void downloadInitialState() throws IOException, InterruptedException {
    initialState.downloadFromAllSources();
  }

  @Override
  public void closeConnections() {
    connections.close();
  }

  void downloadInitialStateInBackground() throws IOException, InterruptedException {
    initialState.downloadInBackground(backfillThrottle);
  }

  long stageSnapshotAsAdmin(SigningKey adminKey) throws IOException, InterruptedException {
    return snapshots.stageSnapshot(stagingDirectory, survey.listCandidates(), 0, 0, adminKey);
  }

  /**
   * Halts the peer, and returns true, if it has seen a final head that contradicts the snapshot.
   */
  boolean detectFork(ForkDetector detector, StagedSnapshot staged)
      throws IOException, InterruptedException {
    // Retired keys must not halt the peer.
    learnConfiguration(null);
    long height = staged.getManifest().getHeight();
    detector.checkSnapshot(
        height, new SnapshotChain(height, staged::findBlockHash, survey, connections));
    return detector.isForkProven();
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
}
