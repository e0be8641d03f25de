package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.governance.ConfigurationDraft;
import org.wuhollow.governance.Endpoint;
import org.wuhollow.governance.Member;
import org.wuhollow.governance.NetworkInstaller;
import org.wuhollow.governance.NodeRequest;
import org.wuhollow.governance.UpdateProposal;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.OrdererWait;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.marker.MarkerState;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.peer.marker.MarkerService;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.UpdatesFile;

/** Separates the leaving orderer from the joining one in the middle of a replacement. */
class MembershipPartitionTest {
  private static final int ORGANIZATION_COUNT = 5;
  private static final int SUBMISSION_ROUND_COUNT = 15;

  private final Map<Integer, OrdererNode> nodes = new TreeMap<>();
  private final Map<Integer, List<AutoCloseable>> resourcesByNodeId = new LinkedHashMap<>();
  private final Map<Integer, NodeContext> peerContexts = new TreeMap<>();
  private final List<Transport> clients = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private volatile boolean isPartitioned;
  private volatile boolean isTriggerArmed;
  private volatile boolean arePeersSilent;

  @AfterEach
  void stopNodes() throws Exception {
    clients.forEach(Transport::close);
    for (int nodeId : List.copyOf(resourcesByNodeId.keySet()).reversed()) {
      stopNode(nodeId);
    }
    assertThat(fatalErrors).isEmpty();
  }

