package org.wuhollow.peer.sync;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.testsupport.EventQueue;

/**
 * Seven orderers and organizations of four one-core peers in four sites, at 12,000 transactions a
 * second in simulated time. journal/endorsement-latency.md derives the costs.
 */
final class DeliverySimulation {
  private static final int ORDERER_COUNT = 7;
  private static final int PEERS_PER_ORGANIZATION = 4;
  private static final long BLOCK_INTERVAL_MS = 25;
  private static final long STEP_MS = 10;
  private static final long BLOCK_TRANSACTION_COUNT =
      BLOCK_INTERVAL_MS * SimulatedLoad.OPERATIONS_PER_MS;
  private static final double TRANSACTION_MS = 0.01;
  private static final double CONFIDENTIAL_MS = 0.003;
  private static final long CONFIDENTIAL_BYTES = 100;
  private static final double STORAGE_MS_PER_BYTE = 3e-6;
  private static final double ROOT_MS = 0.055;
  private static final double ENDORSEMENT_MS = 0.0022;

  private static final double MEAN_PAUSE_MS = 17;
  private static final double MAX_MEAN_PAUSE_MS = 160;

  /** The share of a core that does not depend on the rate, the JIT compiler included. */
  private static final double FIXED_SHARE = 0.15;

  /** Percentiles over all running peers, and maxima over all nodes of a role. */
  record Measurement(
      long deliveryP99Ms,
      long deliveryMaxMs,
      long rootsPerSecond,
      long maxOrdererStreamCount,
      long maxPeerStreamCount,
      long ordererRequestsPerSecond,
      long ordererConnectionCount,
      long peerConnectionCount,
      long unreadyPeerCount) {}

  record Reporter(int organizationId, int ordererId) {}

  final EventQueue events = new EventQueue();
  final Random random;
  final NetworkConfiguration configuration;
  final List<SimulatedNode> orderers = new ArrayList<>();
  final List<SimulatedPeer> peers = new ArrayList<>();
  final Map<Reporter, Long> lastReportMs = new HashMap<>();

  final SimulatedLoad load;
  final Map<ModelParameter, Double> parameters = new EnumMap<>(ModelParameter.class);
  boolean isIdle;

  private final Map<Integer, SimulatedNode> nodeById = new HashMap<>();
  private final List<Long> blockTimesMs = new ArrayList<>();
  private final List<Double> validationTimesMs = new ArrayList<>();
  private long orderedRootCount;
  private long orderedEndorsementCount;
  private long orderingStallEndMs;

  /** Numbers the sites of an organization's orderer and peers. */
  record Placement(IntUnaryOperator ordererSite, IntBinaryOperator peerSite) {
    static final Placement ONE_SITE_PER_ORGANIZATION =
        new Placement(id -> id % 4, (id, _) -> id % 4);

    /** Each organization has two peers in each of two sites. The first sites have the orderers. */
    static Placement spreadOver(int siteCount, int ordererSiteCount) {
      return new Placement(
          id -> id % ordererSiteCount,
          (id, index) -> (index < 2 ? id : id + 1 + id / siteCount % (siteCount - 1)) % siteCount);
    }
  }

  DeliverySimulation(int organizationCount, long seed) {
    this(organizationCount, seed, Placement.ONE_SITE_PER_ORGANIZATION);
  }

  DeliverySimulation(int organizationCount, long seed, Placement placement) {
    random = new Random(seed);
    configuration = createConfiguration(organizationCount, placement);
    configuration.getOrderers().forEach(orderer -> orderers.add(addNode(orderer)));
    orderers.forEach(orderer -> orderer.isReady = true);
    List<SimulatedNode> nodes = configuration.getPeers().stream().map(this::addNode).toList();
    nodes.forEach(node -> peers.add(new SimulatedPeer(node, this)));
    load = new SimulatedLoad(this, Lists.partition(nodes, PEERS_PER_ORGANIZATION));
    events.schedule(BLOCK_INTERVAL_MS, this::finalizeBlock);
    events.schedule(STEP_MS, this::validateBlocks);
  }

  static long getLatencyMs(SimulatedNode first, SimulatedNode second) {
    return first.definition.getSite().equals(second.definition.getSite()) ? 1 : 20;
  }

  SimulatedNode getNode(int nodeId) {
    return Objects.requireNonNull(nodeById.get(nodeId));
  }

