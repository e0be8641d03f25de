package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;
import static org.wuhollow.client.FakeNetwork.createQuery;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.internal.engine.DefaultLedgerClient;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.SigningKeyFiles;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signsACancellationAgainAfterAnAdminKeyRotation(boolean isKeyLate, @TempDir Path path)
      throws IOException, InterruptedException {
    var directory = OrganizationDirectory.create(path, "member1", Instant.now());
    ClientIdentity admin = ClientIdentity.load(directory, ClientIdentity.ADMIN_NAME);
    SigningKey newKey = TestConfigurations.createKey(2_001);
    SigningKeyFiles.writeKey(
        directory.getNextFile("keys/1-admin.key"), TestConfigurations.createKey(1_001));
    Path newKeyFile = directory.getNextFile("keys/2-admin.key");
    if (!isKeyLate) {
      SigningKeyFiles.writeKey(newKeyFile, newKey);
    }
    network.getPeers(1).forEach(peer -> peer.checksAdminSignatures = true);
    ledger.setStalled(true);
    var _ =
        client.submit(
            Operation.of(admin, "counter", "increment", Map.of("key", "a"))
                .withTimeout(Duration.ofSeconds(1)));
    loop.advanceTime(900);
    // Invalid endorsements keep the cancellation, with the old key's signature, pending.
    network.getPeers(1).forEach(peer -> peer.signsWrongly = true);
    loop.advanceTime(1_000);

    network.changeConfiguration(
        next ->
            next.getOrganizationsBuilder(0).setAdminKeys(0, newKey.getVerifyingKey().getBytes()));
    network.getPeers(1).forEach(peer -> peer.signsWrongly = false);
    loop.advanceTime(60_000);
    if (isKeyLate) {
      SigningKeyFiles.writeKey(newKeyFile, newKey);
      // AdminKeyFiles caches a miss for 10 ms of real time.
      Thread.sleep(20);
      loop.advanceTime(10_000);
    }
    int proposalCount = network.getPeers(1).stream().mapToInt(peer -> peer.proposalCount).sum();
    loop.advanceTime(60_000);

    // A refused cancellation is sent again every 2 s.
    assertThat(network.getPeers(1).stream().mapToInt(peer -> peer.proposalCount).sum())
        .isGreaterThan(2)
        .isEqualTo(proposalCount);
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