  /**
   * The last orderer leaves. The partition starts before the submission, or else with the first
   * message of an orderer that has installed the update. Silent peers hold markers, but show no
   * head until the partition ends.
   */
  @ParameterizedTest
  @CsvSource({
    "raft, 3, 1 3, true, false",
    "raft, 3, 1 3, false, false",
    "raft, 3, 1 3, false, true",
    "bft, 4, 1 2 4, true, false",
    "bft, 4, 1 2 4, false, false",
    "bft, 4, 1 2 4, false, true",
    "bft, 4, 1 4, false, false",
    "bft, 4, 1 4, false, true"
  })
  void atMostOneSideDecides(
      String plugin,
      int ordererCount,
      String oldSideText,
      boolean startsPartitioned,
      boolean startsWithSilentPeers,
      @TempDir Path root)
      throws Exception {
    Set<Integer> oldSide =
        Stream.of(oldSideText.split(" ", -1)).map(Integer::valueOf).collect(Collectors.toSet());
    ClusterDirectory cluster = generateNetwork(root, plugin, ordererCount);
    NetworkConfiguration genesis = cluster.loadGenesisConfiguration();
    startFounders(cluster, genesis, oldSide);
    if (startsWithSilentPeers) {
      restartFoundersBesideSilentPeers(cluster, genesis, oldSide);
    }
    NetworkConfiguration next = prepareReplacement(cluster, genesis);
    startNode(cluster.getNode("replacement"), oldSide);
    Transport oldClient = openClient(cluster, genesis);
    Transport newClient = openClient(cluster, next);

    isPartitioned = startsPartitioned;
    isTriggerArmed = true;
    var update =
        OrderingServiceGrpc.newFutureStub(oldClient.getChannel(1))
            .withWaitForReady()
            .submitConfigurationUpdate(next.listUpdates().getFirst());
    waitUntil(() -> isPartitioned);
    for (int round = 0; round < SUBMISSION_ROUND_COUNT; round++) {
      for (int id : nodes.keySet()) {
        submitBundle(genesis.findOrderer(id) == null ? newClient : oldClient, id, round);
      }
      Thread.sleep(200);
    }
    assertThat(
            nodes.keySet().stream()
                .filter(id -> hasOrderedBundle(nodes.get(id)))
                .map(oldSide::contains)
                .distinct())
        .hasSizeLessThan(2);

    isTriggerArmed = false;
    isPartitioned = false;
    arePeersSilent = false;
    assertThat(update.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).getHeight())
        .isPositive();
    assertAllMembersOrder(next, newClient);
    assertOneChain(genesis);
  }

  /**
   * The first orderer misses the update, so it rejoins together with the replacement. The others
   * are too few to confirm either, and both need the peers. One stopped peer delays nothing, unless
   * it is a raft orderer's only own peer.
   */
  @ParameterizedTest
  @CsvSource({"bft, 4, 0", "bft, 4, 1", "bft, 4, 4", "raft, 3, 0", "raft, 3, 1", "raft, 3, 4"})
  void founderRejoinsDuringReplacementWithoutOnePeer(
      String plugin, int ordererCount, int stoppedPeerIndex, @TempDir Path root) throws Exception {
    ClusterDirectory cluster = generateNetwork(root, plugin, ordererCount);
    NetworkConfiguration genesis = cluster.loadGenesisConfiguration();
    startFounders(cluster, genesis, Set.of());
    NetworkConfiguration next = prepareReplacement(cluster, genesis);
    Transport oldClient = openClient(cluster, genesis);
    submitBundle(oldClient, 1, 0);
    waitUntil(() -> nodes.values().stream().allMatch(MembershipPartitionTest::hasOrderedBundle));
    NodeDefinition founder = genesis.getOrderers().getFirst();
    waitUntil(
        () ->
            genesis.getPeers().stream()
                .allMatch(peer -> hasConfirmedMarker(cluster.getNode(peer.getName()), founder)));
    stopNode(founder.getId());
    NodeDefinition stoppedPeer = genesis.getPeers().get(stoppedPeerIndex);
    stopNode(stoppedPeer.getId());

    startNode(cluster.getNode("replacement"), Set.of());
    var _ =
        OrderingServiceGrpc.newBlockingStub(oldClient.getChannel(2))
            .withWaitForReady()
            .withDeadlineAfter(TestCluster.TIMEOUT)
            .submitConfigurationUpdate(next.listUpdates().getFirst());
    startNode(cluster.getNode(founder.getName()), Set.of());

    if (!genesis.isByzantine() && stoppedPeer.getOrganizationId() == founder.getOrganizationId()) {
      OrdererNode node = Objects.requireNonNull(nodes.get(founder.getId()));
      var expectedWait =
          new OrdererWait(OrdererWait.Reason.MARKER_PEERS, List.of(stoppedPeer.getId()));
      waitUntil(
          () ->
              node.getStatus().epoch() == 1 && expectedWait.equals(node.getStatus().currentWait()));
      assertThat(node.getStatus().isCurrent()).isFalse();
      startMarkerService(cluster.getNode(stoppedPeer.getName()), stoppedPeer.getOrganizationId());
    }
    assertAllMembersOrder(next, openClient(cluster, next));
    assertOneChain(genesis);
  }

  /** The first orderer then already refuses the leaving one, and no node has the update's block. */
  @ParameterizedTest
  @CsvSource({"raft, 3", "bft, 4"})
  void foundersRestartAndOrderAnUpdateThatOneHasInItsFileAlready(
      String plugin, int ordererCount, @TempDir Path root) throws Exception {
    ClusterDirectory cluster = generateNetwork(root, plugin, ordererCount);
    NetworkConfiguration genesis = cluster.loadGenesisConfiguration();
    startFounders(cluster, genesis, Set.of());
    stopFoundingOrderers(genesis);
    NetworkConfiguration next = prepareReplacement(cluster, genesis);
    UpdatesFile.recordUpdates(
        cluster.getNode(genesis.getOrderers().getFirst().getName()).path(), next);

    for (NodeDefinition orderer : genesis.getOrderers()) {
      startNode(cluster.getNode(orderer.getName()), Set.of());
    }
    waitUntil(() -> areReachableFoundersCurrent(genesis));
    startNode(cluster.getNode("replacement"), Set.of());
    var _ =
        OrderingServiceGrpc.newBlockingStub(openClient(cluster, genesis).getChannel(2))
            .withWaitForReady()
            .withDeadlineAfter(TestCluster.TIMEOUT)
            .submitConfigurationUpdate(next.listUpdates().getFirst());

    assertAllMembersOrder(next, openClient(cluster, next));
    assertOneChain(genesis);
  }

  /** The first and the leaving orderer have no connection, so neither can follow the other. */
  private boolean areReachableFoundersCurrent(NetworkConfiguration genesis) {
    int firstId = genesis.getOrderers().getFirst().getId();
    int leavingId = genesis.getOrderers().getLast().getId();
    ConsensusStatus consensus = Objects.requireNonNull(nodes.get(2)).getStatus().consensus();
    int excludedId = consensus != null && consensus.leaderId() == leavingId ? firstId : leavingId;
    return nodes.entrySet().stream()
        .allMatch(
            entry -> entry.getKey() == excludedId || entry.getValue().getStatus().isCurrent());
  }

  /** A provisional marker does not count after an update. The file's first bit marks it. */
  private static boolean hasConfirmedMarker(NodeDirectory peer, NodeDefinition orderer) {
    Path file = peer.getDataDirectory().resolve("markers").resolve("orderer-" + orderer.getId());
    try {
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      return bytes.length > 0 && bytes[0] >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ClusterDirectory generateNetwork(Path root, String plugin, int ordererCount)
      throws IOException {
    return NetworkGenerator.generate(
        root,
        new NetworkSpecification()
            .setOrganizationCount(ORGANIZATION_COUNT)
            .setPeersPerOrganization(1)
            .setOrdererCount(ordererCount)
            .setOrderingPlugin(plugin));
  }

  private void startFounders(
      ClusterDirectory cluster, NetworkConfiguration genesis, Set<Integer> oldSide)
      throws IOException, InterruptedException {
    for (NodeDefinition peer : genesis.getPeers()) {
      startMarkerService(cluster.getNode(peer.getName()), peer.getOrganizationId());
    }
    startFoundingOrderers(cluster, genesis, oldSide);
  }

  private void startFoundingOrderers(
      ClusterDirectory cluster, NetworkConfiguration genesis, Set<Integer> oldSide)
      throws IOException, InterruptedException {
    for (NodeDefinition orderer : genesis.getOrderers()) {
      startNode(cluster.getNode(orderer.getName()), oldSide);
    }
    waitUntil(() -> nodes.values().stream().allMatch(node -> node.getStatus().isCurrent()));
  }

  /** A network's first start waits for all peers, so they can be silent only at a later one. */
  private void restartFoundersBesideSilentPeers(
      ClusterDirectory cluster, NetworkConfiguration genesis, Set<Integer> oldSide)
      throws Exception {
    stopFoundingOrderers(genesis);
    arePeersSilent = true;
    startFoundingOrderers(cluster, genesis, oldSide);
  }

  private void stopFoundingOrderers(NetworkConfiguration genesis) throws Exception {
    waitUntil(
        () ->
            nodes.values().stream()
                .allMatch(node -> node.getStatus().markerState() == MarkerState.ACTIVE));
    for (NodeDefinition orderer : genesis.getOrderers()) {
      stopNode(orderer.getId());
    }
  }

  private void stopNode(int nodeId) throws Exception {
    for (AutoCloseable resource :
        Objects.requireNonNull(resourcesByNodeId.remove(nodeId)).reversed()) {
      resource.close();
    }
    nodes.remove(nodeId);
  }

  private void addResource(NodeContext owner, AutoCloseable resource) {
    resourcesByNodeId.computeIfAbsent(owner.getNodeId(), _ -> new ArrayList<>()).add(resource);
  }

  private void assertAllMembersOrder(NetworkConfiguration next, Transport newClient)
      throws InterruptedException {
    List<OrdererNode> members =
        next.getOrderers().stream()
            .map(orderer -> Objects.requireNonNull(nodes.get(orderer.getId())))
            .toList();
    waitUntil(
        () ->
            members.stream()
                .allMatch(node -> node.getStatus().isCurrent() && node.getStatus().epoch() == 1));
    long height =
        nodes.values().stream()
            .mapToLong(node -> node.getBlockSource().getHeight())
            .max()
            .orElseThrow();
    submitBundle(newClient, next.getOrderers().getLast().getId(), SUBMISSION_ROUND_COUNT);
    waitUntil(() -> members.stream().allMatch(node -> node.getBlockSource().getHeight() > height));
  }

  /** The replacement's own peer learns the update at once, since these peers receive no block. */
  private NetworkConfiguration prepareReplacement(
      ClusterDirectory cluster, NetworkConfiguration genesis) throws IOException {
    var member =
        new Member(
            cluster.loadOrganization(genesis.getOrganizationName(ORGANIZATION_COUNT)), cluster);
    var draft = new ConfigurationDraft(genesis.getMessage());
    draft.removeNode(genesis.getOrderers().getLast().getName());
    draft.addNode(
        member.getName(),
        member.createPendingNode(
            new NodeRequest(
                "replacement",
                NodeRole.ORDERER,
                new Endpoint("127.0.0.1", FreePorts.findRange(2)),
                "",
                Map.of())));
    UpdateProposal proposal = UpdateProposal.create(genesis, draft.build());
    for (String name : cluster.listOrganizationNames()) {
      proposal = proposal.approve(name, cluster.loadOrganization(name).loadAdminKey());
    }
    NetworkConfiguration next = genesis.applyUpdate(proposal.toSignedUpdate());
    var _ = new NetworkInstaller(member).installConfiguration(next);
    for (NodeDefinition peer : genesis.getPeers(ORGANIZATION_COUNT)) {
      Objects.requireNonNull(peerContexts.get(peer.getId())).setConfiguration(next);
    }
    return next;
  }

  /**
   * A new network waits for its marker peers. They also answer for their heads, since an orderer
   * that finds them silent rejoins after an early update, and then waits for them.
   */
  private void startMarkerService(NodeDirectory directory, int organizationId) throws IOException {
    NodeContext context = NodeContext.open(directory, Clock.systemUTC(), fatalErrors::add);
    addResource(context, context);
    peerContexts.put(context.getNodeId(), context);
    var service = new MarkerService(context, organizationId);
    addResource(context, service);
    var emptyLedger =
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
            if (arePeersSilent) {
              responses.onError(Status.UNAVAILABLE.asRuntimeException());
              return;
            }
            responses.onNext(HeadResponse.getDefaultInstance());
            responses.onCompleted();
          }
        };
    addResource(context, context.startServer(List.of(service, emptyLedger)));
  }

  private void startNode(NodeDirectory directory, Set<Integer> oldSide) throws IOException {
    NodeContext context = NodeContext.open(directory, Clock.systemUTC(), fatalErrors::add);
    addResource(context, context);
    boolean isFounder = context.getConfiguration().getNumber() == 0;
    UnaryOperator<OrdererEnvironment> addPartition =
        base ->
            new OrdererEnvironment(
                base.selfId(),
                base.genesisConfiguration(),
                base.settings(),
                base.consensusFactories(),
                base.signer(),
                base.scheduler(),
                (receiverId, message) -> {
                  if (isTriggerArmed && isFounder && context.getConfiguration().getNumber() == 1) {
                    isPartitioned = true;
                  }
                  if (!isTriggerArmed
                      || !isPartitioned
                      || oldSide.contains(base.selfId()) == oldSide.contains(receiverId)) {
                    base.sender().send(receiverId, message);
                  }
                },
                base.fileSystem(),
                base.dataDirectory(),
                base.random(),
                base.metrics());
    OrdererNode node =
        OrdererNode.start(
            context,
            new OrdererNode.Wiring(
                addPartition,
                UnaryOperator.identity(),
                UnaryOperator.identity(),
                UnaryOperator.identity()));
    addResource(context, node);
    nodes.put(context.getNodeId(), node);
  }

  private Transport openClient(ClusterDirectory cluster, NetworkConfiguration configuration)
      throws IOException {
    Transport transport =
        cluster
            .loadOrganization(configuration.getOrganizationName(1))
            .openTransport(() -> configuration);
    clients.add(transport);
    return transport;
  }

  /** The orderer may refuse the bundle, so the response is not read. */
  private static void submitBundle(Transport client, int ordererId, int round) {
    ByteString bundle =
        new ByteWriter().writeUvarint(1).writeUvarint(ordererId).writeUvarint(round).toByteString();
    var _ =
        ClientCalls.futureUnaryCall(
            client
                .getChannel(ordererId)
                .newCall(
                    OrderingServiceGrpc.getSubmitMethod(), CallOptions.DEFAULT.withWaitForReady()),
            SubmitRequest.newBuilder().setRequestId(1).setBundle(bundle).build());
  }

  private static boolean hasOrderedBundle(OrdererNode node) {
    BlockSource source = node.getBlockSource();
    return LongStream.rangeClosed(1, source.getHeight())
        .anyMatch(
            height ->
                BlockHeader.decode(
                            Objects.requireNonNull(source.readBlock(height))
                                .getSignedHeader()
                                .getHeader())
                        .kind()
                    == BlockHeader.Kind.BATCHES);
  }

  /** Replays each orderer's blocks from the genesis as a peer does. */
  private void assertOneChain(NetworkConfiguration genesis) throws InvalidBlockException {
    Map<Long, Hash> hashesByHeight = new HashMap<>();
    for (OrdererNode node : nodes.values()) {
      var verifier = new ChainVerifier(0, genesis.getNetworkId(), genesis);
      for (long height = 1; height <= node.getBlockSource().getHeight(); height++) {
        Hash hash =
            verifier
                .verifyNextBlock(Objects.requireNonNull(node.getBlockSource().readBlock(height)))
                .blockHash();
        assertThat(hash).isEqualTo(hashesByHeight.computeIfAbsent(height, _ -> hash));
      }
    }
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(fatalErrors).isEmpty();
      assertThat(deadlineNanos - System.nanoTime())
          .as(() -> "timeout at " + nodes.values().stream().map(OrdererNode::getStatus).toList())
          .isPositive();
      Thread.sleep(10);
    }
  }
}
