package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.recovery.PeerBackup;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

/** Runs two organizations of two peers. */
class PeerNodeTest extends PeerNetworkTestBase {
  @BeforeEach
  void startDefaultNetwork(@TempDir Path directory) throws Exception {
    startNetwork(directory, 2, 2);
  }

  private SignedConfigurationUpdate createRemovalOfLeaf() throws Exception {
    NetworkConfiguration genesis = chain.getGenesis();
    var next = genesis.getMessage().toBuilder().removePeers(genesis.getPeers().indexOf(leaf));
    return approveFirstUpdate(next);
  }

  @Test
  void emptiedPeerLearnsNoUpdateOfADiscardedChain() throws Exception {
    commitBlocks(1);
    SignedConfigurationUpdate update = createRemovalOfLeaf();
    Block discardedBlock =
        new TestChain(chain.getGenesisBytes(), keyByNodeId::get).appendSignedUpdate(update);
    var description =
        LedgerDescription.newBuilder()
            .addConfigurationUpdates(update.toByteString())
            .addConfigurationHeaders(discardedBlock.getSignedHeader())
            .build();
    wipePeer(relay);
    List.copyOf(runningPeers.keySet()).forEach(this::stopPeer);
    var requestCount = new AtomicInteger();
    ordererServer.close();
    ordererServer =
        ordererContext.startServer(
            List.of(
                new RecoveryServiceGrpc.RecoveryServiceImplBase() {
                  @Override
                  public void describeLedger(
                      DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
                    requestCount.incrementAndGet();
                    responses.onNext(description);
                    responses.onCompleted();
                  }
                }));
    Files.createFile(getDirectory(relay).path().resolve("halt-resolution"));

    try (NodeContext context = openContext(relay)) {
      // No peer runs, so this ends once the updates are learned.
      assertThatThrownBy(() -> PeerNode.fetchSnapshot(context, TestChain.getKey(1)))
          .isInstanceOf(IOException.class);

      assertThat(requestCount).hasPositiveValue();
      assertThat(context.getConfiguration().getNumber()).isZero();
    }
  }

  /** The other member's peers stay reachable, so the leaf is not cut off. */
  @Test
  void peerWithoutItsSiblingAndTheOrdererServesNoIdentityUntilEitherReturns() throws Exception {
    commitBlocks(1);
    OrganizationDirectory member =
        cluster.loadOrganization(chain.getGenesis().getOrganizationName(1));
    try (Transport transport = member.openTransport(chain::getGenesis)) {
      var stub =
          DeliveryServiceGrpc.newBlockingStub(
              member
                  .signAdminCredential(chain.getGenesis().getNetworkId())
                  .attachTo(transport.getChannel(leaf.getId())));
      var request = DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(1).build();

      ordererServer.close();
      stopPeer(relay);
      waitUntil("the lease ends", () -> "read_lease".equals(getDetail(leaf, "wait_reason")));

      assertThat(runningPeers.get(leaf).context().getStatus().isReady()).isFalse();
      assertThatThrownBy(() -> stub.deliverCommitted(request).next())
          .hasMessageContainingAll("UNAVAILABLE", "may have missed a revocation");

      startPeer(relay);
      waitUntil("the lease returns", () -> runningPeers.get(leaf).context().getStatus().isReady());
      assertThat(stub.deliverCommitted(request).next().getBlock()).isEqualTo(chain.getBlock(1));
    }
  }