  Sources getSources(SimulatedPeer peer) {
    return Sources.forPeer(
        peer.node.getId(), configuration.getOrderers(), configuration.getPeers());
  }

  long getBlockBytes() {
    return BLOCK_TRANSACTION_COUNT
        * ((load.members.size() > 100 ? 710L : 500L)
            + (isEnabled(ModelParameter.CONFIDENTIAL) ? CONFIDENTIAL_BYTES : 0));
  }

  double getValidationMs(long height) {
    return validationTimesMs.get((int) height - 1);
  }

  /** Returns how long the block after {@code height} has been final. */
  long getLagMs(long height) {
    return height < blockTimesMs.size() ? events.getTimeMs() - blockTimesMs.get((int) height) : 0;
  }

  double getValue(ModelParameter parameter) {
    return parameters.getOrDefault(parameter, parameter.defaultValue);
  }

  boolean isEnabled(ModelParameter parameter) {
    return getValue(parameter) != 0;
  }

  /**
   * Makes speeds log-normal by organization, by peer and over time, and stalls ordering at random.
   */
  void startNoise(double medianSpeed) {
    for (List<SimulatedPeer> members : Lists.partition(peers, PEERS_PER_ORGANIZATION)) {
      double organizationSpeed = medianSpeed * Math.exp(random.nextGaussian(0, 0.07));
      members.forEach(
          peer ->
              varySpeed(
                  peer.node,
                  organizationSpeed * Math.exp(random.nextGaussian(0, 0.14)),
                  0,
                  new Random(random.nextLong())));
    }
    stallOrdering(new Random(random.nextLong()));
  }

  /** Has its own generator, so that all designs meet the same machines. */
  private void varySpeed(SimulatedNode node, double medianSpeed, double logFactor, Random noise) {
    node.speed = medianSpeed * Math.exp(logFactor);
    // One pause a second, which is longer on the machines that have more time stolen.
    long pauseMs =
        (long)
            (noise.nextExponential()
                * Math.min(MAX_MEAN_PAUSE_MS, MEAN_PAUSE_MS / Math.pow(node.speed, 4)));
    events.schedule(noise.nextLong(1_000), () -> node.pause(pauseMs));
    events.schedule(
        1_000,
        () -> varySpeed(node, medianSpeed, noise.nextGaussian(0.8 * logFactor, 0.085), noise));
  }

  private void stallOrdering(Random noise) {
    orderingStallEndMs = events.getTimeMs() + noise.nextLong(350);
    events.schedule(noise.nextLong(16_000), () -> stallOrdering(noise));
  }

  /** Passes the height of the bundle's block to {@code onOrdered}, before that block is final. */
  void orderBundle(LongConsumer onOrdered) {
    // Orderers are busier with the smaller bundles of more organizations.
    double queueMs = random.nextExponential() * load.members.size() / 8;
    long stallMs = Math.max(0, orderingStallEndMs - events.getTimeMs());
    events.schedule(
        random.nextLong(95, 175) + stallMs + (long) queueMs,
        () -> onOrdered.accept(blockTimesMs.size() + 1L));
  }

  /** Runs without blocks until the peers are ready and have closed their first connections. */
  void runIdleStart() {
    isIdle = true;
    events.runFor(ChannelCache.IDLE_TIMEOUT_MS + 20_000);
    isIdle = false;
  }

  /** Stops the site's nodes without closing their connections. */
  void cutPower(String site) {
    for (SimulatedNode orderer : orderers) {
      if (orderer.definition.getSite().equals(site)) {
        orderer.isDown = true;
        orderer.isSilent = true;
      }
    }
    peers.stream()
        .filter(peer -> peer.node.definition.getSite().equals(site))
        .forEach(peer -> peer.stop(true));
  }

  void restorePower() {
    for (SimulatedNode orderer : orderers) {
      if (orderer.isDown) {
        orderer.isDown = false;
        orderer.subscribers.clear();
      }
    }
    restartStoppedPeers();
  }

  void restartStoppedPeers() {
    peers.replaceAll(peer -> peer.node.isDown ? new SimulatedPeer(peer.node, this) : peer);
  }

