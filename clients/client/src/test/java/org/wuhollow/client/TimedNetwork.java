package org.wuhollow.client;

import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.config.NetworkConfiguration;

/** Organizations of four {@link TimedPeer}s at four sites, and clients of organization 1. */
final class TimedNetwork {
  static final long NORMAL_LAG_MS = 40;
  private static final int PEERS_PER_ORGANIZATION = 4;
  private static final int ORDERER_ID_BASE = 5_000;
  private static final long ORDERING_DELAY_MS = 150;
  private static final long[] ONE_WAY_LATENCIES_MS = {30, 1, 10, 20};

  final FakeNetwork network = new FakeNetwork();
  final SimulatedEventLoop loop = network.loop;
  final List<TimedPeer> peers = new ArrayList<>();
  private final int organizationCount;
  private final SplittableRandom random;
  final List<LedgerClient> clients;
  private int operationCount;

  TimedNetwork(int organizationCount, int clientCount, int bundlingWindowMs, long seed) {
    this.organizationCount = organizationCount;
    this.random = new SplittableRandom(seed);
    NetworkConfiguration genesis =
        TestConfigurations.createGenesis(
            organizationCount, PEERS_PER_ORGANIZATION, ORDERER_ID_BASE);
    network.ledger.configuration = genesis;
    for (var definition : genesis.getMessage().getPeersList()) {
      TimedPeer peer = new TimedPeer(loop, network.ledger, definition.getId());
      peer.latencyMs =
          ONE_WAY_LATENCIES_MS[definition.getOrganizationId() % ONE_WAY_LATENCIES_MS.length];
      peer.lagMs = NORMAL_LAG_MS;
      peer.bundlingWindowMs = bundlingWindowMs;
      network.peers.put(definition.getId(), peer);
      peers.add(peer);
    }
    for (var definition : genesis.getOrderers()) {
      network.getOrderer(definition.getId()).orderingDelayMs = ORDERING_DELAY_MS;
    }
    clients =
        IntStream.range(0, clientCount)
            .mapToObj(_ -> network.openClient(genesis, 1, random.nextLong()))
            .toList();
    deliverBlocks(0);
  }

  TimedPeer getPeer(int peerId) {
    return (TimedPeer) network.getPeer(peerId);
  }

  /** Sends Poisson arrivals that each need one other organization, and waits for the outcomes. */
  List<Completion> runLoad(int ratePerSecond, int durationS) {
    List<CompletableFuture<Completion>> futures = new ArrayList<>();
    double arrivalMs = (double) loop.getTimeMs();
    for (int count = 0; count < ratePerSecond * durationS; count++) {
      arrivalMs += random.nextExponential() * 1_000 / ratePerSecond;
      loop.advanceTime((long) arrivalMs - loop.getTimeMs());
      String guard = Integer.toString(random.nextInt(2, organizationCount + 1));
      // The prefix makes organization 1 the key's arbiter.
      futures.add(
          network.submit(
              clients.get(random.nextInt(clients.size())),
              createIncrement("1/k" + operationCount++, "guard", guard)));
    }
    return futures.stream().map(loop::await).toList();
  }

  /** Adds the blocks that the clients of other organizations would cause. */
  private void deliverBlocks(long deliveredHeight) {
    long height =
        Math.max(network.ledger.height, deliveredHeight + (network.ledger.isStalled ? 0 : 1));
    network.ledger.height = height;
    peers.forEach(peer -> peer.receiveBlock(height));
    loop.schedule(FakeLedger.BLOCK_INTERVAL_MS, () -> deliverBlocks(height));
  }
}
