package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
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
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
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
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.PrepareSnapshotResponse;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.RpcServer;

/** Runs peers over TLS, below one scripted orderer. */
abstract class PeerNetworkTestBase {
  record RunningPeer(NodeContext context, PeerNode node) {}

  final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  final Map<NodeDefinition, RunningPeer> runningPeers = new HashMap<>();
  final ScriptedOrderer orderer = new ScriptedOrderer();
  final AtomicInteger forgedManifestCount = new AtomicInteger();
  final Set<Long> signedFirstHeights = ConcurrentHashMap.newKeySet();
  final NetworkSpecification specification = new NetworkSpecification();
  volatile boolean areOldBlocksWithheld;
  volatile boolean isLeafHeadWithheld;
  final Set<String> refusedPeerMethods = ConcurrentHashMap.newKeySet();
  final Map<Integer, SigningKey> keyByNodeId = new HashMap<>();
  ClusterDirectory cluster;
  NodeContext ordererContext;
  RpcServer ordererServer;
  volatile TestChain chain;
  NodeDefinition relay;
  NodeDefinition leaf;

  void startNetwork(Path directory, int organizationCount, int peersPerOrganization)
      throws Exception {
    cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            specification
                .setOrganizationCount(organizationCount)
                .setPeersPerOrganization(peersPerOrganization)
                .setOrdererCount(1)
                .updateLimits(limits -> limits.setExpiryWindowBlocks(20))
                .setNodeSetting("log_segment_kib", 4)
                .setNodeSetting("catch_up_mode", "snapshot")
                .setContracts(List.of(TestChain.createContract())));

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
    ordererServer = ordererContext.startServer(List.of(orderer));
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

  NodeContext openContext(NodeDefinition node) throws IOException {
    return NodeContext.open(cluster.getNode(node.getName()), Clock.systemUTC(), fatalErrors::add);
  }

  void startPeer(NodeDefinition peer) throws IOException {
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
                            service, new StreamRefuser(peer), new ManifestForger(peer, context)))));
  }

  void stopPeer(NodeDefinition peer) {
    RunningPeer running = runningPeers.remove(peer);
    running.node().close();
    running.context().close();
  }

  SignedConfigurationUpdate approveFirstUpdate(Configuration.Builder next) throws Exception {
    NetworkConfiguration genesis = chain.getGenesis();
    var update =
        SignedConfigurationUpdate.newBuilder()
            .setUpdate(UpdateRules.createUpdate(genesis, next.build()).toByteString());
    for (Organization member : genesis.getOrganizations()) {
      update.addApprovals(
          UpdateRules.createApproval(
              genesis.getNetworkId(),
              update.getUpdate(),
              member.getId(),
              cluster.loadOrganization(member.getName()).loadAdminKey()));
    }
    return update.build();
  }

  void commitBlocks(int count) throws InterruptedException {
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

  void waitUntilLeafFollowsRelay() throws InterruptedException {
    NodeContext context = runningPeers.get(leaf).context();
    waitUntil(
        "the relay is the source",
        () -> context.getStatus().details().get("source_node_id").equals(relay.getId()));
  }

  DeliveryServiceGrpc.DeliveryServiceBlockingStub connectTo(NodeDefinition peer) {
    return DeliveryServiceGrpc.newBlockingStub(
        ordererContext.getTransport().getChannel(peer.getId()));
  }

  Path getBlockDirectory(NodeDefinition peer) {
    return cluster.getNode(peer.getName()).getDataDirectory().resolve("blocks");
  }

  NodeDirectory getDirectory(NodeDefinition peer) {
    return cluster.getNode(peer.getName());
  }

  Path getArchiveDirectory(NodeDefinition peer) {
    return getBlockDirectory(peer).resolveSibling("archive");
  }

  Object getDetail(NodeDefinition peer, String name) {
    return runningPeers.get(peer).context().getStatus().details().get(name);
  }

  void wipePeer(NodeDefinition peer) throws IOException {
    stopPeer(peer);
    LocalFileSystem.INSTANCE.deleteRecursively(getDirectory(peer).getDataDirectory());
  }

  static List<Path> listSegments(Path directory) {
    String[] names = directory.toFile().list((_, name) -> name.endsWith(".log"));
    return names == null ? List.of() : Stream.of(names).sorted().map(directory::resolve).toList();
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    // Nodes can share a file through hard links.
    Files.delete(file);
    Files.write(file, content);
  }

  /** For a peer that retains one sealed segment. */
  void waitUntilArchived(NodeDefinition peer) throws InterruptedException {
    waitUntil(
        "the old segments are archived", () -> listSegments(getBlockDirectory(peer)).size() <= 2);
  }

  void waitUntilAllBlocksAreServed(NodeDefinition peer) throws InterruptedException {
    var request =
        DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(chain.getHeight()).build();
    List<Block> blocks = new ArrayList<>();
    waitUntil(
        "the peer serves every block",
        () -> {
          blocks.clear();
          try {
            connectTo(peer)
                .deliverCommitted(request)
                .forEachRemaining(stored -> blocks.add(stored.getBlock()));
            return true;
          } catch (StatusRuntimeException e) {
            return false;
          }
        });
    assertThat(blocks)
        .isEqualTo(LongStream.rangeClosed(1, chain.getHeight()).mapToObj(chain::getBlock).toList());
  }

  private final class StreamRefuser implements ServerInterceptor {
    private final NodeDefinition peer;

    StreamRefuser(NodeDefinition peer) {
      this.peer = peer;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String method = call.getMethodDescriptor().getBareMethodName();
      if (refusedPeerMethods.contains(method)
          || (areOldBlocksWithheld && "Deliver".equals(method))
          || (isLeafHeadWithheld && peer.equals(leaf) && "GetHead".equals(method))) {
        call.close(Status.UNAVAILABLE, new Metadata());
        return new ServerCall.Listener<>() {};
      }
      return next.startCall(call, headers);
    }
  }

  final class ScriptedOrderer extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    private final Map<StreamObserver<Block>, Long> nextHeightByStream = new HashMap<>();

    /** If not null, its header is the head that the leaf gets. */
    volatile Block headForLeaf;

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
      Block otherHead = headForLeaf;
      if (otherHead != null && CallerIdentity.getCurrent().nodeId() == leaf.getId()) {
        response.setHead(otherHead.getSignedHeader());
      } else if (chain.getHeight() > 0) {
        response.setHead(chain.getBlock(chain.getHeight()).getSignedHeader());
      }
      responses.onNext(response.build());
      responses.onCompleted();
    }
  }

  /** Organization 2 answers at once with a false manifest that has a right signature. */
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
                  response instanceof PrepareSnapshotResponse && peer.getOrganizationId() == 2;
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
