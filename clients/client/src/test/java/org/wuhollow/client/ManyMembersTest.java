package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;

/** A client of organization 1 among 240 organizations of one peer. */
class ManyMembersTest {
  private static final NetworkConfiguration GENESIS =
      TestConfigurations.createGenesis(240, 1, 5_000);

  private final FakeNetwork network = new FakeNetwork();
  private final LedgerClient client = network.openClient(GENESIS, 1, 1);

  ManyMembersTest() {
    network.ledger.configuration = GENESIS;
  }

  @Test
  void probesALaggingMemberRarelyAndResumesWhenItHasCaughtUp() {
    FakePeer peer = network.getPeer(71);
    peer.isRecovering = true;
    CompletableFuture<Outcome> outcome = client.submit(createIncrement("a", "guard", "7"));
    network.loop.advanceTime(20_000);
    assertThat(peer.requestCount).isBetween(5, 16);

    peer.isRecovering = false;
    network.loop.advanceTime(6_000);
    assertThat(outcome).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
  }

  @Test
  void keepsABundleTogetherWhileAnEndorserWaitsForItsRoot() {
    network.getPeer(71).rootDelayMs = 240;
    List<CompletableFuture<Outcome>> outcomes =
        Stream.of("5", "6", "7")
            .map(guard -> client.submit(createIncrement("k" + guard, "guard", guard)))
            .toList();
    outcomes.forEach(network.loop::await);
    assertThat(network.ledger.orderedBundles).hasSize(1);
  }
}
