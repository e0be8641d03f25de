package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.SimulatedClientTest.assertAllCommitted;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.FakeNetwork.Completion;

class TailLatencyTest {
  private static TimedNetwork createWarmNetwork() {
    TimedNetwork network =
        new TimedNetwork(4, /* clientCount= */ 1, /* bundlingWindowMs= */ 100, /* seed= */ 1);
    network.runLoad(30, 10);
    return network;
  }

  @Test
  void leavesOwnPeerThatLagsLessThanTheCommitTimeout() {
    TimedNetwork network = createWarmNetwork();
    network.getPeer(11).lagMs = 700;
    assertAllCommitted(network.runLoad(30, 10), 700);
  }

  @Test
  void leavesBusyFirstPeerAndReturnsToItsClaims() {
    TimedNetwork network = createWarmNetwork();
    network.getPeer(11).queueDelayMs = 200;
    assertAllCommitted(network.runLoad(30, 10).subList(60, 300), 450);

    network.getPeer(11).queueDelayMs = 0;
    network.runLoad(30, 3);
    network.getPeer(11).proposalCount = 0;
    network.runLoad(30, 2);
    assertThat(network.getPeer(11).proposalCount).isEqualTo(60);
  }

  @Test
  void hedgesFewWatchesWhenAllPeersLag() {
    TimedNetwork network = createWarmNetwork();
    network.peers.forEach(peer -> peer.lagMs = 600);
    int earlierBundleCount = network.network.ledger.orderedBundles.size();
    network.runLoad(30, 10);
    int bundleCount = network.network.ledger.orderedBundles.size() - earlierBundleCount;
    assertThat(network.getPeer(12).requestCount).isBetween(2, bundleCount * 2 / 5);
  }

  @Test
  void noOperationWaitsForHandshakesWhenAllClientsStartToSpreadLoad() {
    TimedNetwork network =
        new TimedNetwork(4, /* clientCount= */ 100, /* bundlingWindowMs= */ 0, /* seed= */ 1);
    network.getPeer(22).handshakeCpuMs = 60;
    network.runLoad(100, 3);
    network.getPeer(21).utilizationPercent = 20;
    assertThat(network.runLoad(100, 15).stream().filter(item -> item.latencyMs() > 750))
        .hasSizeLessThan(15);
    assertThat(network.getPeer(22).proposalCount).isGreaterThan(30);
  }

  @Test
  void manyClientsKeepGoodputUnderOverload() {
    TimedNetwork network =
        new TimedNetwork(4, /* clientCount= */ 18, /* bundlingWindowMs= */ 0, /* seed= */ 1);
    // A quarter of the clients get a quarter of each peer: 100 proposals a second per organization.
    for (TimedPeer peer : network.peers) {
      peer.sessionCount = 72;
      peer.serviceTimePerProposalMs = 40;
    }
    network.runLoad(12, 10);
    List<Completion> lastTenSeconds = network.runLoad(216, 40).subList(216 * 30, 216 * 40);
    assertThat(
            lastTenSeconds.stream()
                .filter(
                    item -> item.outcome() instanceof Outcome.Committed && item.latencyMs() < 3_000)
                .count())
        .isGreaterThan(500);
  }
}
