package org.wuhollow.orderer.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.FailureText;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.orderer.EquivocationArchive;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererListener;
import org.wuhollow.orderer.OrdererStatus;
import org.wuhollow.orderer.OrdererWait;
import org.wuhollow.orderer.catchup.DiscardedChain;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.rpc.AnnouncementEndpoint;
import org.wuhollow.orderer.rpc.BundleReceiver;
import org.wuhollow.orderer.rpc.DeliveryEndpoint;
import org.wuhollow.orderer.rpc.EventLoop;
import org.wuhollow.orderer.rpc.GrpcMarkerClient;
import org.wuhollow.orderer.rpc.GrpcPeerLedgerClient;
import org.wuhollow.orderer.rpc.InboundLinks;
import org.wuhollow.orderer.rpc.OrderingEndpoint;
import org.wuhollow.orderer.rpc.ReplicationEndpoint;
import org.wuhollow.orderer.rpc.StreamMessageSender;
import org.wuhollow.orderer.rpc.UpdateEndpoint;
import org.wuhollow.orderer.runtime.Ed25519Signer;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.transport.RpcServer;

/** A running orderer: the {@link Orderer} core on real threads, files and gRPC. */
public final class OrdererNode implements AutoCloseable {
  private static final int HEAP_PER_BLOCK_CACHE = 16;

  /**
   * The replaceable parts of a node.
   *
   * @param environmentDecorator may replace the sender, the plugins or any other input of the core
   * @param deliveryDecorator may replace the blocks that subscribers get
   * @param submissionDecorator may replace the bundles that reach the core
   * @param wasteDecorator may replace the waste that peers report
   */
  public record Wiring(
      UnaryOperator<OrdererEnvironment> environmentDecorator,
      UnaryOperator<BlockSource> deliveryDecorator,
      UnaryOperator<BundleReceiver> submissionDecorator,
      UnaryOperator<List<PayloadWaste>> wasteDecorator) {
    public static final Wiring STANDARD =
        new Wiring(
            UnaryOperator.identity(),
            UnaryOperator.identity(),
            UnaryOperator.identity(),
            UnaryOperator.identity());

    /**
     * For a network that the caller has just generated, and that no earlier run can have changed.
     */
    public static final Wiring SCRATCH =
        new Wiring(
            environment ->
                environment.withSettings(environment.settings().withAnnouncementTimeoutMs(0)),
            UnaryOperator.identity(),
            UnaryOperator.identity(),
            UnaryOperator.identity());
  }

  private static final long STOP_PREPARATION_TIMEOUT_MS = 1_000;

  private final NodeContext context;
  private final EventLoop loop;
  private final InboundLinks inboundLinks;
  private final Orderer orderer;
  private final DeliveryEndpoint delivery;
  private final BundleReceiver bundleReceiver;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private @Nullable RpcServer server;
  private @Nullable DiskProbe diskProbe;

  private OrdererNode(NodeContext context, EventLoop loop, Wiring wiring) {
    this.context = context;
    this.loop = loop;
    inboundLinks = new InboundLinks(loop, this::handleMessage);
    OrdererEnvironment environment =
        wiring.environmentDecorator().apply(createEnvironment(context, loop, inboundLinks));
    orderer =
        new Orderer(
            environment,
            new GrpcMarkerClient(context.getTransport(), loop),
            new GrpcPeerLedgerClient(context.getTransport(), loop),
            new Listener());
    delivery =
        new DeliveryEndpoint(
            context.getNodeId(),
            wiring.deliveryDecorator().apply(orderer.getBlockSource()),
            orderer,
            wiring.wasteDecorator(),
            context::getConfiguration,
            loop,
            environment.metrics());
    bundleReceiver = wiring.submissionDecorator().apply(orderer::submitBundle);
  }

  /** Starts an orderer with the consensus plugins on the class path. */
  public static OrdererNode start(NodeContext context) throws IOException {
    return start(context, Wiring.STANDARD);
  }

  /** Returns once the port is open, which is before the orderer is current. */
  public static OrdererNode start(NodeContext context, Wiring wiring) throws IOException {
    EventLoop loop =
        new EventLoop(
            context.getClock(), cause -> context.reportFatalError(addRemedy(context, cause)));
    OrdererNode node = null;
    try {
      node = new OrdererNode(context, loop, wiring);
      loop.runAndWait(node::startServing);
      return node;
    } catch (RuntimeException e) {
      Throwable failure = addRemedy(context, e);
      if (node != null) {
        context.abortStart(node, failure);
      }
      loop.close();
      if (failure instanceof IOException damage) {
        throw damage;
      }
      if (e instanceof UncheckedIOException) {
        throw new IOException(e.getMessage(), e);
      }
      throw e;
    }
  }

  private static Throwable addRemedy(NodeContext context, Throwable failure) {
    if (FailureText.listCauses(failure).noneMatch(DamagedFileException.class::isInstance)) {
      return failure;
    }
    return new IOException(
        "%s. To fetch the data from the other orderers, move %s away and restart the node."
            .formatted(failure.getMessage(), context.getDataDirectory()),
        failure);
  }

  private void handleMessage(int senderId, OrdererMessage message) {
    orderer.handleMessage(senderId, message);
  }

