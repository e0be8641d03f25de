package org.wuhollow.consensus.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.OrdererEnvelope;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.ReplicationServiceGrpc;
import org.wuhollow.protocol.replication.VouchRequest;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.TransportLimits;

class OrdererNodeTest {
  private static final long TIMEOUT_SECONDS = 120;

  private record RunningNode(NodeContext context, OrdererNode node) {}

  @TempDir Path directory;
  private final Map<Integer, RunningNode> nodes = new TreeMap<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final Map<Integer, InMemoryFileSystem> fileSystems = new TreeMap<>();
  private final CompletableFuture<Throwable> fullDiskError = new CompletableFuture<>();
  private ClusterDirectory cluster;
  private NetworkConfiguration genesis;
  private Transport client;
  private Transport peer;
  private EmptyPeers emptyPeers;
  private final List<Transport> subscriberTransports = new ArrayList<>();

  @AfterEach
  void stopAll() {
    client.close();
    peer.close();
    subscriberTransports.forEach(Transport::close);
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    emptyPeers.close();
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "bft"})
  void ordersThroughUpdateEmptyDiskAndRestartOfAll(String plugin) throws Exception {
    startNetwork(plugin, 4);
    orderBundle(1, 1);
    long updateHeight = createOrderingStub(2).submitConfigurationUpdate(createUpdate()).getHeight();
    assertThat(updateHeight).isEqualTo(2);
    waitUntil(
        () -> nodes.values().stream().allMatch(running -> running.node().getStatus().epoch() == 1));
    orderBundle(3, 2);
    assertThat(
            RecoveryServiceGrpc.newBlockingStub(peer.getChannel(2))
                .withWaitForReady()
                .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .describeLedger(DescribeLedgerRequest.getDefaultInstance())
                .getConfigurationUpdatesList())
        .containsExactly(createUpdate().toByteString());

    stopNode(4);
    LocalFileSystem.INSTANCE.deleteRecursively(getNodeDirectory(4).getDataDirectory());
    startNode(4);
    orderBundle(4, 3);

    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    for (int id = 1; id <= 4; id++) {
      startNode(id);
    }
    orderBundle(2, 4);
    for (int id = 1; id <= 4; id++) {
      assertThat(readBundles(id, 5))
          .containsExactly(createBundle(1), createBundle(2), createBundle(3), createBundle(4));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotReadyWhileADiskOperationHangs(boolean blocksEventLoop) throws Exception {
    generateNetwork("bft", 1);
    CompletableFuture<Scheduler> scheduler = new CompletableFuture<>();
    NodeContext context =
        NodeContext.open(getNodeDirectory(1), Clock.systemUTC(), fatalErrors::add);
    var wiring =
        new OrdererNode.Wiring(
            environment -> {
              scheduler.complete(environment.scheduler());
              return environment;
            },
            UnaryOperator.identity(),
            UnaryOperator.identity(),
            UnaryOperator.identity());
    nodes.put(1, new RunningNode(context, OrdererNode.start(context, wiring)));
    waitUntil(() -> context.getStatus().isReady());
    CompletableFuture<Void> operation = new CompletableFuture<>();

    try {
      if (blocksEventLoop) {
        scheduler.join().execute(operation::join);
      } else {
        scheduler.join().executeBlocking(operation::join, () -> {});
      }
      waitUntil(() -> "disk".equals(context.getStatus().details().get("wait_reason")));
      assertThat(context.getStatus().isReady()).isFalse();
    } finally {
      operation.complete(null);
    }

    waitUntil(() -> context.getStatus().isReady());
  }

  @Test
  void idleOrdererNoticesAHungDisk() throws Exception {
    var fileSystem = new InMemoryFileSystem();
    fileSystems.put(1, fileSystem);
    startNetwork("bft", 1);
    NodeContext context = nodes.get(1).context();
    orderBundle(1, 1);
    // Lets the last writes of that block end. One that is later would only hide the fault.
    TimeUnit.SECONDS.sleep(3);

    // Every operation of the file system needs its monitor.
    synchronized (fileSystem) {
      waitUntil(() -> "disk".equals(context.getStatus().details().get("wait_reason")));
      assertThat(context.getStatus().isReady()).isFalse();
    }

    waitUntil(() -> context.getStatus().isReady());
  }

  @Test
  void refusesABundleThatPredatesAKeyRotation() throws Exception {
    startNetwork("raft", 1);
    orderBundle(1, 1);
    Configuration.Builder next = genesis.getMessage().toBuilder();
    next.getOrganizationsBuilder(0).addEncryptionKeys(EncryptionKey.generate().getPublicKey());
    var _ = createOrderingStub(1).submitConfigurationUpdate(signUpdate(next));
    var request = SubmitRequest.newBuilder().setBundle(createBundle(2));

    assertThat(submitRequest(1, request.setConfigurationNumber(0)).getMessage())
        .contains("predates configuration 1");
    assertThat(submitRequest(1, request.setConfigurationNumber(1)).getStatus())
        .isEqualTo(SubmitResponse.Status.ACCEPTED);
    assertThat(submitRequest(1, request.clearConfigurationNumber()).getStatus())
        .isEqualTo(SubmitResponse.Status.ACCEPTED);
  }

  @Test
  void refusesBadRequestsAndKeepsServing() throws Exception {
    startNetwork("raft", 1);
    orderBundle(1, 1);
    assertThat(submitBundle(1, ByteString.EMPTY).getStatus())
        .isEqualTo(SubmitResponse.Status.INVALID);
    assertStatus(
        Status.Code.FAILED_PRECONDITION,
        () ->
            createOrderingStub(1)
                .submitConfigurationUpdate(SignedConfigurationUpdate.getDefaultInstance()));
    assertStatus(
        Status.Code.INVALID_ARGUMENT,
        () -> createDeliveryStub(1).deliver(DeliverRequest.getDefaultInstance()).next());
    assertStatus(
        Status.Code.PERMISSION_DENIED,
        () ->
            ReplicationServiceGrpc.newBlockingStub(client.getChannel(1))
                .vouchForDisk(VouchRequest.getDefaultInstance()));

    assertStatus(
        Status.Code.PERMISSION_DENIED,
        () ->
            DeliveryServiceGrpc.newBlockingStub(client.getChannel(1))
                .deliver(DeliverRequest.newBuilder().setStartHeight(1).build())
                .next());

    ByteString nonce = ByteString.copyFromUtf8("nonce");
    HeadResponse head =
        createDeliveryStub(1).getHead(HeadRequest.newBuilder().setNonce(nonce).build());
    assertThat(head.getNonce()).isEqualTo(nonce);
    assertThat(head.getIsCurrent()).isTrue();
    assertThat(BlockVerifier.verifyHeader(genesis, head.getHead()).height()).isEqualTo(1);
  }

  @Test
  void keepsOnlyTheNewestStreamOfANode() throws Exception {
    startNetwork("raft", 1);
    orderBundle(1, 1);
    DeliverRequest request = DeliverRequest.newBuilder().setStartHeight(1).build();
    List<Iterator<Block>> streams = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      streams.add(createDeliveryStub(1).deliver(request));
      assertThat(streams.getLast().next().getPayloadsCount()).isEqualTo(1);
    }

    orderBundle(1, 2);
    assertThat(Batches.decode(streams.removeLast().next().getPayloads(0)))
        .contains(createBundle(2));
    streams.forEach(stream -> assertStatus(Status.Code.ABORTED, stream::next));
  }

  @Test
  void boundsTheSubscribersOfAnOrganization() throws Exception {
    // Each organization has 8 orderers, and each of those may have two streams.
    generateNetwork("raft", 32);
    int sourceId = 2;
    startNode(sourceId);
    DeliverRequest openEnded = DeliverRequest.newBuilder().setStartHeight(1).build();
    DeliverRequest range = openEnded.toBuilder().setEndHeight(1).build();
    for (NodeDefinition orderer : genesis.getOrderers()) {
      if (orderer.getOrganizationId() == 1) {
        openStreams(orderer.getId(), sourceId, List.of(openEnded, range));
      }
    }
    waitUntil(() -> getSubscriberCount(sourceId) == 16);

    assertThatThrownBy(() -> createDeliveryStub(sourceId).deliver(openEnded).next())
        .hasMessageContainingAll("RESOURCE_EXHAUSTED", "16 per organization");

    openStreams(/* ordererId= */ 3, sourceId, List.of(openEnded));
    waitUntil(() -> getSubscriberCount(sourceId) == 17);
  }

  @Test
  void malformedReplicationStopsNoOrderer() throws Exception {
    startNetwork("bft", 4);
    orderBundle(1, 1);
    stopNode(4);
    var emptyMessage = OrdererMessage.getDefaultInstance();
    List<Message> refusedRequests =
        List.of(
            // Field 1 of an envelope is a message, and this one is truncated.
            BytesValue.of(ByteString.copyFrom(new byte[] {0x12, 0x7f, 1})),
            BytesValue.of(ByteString.copyFrom(new byte[TransportLimits.MAX_REQUEST_BYTES])),
            OrdererEnvelope.newBuilder()
                .addAllMessages(
                    Collections.nCopies(TransportLimits.MAX_FIELD_COUNT + 1, emptyMessage))
                .build());
    List<Message> ignoredRequests =
        List.of(
            OrdererEnvelope.getDefaultInstance(),
            Int64Value.of(7),
            OrdererEnvelope.newBuilder()
                .addMessages(
                    emptyMessage.toBuilder().setConsensus(ByteString.copyFromUtf8("garbage")))
                .addAllMessages(Collections.nCopies(1_000, emptyMessage))
                .build());
    for (Message request : refusedRequests) {
      // A refusal can close the connection.
      try (Transport transport = openNodeTransport(getNodeDirectory(4))) {
        assertThatThrownBy(() -> sendEnvelope(transport.getChannel(1), request))
            .hasMessageMatching("(?s)(UNKNOWN|INTERNAL|RESOURCE_EXHAUSTED|CANCELLED).*");
      }
    }
    try (Transport transport = openNodeTransport(getNodeDirectory(4))) {
      ignoredRequests.forEach(request -> sendEnvelope(transport.getChannel(1), request));
    }
    assertStatus(
        Status.Code.PERMISSION_DENIED,
        () -> sendEnvelope(client.getChannel(1), OrdererEnvelope.getDefaultInstance()));
    orderBundle(2, 2);
  }

  @Test
  void vouchWithAnotherCredentialLeavesTheOrdererWaiting() throws Exception {
    startNetwork("bft", 4);
    orderBundle(1, 1);
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    for (int id = 1; id <= 3; id++) {
      startNode(id);
    }
    try (Transport otherOrderer = openNodeTransport(getNodeDirectory(4));
        Transport ownPeer =
            openNodeTransport(cluster.getNode(genesis.getPeers(1).getFirst().getName()))) {
      for (Transport transport : List.of(otherOrderer, ownPeer, client)) {
        for (int id = 1; id <= 3; id++) {
          var stub = ReplicationServiceGrpc.newBlockingStub(transport.getChannel(id));
          assertStatus(
              Status.Code.PERMISSION_DENIED,
              () -> stub.vouchForDisk(VouchRequest.getDefaultInstance()));
        }
      }
    }
    waitUntil(
        () ->
            nodes.values().stream()
                .allMatch(
                    running -> running.node().getStatus().awaitedOrdererIds().equals(List.of(4))));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600, 2_500})
  void fullDiskStopsTheOrdererAndNeedsNoRepair(int freeBytes) throws Exception {
    var disk = new InMemoryFileSystem();
    fileSystems.put(4, disk);
    startNetwork("bft", 4);
    orderBundle(4, 1);
    RunningNode full = nodes.remove(4);
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    for (int number = 2; number <= 10; number++) {
      orderBundle(1, number);
    }
    assertThat(fullDiskError.get(TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .hasStackTraceContaining("No space left");
    // The process halts without closing its files.
    var recoveredDisk = disk.copy();
    disk.setCapacityBytes(Long.MAX_VALUE);
    try (NodeContext _ = full.context()) {
      full.node().close();
    } catch (RuntimeException _) {
      // A log that has failed can refuse its last flush.
    }

    recoveredDisk.setCapacityBytes(Long.MAX_VALUE);
    fileSystems.put(4, recoveredDisk);
    startNode(4);
    orderBundle(4, 11);
    assertThat(readBundles(4, 11)).hasSize(11).isEqualTo(readBundles(1, 11));
  }

  @Test
  void startOnAFullDiskReportsOnlyThatCause() throws Exception {
    var disk = new InMemoryFileSystem();
    fileSystems.put(4, disk);
    startNetwork("bft", 4);
    orderBundle(4, 1);
    stopNode(4);
    disk.setCapacityBytes(disk.getUsedBytes());

    try (NodeContext context =
        NodeContext.open(getNodeDirectory(4), Clock.systemUTC(), disk, fatalErrors::add)) {
      assertThatThrownBy(() -> OrdererNode.start(context)).hasStackTraceContaining("No space left");
    }

    assertThat(fatalErrors).isEmpty();
  }

  private Transport openNodeTransport(NodeDirectory node) throws IOException {
    return new Transport(node.getCredentialFile(), () -> genesis, Clock.systemUTC());
  }

  private static void sendEnvelope(Channel channel, Message request) {
    var method = ReplicationServiceGrpc.getReplicateMethod();
    var _ =
        ClientCalls.blockingUnaryCall(
            channel,
            method.toBuilder(ProtoUtils.marshaller(request), method.getResponseMarshaller())
                .build(),
            CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS),
            request);
  }

  private void startNetwork(String plugin, int ordererCount) throws IOException {
    generateNetwork(plugin, ordererCount);
    for (int id = 1; id <= ordererCount; id++) {
      startNode(id);
    }
  }

  private void generateNetwork(String plugin, int ordererCount) throws IOException {
    cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(4)
                .setPeersPerOrganization(1)
                .setOrdererCount(ordererCount)
                .setOrderingPlugin(plugin));
    genesis = cluster.loadGenesisConfiguration();
    emptyPeers = new EmptyPeers(cluster);
    client = cluster.loadOrganization(genesis.getOrganizationName(1)).openTransport(() -> genesis);
    peer = openNodeTransport(cluster.getNode(genesis.getPeers(1).getFirst().getName()));
  }

  private void openStreams(int ordererId, int sourceId, List<DeliverRequest> requests)
      throws IOException {
    Transport transport = openNodeTransport(getNodeDirectory(ordererId));
    subscriberTransports.add(transport);
    var stub =
        DeliveryServiceGrpc.newBlockingStub(transport.getChannel(sourceId)).withWaitForReady();
    // A blocking stub starts an unread stream only on an established connection.
    var _ = stub.getHead(HeadRequest.getDefaultInstance());
    for (DeliverRequest request : requests) {
      var _ = stub.deliver(request);
    }
  }

  private int getSubscriberCount(int ordererId) {
    return (int)
        nodes
            .get(ordererId)
            .context()
            .getMeterRegistry()
            .get("wuhollow.orderer.backlog")
            .tag("queue", "subscribers")
            .gauge()
            .value();
  }

  private NodeDirectory getNodeDirectory(int id) {
    return cluster.getNode(genesis.findOrderer(id).getName());
  }

  private void startNode(int id) throws IOException {
    NodeContext context =
        fileSystems.containsKey(id)
            ? NodeContext.open(
                getNodeDirectory(id),
                Clock.systemUTC(),
                fileSystems.get(id),
                fullDiskError::complete)
            : NodeContext.open(getNodeDirectory(id), Clock.systemUTC(), fatalErrors::add);
    nodes.put(id, new RunningNode(context, OrdererNode.start(context)));
  }

  private void stopNode(int id) {
    RunningNode running = nodes.remove(id);
    running.node().close();
    running.context().close();
  }

  private SignedConfigurationUpdate createUpdate() throws IOException {
    Configuration.Builder next = genesis.getMessage().toBuilder();
    next.getLimitsBuilder().setBlockTimeoutMs(10);
    return signUpdate(next);
  }

  private SignedConfigurationUpdate signUpdate(Configuration.Builder next) throws IOException {
    ByteString update = UpdateRules.createUpdate(genesis, next.build()).toByteString();
    SignedConfigurationUpdate.Builder signed =
        SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (Organization organization : genesis.getOrganizations()) {
      signed.addApprovals(
          UpdateRules.createApproval(
              genesis.getNetworkId(),
              update,
              organization.getId(),
              cluster.loadOrganization(organization.getName()).loadAdminKey()));
    }
    return signed.build();
  }

  private static ByteString createBundle(int number) {
    return new ByteWriter().writeUvarint(1).writeUvarint(number).toByteString();
  }

  private void orderBundle(int ordererId, int number) throws Exception {
    waitUntil(
        () -> nodes.values().stream().allMatch(running -> running.node().getStatus().isCurrent()));
    long height = getHeight(ordererId);
    assertThat(submitBundle(ordererId, createBundle(number)).getStatus())
        .isEqualTo(SubmitResponse.Status.ACCEPTED);
    waitUntil(() -> nodes.keySet().stream().allMatch(id -> getHeight(id) > height));
  }

  private long getHeight(int ordererId) {
    return nodes.get(ordererId).node().getBlockSource().getHeight();
  }

  private SubmitResponse submitBundle(int ordererId, ByteString bundle) throws Exception {
    return submitRequest(ordererId, SubmitRequest.newBuilder().setBundle(bundle));
  }

  private SubmitResponse submitRequest(int ordererId, SubmitRequest.Builder request)
      throws Exception {
    CompletableFuture<SubmitResponse> response = new CompletableFuture<>();
    StreamObserver<SubmitRequest> requests =
        OrderingServiceGrpc.newStub(client.getChannel(ordererId))
            .withWaitForReady()
            .submit(
                new StreamObserver<>() {
                  @Override
                  public void onNext(SubmitResponse value) {
                    response.complete(value);
                  }

                  @Override
                  public void onError(Throwable cause) {
                    response.completeExceptionally(cause);
                  }

                  @Override
                  public void onCompleted() {}
                });
    requests.onNext(request.setRequestId(1).build());
    requests.onCompleted();
    return response.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Verifies the chain as a peer does. */
  private List<ByteString> readBundles(int ordererId, long endHeight) {
    Iterator<Block> blocks =
        createDeliveryStub(ordererId)
            .deliver(DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(endHeight).build());
    List<ByteString> bundles = new ArrayList<>();
    NetworkConfiguration configuration = genesis;
    Hash previousHash = genesis.getNetworkId();
    for (long height = 1; blocks.hasNext(); height++) {
      Block block = blocks.next();
      if (BlockVerifier.verifyBlock(configuration, block, height, previousHash).kind()
          == BlockHeader.Kind.CONFIGURATION) {
        configuration = configuration.applyUpdate(block.getPayloads(0));
      } else {
        block.getPayloadsList().forEach(batch -> bundles.addAll(Batches.decode(batch)));
      }
      previousHash = BlockHeader.computeHash(block.getSignedHeader().getHeader());
    }
    return bundles;
  }

  private OrderingServiceGrpc.OrderingServiceBlockingStub createOrderingStub(int ordererId) {
    return OrderingServiceGrpc.newBlockingStub(client.getChannel(ordererId))
        .withWaitForReady()
        .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private DeliveryServiceGrpc.DeliveryServiceBlockingStub createDeliveryStub(int ordererId) {
    return DeliveryServiceGrpc.newBlockingStub(peer.getChannel(ordererId))
        .withWaitForReady()
        .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private static void assertStatus(Status.Code expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            StatusRuntimeException.class,
            e -> assertThat(e.getStatus().getCode()).isEqualTo(expectedCode));
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(fatalErrors).isEmpty();
      assertThat(deadlineNanos - System.nanoTime())
          .as(
              () ->
                  "timeout at "
                      + nodes.values().stream().map(running -> running.node().getStatus()).toList())
          .isPositive();
      Thread.sleep(10);
    }
  }
}