  @Test
  void peerThatMissedItsRemovalReportsIt() throws Exception {
    commitBlocks(1);
    stopPeer(leaf);
    chain.appendSignedUpdate(createRemovalOfLeaf());
    ordererContext.setConfiguration(chain.getConfiguration());
    commitBlocks(1);

    startPeer(leaf);

    long startNanos = System.nanoTime();
    waitUntil(
        "the peer reports its removal", () -> getDetail(leaf, "is_in_configuration").equals(false));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(20));
    assertThat(runningPeers.get(leaf).context().getStatus().height()).isEqualTo(1);
  }

  @Test
  void peerThatWaitsForTheOrderersGivesThemTheUpdatesBehindItsHead() throws Exception {
    SignedConfigurationUpdate update =
        approveFirstUpdate(chain.getGenesis().getMessage().toBuilder());
    chain.appendSignedUpdate(update);
    commitBlocks(1);
    List.copyOf(runningPeers.keySet()).forEach(this::stopPeer);
    ordererServer.close();
    startPeer(leaf);

    ConfigurationResponse response =
        InspectionServiceGrpc.newBlockingStub(
                ordererContext.getTransport().getChannel(leaf.getId()))
            .withWaitForReady()
            .withDeadlineAfter(Duration.ofMinutes(1))
            .listConfigurationUpdates(ConfigurationRequest.getDefaultInstance());

    assertThat(response.getUpdatesList()).containsExactly(update.toByteString());
    assertThat(runningPeers.get(leaf).context().getStatus().isReady()).isFalse();
  }

  @Test
  void blocksFlowThroughTheTreeAndAroundAStoppedRelay() throws Exception {
    waitUntilLeafFollowsRelay();
    commitBlocks(5);
    stopPeer(relay);
    commitBlocks(5);
    startPeer(relay);
    waitUntilLeafFollowsRelay();
    commitBlocks(5);

    var meters = runningPeers.get(leaf).context().getMeterRegistry();
    assertThat(meters.get("wuhollow.transactions").tag("flag", "VALID").counter().count())
        .isEqualTo(15);
    assertThat(meters.get("wuhollow.height").gauge().value()).isEqualTo(15);
    assertThat(meters.get("wuhollow.ledger.bytes").gauge().value()).isGreaterThan(15 * 300);
  }

  @Test
  void restartedPeerServesHistoryFromItsLogAndRefusesBadRequests() throws Exception {
    commitBlocks(6);
    stopPeer(leaf);
    startPeer(leaf);
    commitBlocks(2);
    var request = DeliverRequest.newBuilder().setStartHeight(5).setEndHeight(8).build();
    List<Block> blocks = new ArrayList<>();
    List<StoredBlock> storedBlocks = new ArrayList<>();

    for (long startHeight : new long[] {0, 9, -1, Long.MIN_VALUE}) {
      var badRequest = request.toBuilder().setStartHeight(startHeight).build();
      assertThatThrownBy(() -> connectTo(leaf).deliver(badRequest).hasNext())
          .extracting(error -> Status.fromThrowable(error).getCode())
          .isEqualTo(Status.Code.INVALID_ARGUMENT);
    }
    connectTo(leaf).deliver(request).forEachRemaining(blocks::add);
    connectTo(leaf).deliverCommitted(request).forEachRemaining(storedBlocks::add);

    assertThat(blocks)
        .containsExactly(
            chain.getBlock(5), chain.getBlock(6), chain.getBlock(7), chain.getBlock(8));
    assertThat(storedBlocks).extracting(StoredBlock::getBlock).isEqualTo(blocks);
    assertThat(storedBlocks)
        .allMatch(block -> block.getFlags().byteAt(0) == ValidityFlag.VALID_VALUE);
  }

  @Test
  void runningPeerThatCannotReplayInstallsASnapshotAndBackfillsTheGap() throws Exception {
    commitBlocks(3);
    stopPeer(leaf);
    commitBlocks(80);
    areOldBlocksWithheld = true;

    startPeer(leaf);
    commitBlocks(0);
    NodeContext context = runningPeers.get(leaf).context();
    waitUntil(
        "the gap is filled",
        () -> Long.valueOf(1).equals(context.getStatus().details().get("first_height")));
    assertThat(forgedManifestCount).hasPositiveValue();
    assertThat(signedFirstHeights).containsOnly(4L);
    areOldBlocksWithheld = false;
    commitBlocks(2);

    var request = DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(85).build();
    List<StoredBlock> expected = new ArrayList<>();
    connectTo(relay).deliverCommitted(request).forEachRemaining(expected::add);
    assertThat(connectTo(leaf).deliverCommitted(request))
        .toIterable()
        .containsExactlyElementsOf(expected);
    var meters = context.getMeterRegistry();
    assertThat(meters.get("wuhollow.height").gauge().value()).isEqualTo(85);
    assertThat(meters.get("wuhollow.transactions").tag("flag", "VALID").counter().count())
        .isEqualTo(2);
  }

  @Test
  void backupAddsOnlyWhatIsNewAndRestoresBesideLostAndFound(@TempDir Path volume) throws Exception {
    NodeDirectory node = cluster.getNode(leaf.getName());
    Path manifest = volume.resolve("data/snapshot/manifest");
    Files.createDirectory(volume.resolve("lost+found"));
    commitBlocks(30);
    assertThat(PeerBackup.createBackup(node, volume)).isEqualTo(30);
    var firstTime = Files.getLastModifiedTime(manifest);

    assertThat(PeerBackup.createBackup(cluster.getNode(relay.getName()), volume)).isEqualTo(30);
    assertThat(Files.getLastModifiedTime(manifest)).isEqualTo(firstTime);
    commitBlocks(60);
    // A stop writes the reference index.
    stopPeer(leaf);
    startPeer(leaf);
    commitBlocks(0);
    long startNanos = System.nanoTime();
    assertThat(PeerBackup.createBackup(node, volume, 1 << 20)).isEqualTo(90);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
    assertThat(Files.getLastModifiedTime(manifest)).isNotEqualTo(firstTime);
    NodeDirectory foreignPeer =
        cluster.getNode(chain.getGenesis().getPeers(2).getFirst().getName());
    assertThatThrownBy(() -> PeerBackup.createBackup(foreignPeer, volume))
        .hasMessageContaining("another organization");

    stopPeer(leaf);
    LocalFileSystem.INSTANCE.deleteRecursively(node.getDataDirectory());
    Files.createDirectories(node.getDataDirectory().resolve("lost+found"));
    PeerBackup.restoreBackup(volume, node);
    assertThat(node.getDataDirectory().resolve("reference-index")).isNotEmptyDirectory();
    assertThat(node.getDataDirectory().resolve("markers")).doesNotExist();
    areOldBlocksWithheld = true;
    startPeer(leaf);

    assertThat(runningPeers.get(leaf).context().getStatus().height()).isEqualTo(90);
    assertThat(runningPeers.get(leaf).context().getStatus().details().get("first_height"))
        .isEqualTo(1L);
  }

  @Test
  void damagedPeersThatNeedEachOthersWordValidateTheBlocksAgain() throws Exception {
    commitBlocks(18);
    for (NodeDefinition peer : List.of(leaf, relay)) {
      stopPeer(peer);
      Files.write(getBlockDirectory(peer).resolve("00000000000000000001.log"), new byte[0]);
    }

    // Only the other organization's peers run, whose word on the flags does not suffice.
    startPeer(leaf);
    startPeer(relay);
    commitBlocks(2);

    for (NodeDefinition peer : List.of(leaf, relay)) {
      var request = DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(1).build();
      assertThat(connectTo(peer).deliver(request).next()).isEqualTo(chain.getBlock(1));
      waitUntil(
          "the displaced segments are deleted",
          () ->
              getBlockDirectory(peer).toFile().list((_, name) -> name.endsWith(".displaced")).length
                  == 0);
    }
  }

  @Test
  void onlyPeerOfAnOrganizationBackfillsItsLogToRebuildItsState(@TempDir Path directory)
      throws Exception {
    stopNetwork();
    startNetwork(directory, 2, 1);
    commitBlocks(35);
    var request =
        DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(chain.getHeight()).build();
    List<StoredBlock> expected = new ArrayList<>();
    connectTo(chain.getGenesis().getPeers(2).getFirst())
        .deliverCommitted(request)
        .forEachRemaining(expected::add);
    stopPeer(relay);
    Files.delete(getBlockDirectory(relay).resolve("00000000000000000001.log"));
    LocalFileSystem.INSTANCE.deleteRecursively(getBlockDirectory(relay).resolveSibling("state"));

    startPeer(relay);

    assertThat(runningPeers.get(relay).context().getStatus().details().get("first_height"))
        .isEqualTo(1L);
    commitBlocks(2);
    assertThat(connectTo(relay).deliverCommitted(request))
        .toIterable()
        .containsExactlyElementsOf(expected);
  }

  @Test
  void failedStartRemainsTheReportedCause() throws Exception {
    stopPeer(leaf);
    var startFailure = new IllegalStateException("the start failed");

    try (NodeContext context = openContext(leaf)) {
      assertThatThrownBy(
              () ->
                  PeerNode.start(
                      context,
                      _ -> {
                        throw startFailure;
                      }))
          .isSameAs(startFailure);
      context.reportFatalError(new IllegalStateException("the ledger is closed"));
    }

    assertThat(fatalErrors).containsExactly(startFailure);
    fatalErrors.clear();
  }
}
