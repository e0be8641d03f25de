package org.wuhollow.peer.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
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
 * second in simulated time. journal/delivery-chains.md derives the costs.
 */
final class DeliverySimulation {
  private static final int ORDERER_COUNT = 7;
  private static final int PEERS_PER_ORGANIZATION = 4;
  private static final long BLOCK_INTERVAL_MS = 50;
  private static final long STEP_MS = 10;
  private static final int BLOCK_TRANSACTION_COUNT = 600;
  private static final double TRANSACTION_MS = 0.0075;
  private static final double STORAGE_MS_PER_BYTE = 3e-6;
  private static final double ROOT_MS = 0.05;

  /** The share of a core that does not depend on the rate, the JIT compiler included. */
  private static final double FIXED_SHARE = 0.35;

  /** Percentiles over all running peers, and maxima over all nodes of a role. */
  record Measurement(
      long deliveryP99Ms,
      long deliveryMaxMs,
      long operationP50Ms,
      long operationP99Ms,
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
  final long blockBytes;

  /** Enables the first feedback loop: each further endorser adds roots. */
  boolean isRootWindowUnscaled;

  /** Enables the second feedback loop: a peer takes its own lag for that of its source. */
  boolean isBackpressureCountedAsWaiting;

  boolean isIdle;
  long rootCount;

  private final Map<Integer, SimulatedNode> nodeById = new HashMap<>();
  private final List<SimulatedEndorsers> endorsers = new ArrayList<>();
  private final List<Long> blockTimesMs = new ArrayList<>();
  private final List<Double> validationTimesMs = new ArrayList<>();
  private final double endorsementShare;
  private long orderedRootCount;

  DeliverySimulation(int organizationCount, long seed) {
    random = new Random(seed);
    configuration = createConfiguration(organizationCount);
    blockBytes = BLOCK_TRANSACTION_COUNT * (organizationCount > 100 ? 650L : 400L);
    endorsementShare = organizationCount > 100 ? 0.16 : 0.27;
    configuration.getOrderers().forEach(orderer -> orderers.add(addNode(orderer)));
    orderers.forEach(orderer -> orderer.isReady = true);
    List<SimulatedNode> nodes = configuration.getPeers().stream().map(this::addNode).toList();
    nodes.forEach(node -> peers.add(new SimulatedPeer(node, this)));
    for (int index = 0; index < nodes.size(); index += PEERS_PER_ORGANIZATION) {
      List<SimulatedNode> members = nodes.subList(index, index + PEERS_PER_ORGANIZATION);
      endorsers.add(new SimulatedEndorsers(this, members, 18.0 / organizationCount));
    }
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

  double getValidationMs(long height) {
    return validationTimesMs.get((int) height - 1);
  }

  /** Returns how long the block after {@code height} has been final. */
  long getLagMs(long height) {
    return height < blockTimesMs.size() ? events.getTimeMs() - blockTimesMs.get((int) height) : 0;
  }

  /** Spreads the peers' speeds around {@code medianSpeed}; 6% of them also lose stolen time. */
  void drawSpeeds(double medianSpeed) {
    for (SimulatedPeer peer : peers) {
      double stolenShare = random.nextDouble() < 0.06 ? random.nextDouble(0.08, 0.3) : 0.02;
      peer.node.speed = medianSpeed * random.nextDouble(0.88, 1.12) * (1 - stolenShare);
    }
  }

  /** Runs without blocks until the peers are ready and have closed their first connections. */
  void runIdleStart() {
    isIdle = true;
    events.runFor(ChannelCache.IDLE_TIMEOUT_MS + 20_000);
    orderedRootCount = rootCount;
    isIdle = false;
  }

  void restartStoppedPeers() {
    peers.replaceAll(peer -> peer.node.isDown ? new SimulatedPeer(peer.node, this) : peer);
  }

  Measurement measureFor(long durationMs) {
    LongStream.Builder deliveryMs = LongStream.builder();
    LongStream.Builder operationMs = LongStream.builder();
    long startRootCount = rootCount;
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
      LongStream.generate(this::drawOperationMs).limit(20).forEach(operationMs);
    }
    long[] deliveries = deliveryMs.build().sorted().toArray();
    long[] operations = operationMs.build().sorted().toArray();
    return new Measurement(
        deliveries[(int) (deliveries.length * 0.99)],
        deliveries[deliveries.length - 1],
        operations[operations.length / 2],
        operations[(int) (operations.length * 0.99)],
        (rootCount - startRootCount) * 1_000 / durationMs,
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

  /** Bundling, the own endorser's root, two foreign roots, ordering, and the own peer's commit. */
  private long drawOperationMs() {
    SimulatedEndorsers own = endorsers.get(random.nextInt(endorsers.size()));
    long ownLagMs = getLagMs(own.drawEndorser().committedHeight);
    long foreignMs = 0;
    for (int i = 0; i < 2; i++) {
      SimulatedEndorsers foreign = endorsers.get(random.nextInt(endorsers.size()));
      long minHeightWaitMs =
          Math.max(0, getLagMs(foreign.drawEndorser().committedHeight) - ownLagMs - 100);
      long rootWaitMs = random.nextLong(foreign.getWindowMs());
      foreignMs = Math.max(foreignMs, minHeightWaitMs + rootWaitMs + random.nextLong(30, 80));
    }
    long ownMs = random.nextLong(100) + 15 + random.nextLong(own.getWindowMs());
    long commitMs = ownLagMs + random.nextLong(BLOCK_INTERVAL_MS);
    return ownMs + foreignMs + random.nextLong(110, 220) + commitMs;
  }

  private SimulatedNode addNode(NodeDefinition definition) {
    return nodeById.computeIfAbsent(definition.getId(), _ -> new SimulatedNode(definition, events));
  }

  private void finalizeBlock() {
    if (!isIdle) {
      blockTimesMs.add(events.getTimeMs());
      validationTimesMs.add(
          BLOCK_TRANSACTION_COUNT * TRANSACTION_MS
              + blockBytes * STORAGE_MS_PER_BYTE
              + (rootCount - orderedRootCount) * ROOT_MS);
      orderedRootCount = rootCount;
      for (SimulatedNode orderer : orderers) {
        orderer.committedHeight++;
        orderer.publishBlock();
      }
    }
    events.schedule(BLOCK_INTERVAL_MS, this::finalizeBlock);
  }

  private void validateBlocks() {
    for (int index = 0; index < peers.size(); index++) {
      SimulatedNode node = peers.get(index).node;
      double share = endorsers.get(index / PEERS_PER_ORGANIZATION).getShare(node);
      if (!node.isDown) {
        double freeShare = Math.max(0, node.speed - FIXED_SHARE - share * endorsementShare);
        peers.get(index).validateBlocks(STEP_MS * freeShare);
      }
    }
    events.schedule(STEP_MS, this::validateBlocks);
  }

  private static NetworkConfiguration createConfiguration(int organizationCount) {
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
        builder.addOrderers(createNode(nodeId++, id));
      }
      for (int index = 0; index < PEERS_PER_ORGANIZATION; index++) {
        builder.addPeers(createNode(nodeId++, id));
      }
    }
    builder.setNextOrganizationId(organizationCount + 1).setNextNodeId(nodeId);
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }

  private static NodeDefinition createNode(int id, int organizationId) {
    return TestChain.createNode(id, organizationId).toBuilder()
        .setSite("site" + organizationId % 4)
        .build();
  }
}
