package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;
import static org.wuhollow.client.FakeNetwork.createQuery;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.internal.engine.DefaultLedgerClient;

/** Calls end correctly whatever other calls, the executor or the configuration do meanwhile. */
class CallCompletionTest extends SimulatedClientTest {
  @Test
  void futureHeightsShareOneSequenceOfRequests() {
    for (int index = 0; index < 1_000; index++) {
      var _ = client.evaluate(createQuery("a").withMinHeight(5_000 - index));
    }
    loop.advanceTime(2_000);

    assertThat(network.getPeer(11).requestCount + network.getPeer(12).requestCount).isLessThan(12);
  }

  @Test
  void completesFuturesThatTheExecutorRejects() {
    LedgerClient boundedClient =
        new DefaultLedgerClient(
            loop,
            _ -> {
              throw new RejectedExecutionException();
            },
            network,
            TestConfigurations.GENESIS,
            "member1",
            new SplittableRandom(1));

    CompletableFuture<Outcome> outcome = boundedClient.submit(createIncrement("a"));
    loop.advanceTime(1_000);

    assertThat(outcome).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
  }

  @Test
  void cancelsABundleThatExceedsALoweredLimit() {
    ledger.dropsOversizedBundles = true;
    ledger.setStalled(true);
    List<CompletableFuture<FakeNetwork.Completion>> completions =
        IntStream.range(0, 100)
            .mapToObj(index -> network.submit(client, createIncrement("k" + index)))
            .toList();
    loop.advanceTime(100);
    network.changeConfiguration(next -> next.getLimitsBuilder().setMaxBundleTransactions(10));
    ledger.setStalled(false);

    assertAllCommitted(completions.stream().map(loop::await).toList(), 10_000);
  }

  @Test
  void regroupsCancellationsIfALimitFallsDuringTheirEndorsement() {
    ledger.dropsOversizedBundles = true;
    ledger.setStalled(true);
    for (int index = 0; index < 100; index++) {
      var _ = client.submit(createIncrement("k" + index).withTimeout(Duration.ofSeconds(1)));
    }
    loop.advanceTime(900);
    network.getPeers(1).forEach(peer -> peer.rootDelayMs = 30);
    int executedCount = network.getPeer(11).proposalCount;
    for (int elapsedMs = 0; network.getPeer(11).proposalCount == executedCount; elapsedMs++) {
      assertThat(elapsedMs).isLessThan(1_000);
      loop.advanceTime(1);
    }

    network.changeConfiguration(next -> next.getLimitsBuilder().setMaxBundleTransactions(10));
    // The query's response announces the update before the cancellations are signed.
    var _ = client.evaluate(createQuery("k0"));
    ledger.setStalled(false);
    loop.advanceTime(10_000);

    assertThat(ledger.verdicts).hasSize(100);
  }

  @Test
  void queryAfterALongOutageHasACurrentTimestamp() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    network.getPeers(1).forEach(FakePeer::kill);
    loop.schedule(400_000, network.getPeer(11)::restart);

    loop.await(client.evaluate(createQuery("a").withTimeout(Duration.ofMinutes(10))));

    assertThat(loop.getWallClockMs() - network.getPeer(11).lastQueryTimestampMs).isLessThan(1_000);
  }

  @Test
  void callWithAMinimumHeightFindsReplacedPeers() {
    replaceOwnPeers();
    network.getPeers(1).forEach(FakePeer::kill);

    runExpecting(Outcome.Committed.class, createIncrement("a").withMinHeight(1));
  }

  @Test
  void simulationFindsReplacedPeersWhoseOldAddressesAreSilent() {
    replaceOwnPeers();
    network.getPeers(1).forEach(peer -> peer.isPaused = true);

    assertThat(
            loop.await(client.simulate(createIncrement("a").withTimeout(Duration.ofMinutes(2))))
                .height())
        .isEqualTo(1);
  }

  private void replaceOwnPeers() {
    network.changeConfiguration(
        next ->
            next.removePeers(0)
                .removePeers(0)
                .addPeers(TestConfigurations.createNode(105, 1))
                .setNextNodeId(106));
  }
}