  Measurement measureFor(long durationMs) {
    LongStream.Builder deliveryMs = LongStream.builder();
    long startRootCount = load.rootCount;
    long startRequestCount = orderers.getFirst().headRequestCount;
    long ordererStreamCount = 0;
    long peerStreamCount = 0;
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 40) {
      events.runFor(40);
      for (SimulatedNode orderer : orderers) {
        ordererStreamCount = Math.max(ordererStreamCount, orderer.subscribers.size());
      }
      for (SimulatedPeer peer : peers) {
        if (peer.node.isReady) {
          deliveryMs.add(getLagMs(peer.node.receivedHeight));
          peerStreamCount = Math.max(peerStreamCount, peer.node.subscribers.size());
        }
      }
    }
    long[] deliveries = deliveryMs.build().sorted().toArray();
    return new Measurement(
        deliveries[(int) (deliveries.length * 0.99)],
        deliveries[deliveries.length - 1],
        (load.rootCount - startRootCount) * 1_000 / durationMs,
        ordererStreamCount,
        peerStreamCount,
        (orderers.getFirst().headRequestCount - startRequestCount) * 1_000 / durationMs,
        orderers.stream().mapToLong(SimulatedNode::countConnections).max().orElseThrow(),
        peers.stream().mapToLong(peer -> peer.node.countConnections()).max().orElseThrow(),
        peers.stream().filter(peer -> !peer.node.isDown && !peer.node.isReady).count());
  }

  void recordRequest(SimulatedNode client, SimulatedNode server, HeadRequest request) {
    if (request.getCommittedHeight() > 0) {
      var reporter = new Reporter(client.definition.getOrganizationId(), server.getId());
      lastReportMs.put(reporter, events.getTimeMs());
    }
  }

  private SimulatedNode addNode(NodeDefinition definition) {
    return nodeById.computeIfAbsent(definition.getId(), _ -> new SimulatedNode(definition, events));
  }

  private void finalizeBlock() {
    if (!isIdle) {
      blockTimesMs.add(events.getTimeMs());
      validationTimesMs.add(
          BLOCK_TRANSACTION_COUNT
                  * (TRANSACTION_MS + getValue(ModelParameter.CONFIDENTIAL) * CONFIDENTIAL_MS)
              + getBlockBytes() * STORAGE_MS_PER_BYTE
              + (load.endorsementCount - orderedEndorsementCount) * ENDORSEMENT_MS
              + (load.rootCount - orderedRootCount)
                  * ROOT_MS
                  * getValue(ModelParameter.VERIFICATIONS_PER_ROOT));
      orderedRootCount = load.rootCount;
      orderedEndorsementCount = load.endorsementCount;
      for (SimulatedNode orderer : orderers) {
        orderer.committedHeight++;
        orderer.publishBlock();
      }
    }
    events.schedule(BLOCK_INTERVAL_MS, this::finalizeBlock);
  }

  private void validateBlocks() {
    for (SimulatedPeer peer : peers) {
      if (!peer.node.isDown) {
        peer.validateBlocks(STEP_MS * Math.max(0, peer.node.speed - FIXED_SHARE));
      }
    }
    events.schedule(STEP_MS, this::validateBlocks);
  }

  private static NetworkConfiguration createConfiguration(
      int organizationCount, Placement placement) {
    Genesis.Builder genesis = TestChain.createGenesis();
    Configuration.Builder builder =
        genesis.getConfigurationBuilder().clearOrganizations().clearPeers().clearOrderers();
    int nodeId = 1;
    for (int id = 1; id <= organizationCount; id++) {
      builder.addOrganizations(
          Organization.newBuilder()
              .setId(id)
              .setName("member" + id)
              .addAdminKeys(TestChain.getKey(-id).getVerifyingKey().getBytes()));
      if (id <= ORDERER_COUNT) {
        builder.addOrderers(createNode(nodeId++, id, placement.ordererSite().applyAsInt(id)));
      }
      for (int index = 0; index < PEERS_PER_ORGANIZATION; index++) {
        builder.addPeers(createNode(nodeId++, id, placement.peerSite().applyAsInt(id, index)));
      }
    }
    builder.setNextOrganizationId(organizationCount + 1).setNextNodeId(nodeId);
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }

  private static NodeDefinition createNode(int id, int organizationId, int siteNumber) {
    return TestChain.createNode(id, organizationId).toBuilder()
        .setSite("site" + siteNumber)
        .build();
  }
}