  private static OrdererEnvironment createEnvironment(
      NodeContext context, EventLoop loop, InboundLinks inboundLinks) {
    OrdererMetrics metrics = new OrdererMetrics(context.getMeterRegistry());
    long cacheBytes =
        Math.min(
            OrdererSettings.DEFAULT.blockCacheBytes(),
            Runtime.getRuntime().maxMemory() / HEAP_PER_BLOCK_CACHE);
    return new OrdererEnvironment(
        context.getNodeId(),
        context.getGenesisConfiguration(),
        OrdererSettings.DEFAULT
            .withBlockCacheBytes(cacheBytes)
            .withRetainedSegmentCount(context.getSettings().retainedSegments())
            .withSegmentBytes(context.getSettings().getLogSegmentBytes()),
        ServiceLoader.load(ConsensusFactory.class).stream()
            .map(ServiceLoader.Provider::get)
            .toList(),
        new Ed25519Signer(
            context.getGenesisConfiguration().getNetworkId(), context.getSigningKey()),
        loop,
        new StreamMessageSender(
            context.getNodeId(), context.getTransport(), inboundLinks, loop, metrics),
        context.getFileSystem(),
        context.getDataDirectory(),
        new SecureRandom(),
        metrics);
  }

  /** Runs as one task of the event loop, so that no request precedes the core's start. */
  private void startServing() {
    context.setConfiguration(orderer.getConfiguration());
    orderer.setLatestKnownConfiguration(context.getConfiguration());
    var announcements = new AnnouncementEndpoint(orderer, loop);
    context.getTransport().setHeaderListener(announcements::acceptHeaders);
    try {
      orderer.setDiscardedChain(
          DiscardedChain.readFile(context.getDirectory().path(), context.getClock().instant()));
      server =
          context.startServer(
              List.of(
                  new OrderingEndpoint(orderer, bundleReceiver, loop),
                  new ReplicationEndpoint(
                      context.getNodeId(), orderer, inboundLinks, loop, context::getConfiguration),
                  new UpdateEndpoint(orderer.getBlockSource()),
                  announcements,
                  delivery));
      orderer.start();
      diskProbe = new DiskProbe(context.getFileSystem(), context.getDataDirectory(), loop);
      diskProbe.scheduleProbe();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    context.setStatusSupplier(this::createNodeStatus);
  }

  /** The core cannot report a hung disk itself, since that can block its event loop. */
  public OrdererStatus getStatus() {
    OrdererStatus status = orderer.getStatus();
    return loop.isStalled()
        ? status.withWait(new OrdererWait(OrdererWait.Reason.DISK, List.of()))
        : status;
  }

  public BlockSource getBlockSource() {
    return orderer.getBlockSource();
  }

  private NodeStatus createNodeStatus() {
    OrdererStatus status = getStatus();
    ConsensusStatus consensus = status.consensus();
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("phase", describePhase(status));
    details.put("configuration_number", status.epoch());
    details.put("first_height", getBlockSource().getFirstHeight());
    details.put("waiting_for", status.listAwaitedOrdererNames(context.getConfiguration()));
    OrdererWait wait = status.currentWait();
    if (wait != null) {
      details.put("waiting_for_peers", status.listAwaitedPeerNames(context.getConfiguration()));
      details.put("wait_reason", wait.reason().name().toLowerCase(Locale.ROOT));
      details.put("wait_description", wait.reason().getDescription());
    }
    details.put("is_throttling", status.isThrottling());
    details.put("markers", status.markerState().name().toLowerCase(Locale.ROOT));
    if (consensus != null) {
      details.put("consensus_role", consensus.role().name().toLowerCase(Locale.ROOT));
      details.put("view", consensus.view());
      details.put("leader", consensus.leaderId() == 0 ? "" : getOrdererName(consensus.leaderId()));
    }
    details.put(
        "equivocations", orderer.getEquivocations().stream().map(this::describeProof).toList());
    boolean isLeader = consensus != null && consensus.role() == ConsensusStatus.Role.LEADER;
    return new NodeStatus(status.isReady(), getBlockSource().getHeight(), null, isLeader, details);
  }

  private static String describePhase(OrdererStatus status) {
    ConsensusStatus consensus = status.consensus();
    if (!status.isInConfiguration()) {
      return "not_in_configuration";
    }
    if (consensus == null || !consensus.isRejoinComplete()) {
      return "rejoining";
    }
    if (!status.isCurrent()) {
      return "catching_up";
    }
    return status.isReady() ? "current" : "blocked";
  }

  private Map<String, Object> describeProof(EquivocationArchive.Entry entry) {
    ConsensusStatus.EquivocationProof proof = entry.proof();
    Base64.Encoder encoder = Base64.getEncoder();
    return Map.of(
        "orderer", getOrdererName(proof.ordererId()),
        "configuration_number", entry.epoch(),
        "view", proof.view(),
        "first_message", encoder.encodeToString(proof.firstMessage().toByteArray()),
        "second_message", encoder.encodeToString(proof.secondMessage().toByteArray()));
  }

  private String getOrdererName(int ordererId) {
    NodeDefinition definition = context.getConfiguration().findOrderer(ordererId);
    return definition == null ? "orderer #" + ordererId : definition.getName();
  }

  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    if (!loop.isStopped()) {
      waitUntilReadyToStop();
    }
    if (server != null) {
      server.close();
    }
    delivery.close();
    loop.stop();
    try (var _ = diskProbe;
        loop) {
      loop.runAndWait(orderer::close);
    }
  }

  private void waitUntilReadyToStop() {
    CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    loop.execute(() -> orderer.prepareStop(() -> readiness.complete(true)));
    readiness.completeOnTimeout(false, STOP_PREPARATION_TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
  }

  private final class Listener implements OrdererListener {
    @Override
    public void onFinalBlock(long height, Block block) {
      delivery.notifySubscribers(block.getSerializedSize());
    }

    @Override
    public void onConfiguration(NetworkConfiguration configuration) {
      context.setConfiguration(configuration);
    }
  }
}
