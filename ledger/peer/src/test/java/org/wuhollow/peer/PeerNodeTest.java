package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.recovery.PeerBackup;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PrepareSnapshotResponse;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

/** Runs two organizations of two peers over TLS, below one scripted orderer. */
class PeerNodeTest {
  private record RunningPeer(NodeContext context, PeerNode node) {}

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final Map<NodeDefinition, RunningPeer> runningPeers = new HashMap<>();
  private final ScriptedOrderer orderer = new ScriptedOrderer();
  private final AtomicInteger forgedManifestCount = new AtomicInteger();
  private final Set<Long> signedFirstHeights = ConcurrentHashMap.newKeySet();
  private volatile boolean areOldBlocksWithheld;
  private ClusterDirectory cluster;
  private NodeContext ordererContext;
  private TestChain chain;
  private NodeDefinition relay;
  private NodeDefinition leaf;

  @BeforeEach
  void startDefaultNetwork(@TempDir Path directory) throws Exception {
    startNetwork(directory, 2);
  }

  private void startNetwork(Path directory, int peersPerOrganization) throws Exception {
    cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(2)
                .setPeersPerOrganization(peersPerOrganization)
                .setOrdererCount(1)
                .updateLimits(limits -> limits.setExpiryWindowBlocks(20))
                .setNodeSetting("log_segment_kib", 4)
                .setNodeSetting("catch_up_mode", "snapshot")
                .setContracts(List.of(TestChain.createContract())));
    Map<Integer, SigningKey> keyByNodeId = new HashMap<>();
    for (String name : cluster.listNodeNames()) {
      keyByNodeId.put(
          cluster.getNode(name).loadSettings().nodeId(), cluster.getNode(name).loadSigningKey());
    }
    ByteString genesis =
        ByteString.copyFrom(Files.readAllBytes(cluster.path().resolve("genesis.bin")));
    chain = new TestChain(genesis, keyByNodeId::get);
    relay = chain.getGenesis().getPeers(1).getLast();
    leaf = chain.getGenesis().getPeers(1).getFirst();
    ordererContext = openContext(chain.getGenesis().getOrderers().getFirst());
    ordererContext.startServer(List.of(orderer));
    for (NodeDefinition peer : chain.getGenesis().getPeers()) {
      startPeer(peer);
    }
  }

  @AfterEach
  void stopNetwork() {
    List.copyOf(runningPeers.keySet()).forEach(this::stopPeer);
    ordererContext.close();
    assertThat(fatalErrors).isEmpty();
  }

  private NodeContext openContext(NodeDefinition node) throws IOException {
    return NodeContext.open(cluster.getNode(node.getName()), Clock.systemUTC(), fatalErrors::add);
  }

  private void startPeer(NodeDefinition peer) throws IOException {
    NodeContext context = openContext(peer);
    runningPeers.put(
        peer,
        new RunningPeer(
            context,
            PeerNode.start(
                context,
                service ->
                    () ->
                        ServerInterceptors.intercept(
                            service, new StreamRefuser(), new ManifestForger(peer, context)))));
  }

  private void stopPeer(NodeDefinition peer) {
    RunningPeer running = runningPeers.remove(peer);
    running.node().close();
    running.context().close();
  }

  private void commitBlocks(int count) throws InterruptedException {
    int foreignPeerId = chain.getGenesis().getPeers(2).getFirst().getId();
    for (int i = 0; i < count; i++) {
      long height = chain.getHeight() + 1;
      chain.appendTransactions(
          new TestTransaction(0, height)
              .addWrite("open/a", height)
              .setEndorsers(relay.getId(), foreignPeerId));
      orderer.deliverBlocks();
    }
    for (RunningPeer peer : runningPeers.values()) {
      waitUntil(
          "the peer is current",
          () ->
              peer.context().getStatus().isReady()
                  && peer.context().getStatus().height() == chain.getHeight());
    }
    assertThat(
            runningPeers.values().stream()
                .map(peer -> peer.context().getStatus().commitHash())
                .distinct())
        .hasSize(1);
  }

  private void waitUntilLeafFollowsRelay() throws InterruptedException {
    NodeContext context = runningPeers.get(leaf).context();
    waitUntil(
        "the relay is the source",
        () -> context.getStatus().details().get("source_node_id").equals(relay.getId()));
  }

  private DeliveryServiceGrpc.DeliveryServiceBlockingStub connectTo(NodeDefinition peer) {
    return DeliveryServiceGrpc.newBlockingStub(
        ordererContext.getTransport().getChannel(peer.getId()));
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
    startNetwork(directory, 1);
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

  private Path getBlockDirectory(NodeDefinition peer) {
    return cluster.getNode(peer.getName()).getDataDirectory().resolve("blocks");
  }

  private final class StreamRefuser implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (areOldBlocksWithheld
          && "Deliver".equals(call.getMethodDescriptor().getBareMethodName())) {
        call.close(Status.UNAVAILABLE, new Metadata());
        return new ServerCall.Listener<>() {};
      }
      return next.startCall(call, headers);
    }
  }

  private final class ScriptedOrderer extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    private final Map<StreamObserver<Block>, Long> nextHeightByStream = new HashMap<>();

    synchronized void deliverBlocks() {
      nextHeightByStream.replaceAll(
          (stream, nextHeight) -> {
            long height = nextHeight;
            for (; height <= chain.getHeight(); height++) {
              stream.onNext(chain.getBlock(height));
            }
            return height;
          });
    }

    @Override
    public synchronized void deliver(DeliverRequest request, StreamObserver<Block> responses) {
      if (areOldBlocksWithheld && request.getStartHeight() <= chain.getHeight()) {
        responses.onError(Status.OUT_OF_RANGE.asException());
        return;
      }
      // With a handler, writing to a cancelled stream does not throw.
      ((ServerCallStreamObserver<Block>) responses).setOnCancelHandler(() -> {});
      nextHeightByStream.put(responses, request.getStartHeight());
      deliverBlocks();
    }

    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
      var response =
          HeadResponse.newBuilder()
              .setNonce(request.getNonce())
              .setIsCurrent(true)
              .setFirstHeight(1);
      if (chain.getHeight() > 0) {
        response.setHead(chain.getBlock(chain.getHeight()).getSignedHeader());
      }
      responses.onNext(response.build());
      responses.onCompleted();
    }
  }

  /** The other organization answers at once with a false manifest that has a right signature. */
  private final class ManifestForger implements ServerInterceptor {
    private final NodeDefinition peer;
    private final NodeContext context;

    ManifestForger(NodeDefinition peer, NodeContext context) {
      this.peer = peer;
      this.context = context;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      return next.startCall(
          new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
            @Override
            @SuppressWarnings("unchecked") // The forged response has the same type.
            public void sendMessage(R response) {
              boolean isForged =
                  response instanceof PrepareSnapshotResponse
                      && peer.getOrganizationId() != leaf.getOrganizationId();
              if (response instanceof PrepareSnapshotResponse prepared
                  && !prepared.getManifest().isEmpty()) {
                signedFirstHeights.add(
                    assertDoesNotThrow(() -> SnapshotManifest.parseFrom(prepared.getManifest()))
                        .getFirstHeight());
              }
              super.sendMessage(isForged ? (R) forgeResponse() : response);
            }
          },
          headers);
    }

    private PrepareSnapshotResponse forgeResponse() {
      forgedManifestCount.incrementAndGet();
      Hash networkId = chain.getGenesis().getNetworkId();
      ByteString manifest =
          SnapshotManifest.newBuilder()
              .setFormatVersion(PinnedSnapshot.FORMAT_VERSION)
              .setNetworkId(networkId.toByteString())
              .setHeight(chain.getHeight())
              .setCommitHash(networkId.toByteString())
              .build()
              .toByteString();
      return PrepareSnapshotResponse.newBuilder()
          .setManifest(manifest)
          .setSignature(context.getSigningKey().sign(SignatureDomain.SNAPSHOT, networkId, manifest))
          .build();
    }
  }
}
