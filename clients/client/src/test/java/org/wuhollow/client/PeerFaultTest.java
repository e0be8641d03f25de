package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.protocol.Failure;

class PeerFaultTest extends SimulatedClientTest {
  /** Every fifth operation needs organization 2. */
  private static Operation createMixedOperation(int index) {
    return createIncrement("k" + index, "guard", index % 5 == 0 ? "2" : "4");
  }

  private static List<Completion> selectIndependent(List<Completion> completions) {
    return IntStream.range(0, completions.size())
        .filter(index -> index % 5 != 0)
        .mapToObj(completions::get)
        .toList();
  }

  @Test
  void usesFreshProposalAtSecondOwnPeer() {
    network.getPeer(11).latencyMs = 800;
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    loop.advanceTime(5_000);
    assertThat(network.getPeer(12).executedNonces)
        .hasSize(1)
        .doesNotContainAnyElementsOf(network.getPeer(11).executedNonces);
    assertThat(ledger.verdicts).hasSize(1);
  }

  private void addInstalledContract() {
    network.changeConfiguration(
        next ->
            next.addContracts(
                next.getContracts(1).toBuilder()
                    .setId(2)
                    .setName("installed")
                    .setCodeHash(ByteString.copyFrom(new byte[32]))));
  }

  private static Operation createInstalledIncrement(String key) {
    return Operation.of(
        FakeNetwork.IDENTITY, "installed", "increment", Map.of("key", key, "guard", "2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 21})
  void transactionOfInstalledContractLeavesAPausedPeerQuickly(int pausedPeerId) {
    addInstalledContract();
    runExpecting(Outcome.Committed.class, createInstalledIncrement("a"));
    network.getPeer(pausedPeerId).latencyMs = 60_000;

    assertAllCommitted(List.of(network.run(client, createInstalledIncrement("b"))), 600);
  }

  @Test
  void slowCallOfInstalledContractStaysAtItsPeerAndDivertsNoOtherCall() {
    addInstalledContract();
    runExpecting(Outcome.Committed.class, createInstalledIncrement("a"));
    network.getPeer(11).executionTimeMs = 5_000;
    runExpecting(Outcome.Committed.class, createInstalledIncrement("b"));
    network.getPeer(11).executionTimeMs = 0;

    runExpecting(Outcome.Committed.class, createIncrement("c"));

    assertThat(network.getPeer(11).proposalCount).isEqualTo(3);
    assertThat(network.getPeer(12).proposalCount).isZero();
  }

  @Test
  void queryOfInstalledContractLeavesAPausedPeerWithinAShortTimeout() {
    addInstalledContract();
    Query query =
        Query.of(FakeNetwork.IDENTITY, "installed", "get", Map.of("key", "a"))
            .withTimeout(Duration.ofSeconds(2));
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    loop.await(client.evaluate(query));
    network.getPeer(11).latencyMs = 60_000;
    network.getPeer(12).queryCount = 0;

    for (int index = 0; index < 4; index++) {
      loop.await(client.evaluate(query));
    }
    assertThat(network.getPeer(12).queryCount).isEqualTo(4);
  }

  @Test
  void failsOverAndReturnsToPreferredPeer() {
    network.getPeer(11).kill();
    assertAllCommitted(network.runLoad(client, 50, 50, index -> createIncrement("a" + index)), 100);
    network.getPeer(11).restart();
    assertAllCommitted(
        network.runLoad(client, 250, 50, index -> createIncrement("b" + index)), 100);
    assertThat(network.getPeer(11).proposalCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 21})
  void leavesASilentPeerForOneThatHasReturnedUnnoticed(int firstPeerId) {
    network.getPeer(firstPeerId).kill();
    runExpecting(Outcome.Committed.class, createIncrement("a", "guard", "2"));
    network.getPeer(firstPeerId).restart();
    network.getPeer(firstPeerId + 1).isPaused = true;

    assertAllCommitted(List.of(network.run(client, createIncrement("b", "guard", "2"))), 1_200);
  }

  @Test
  void returnsGraduallyToPeerAfterLongOutage() {
    FakePeer peer = network.getPeer(11);
    peer.kill();
    network.runLoad(client, 250, 2, index -> createIncrement("a" + index));
    peer.restart();

    assertAllCommitted(
        network.runLoad(client, 500, 50, index -> createIncrement("b" + index)), 100);
    assertThat(peer.proposalCount).isBetween(10, 100);

    network.runLoad(client, 50, 2, index -> createIncrement("c" + index));
    peer.proposalCount = 0;
    network.runLoad(client, 100, 50, index -> createIncrement("d" + index));
    assertThat(peer.proposalCount).isEqualTo(100);
  }

  @Test
  void watchesAgainAfterWatchingPeerDies() {
    loop.schedule(15, network.getPeer(11)::kill);
    assertAllCommitted(List.of(network.run(client, createIncrement("a"))), 50);
  }

  @Test
  void watchesAgainAfterAllOwnPeersRestart() {
    loop.schedule(15, () -> network.getPeers(1).forEach(FakePeer::kill));
    loop.schedule(5_000, () -> network.getPeers(1).forEach(FakePeer::restart));
    assertAllCommitted(List.of(network.run(client, createIncrement("a"))), 6_000);
    assertThat(ledger.verdicts).hasSize(1);
  }

  @Test
  void leavesOwnPeerThatStopsCommitting() {
    network.getPeer(11).maxHeight = 0;
    List<Completion> completions =
        network.runLoad(client, 300, 100, index -> createIncrement("k" + index));
    assertAllCommitted(completions, 1_100);
    assertAllCommitted(completions.subList(110, 300), 100);
    assertThat(network.countSubmissions()).isEqualTo(network.getOrderer(101).requestCount);
  }

  @Test
  void hedgesToSecondPeerOfPausedEndorserOnlyOnce() {
    runExpecting(Outcome.Committed.class, createIncrement("a", "guard", "2"));
    network.getPeer(21).isPaused = true;
    List<Completion> completions =
        network.runLoad(client, 2_000, 100, index -> createIncrement("k" + index, "guard", "2"));
    assertAllCommitted(completions, 350);
    assertAllCommitted(completions.subList(30, 2_000), 100);
  }

  @Test
  void prefersSlowPeerToPausedOneWhenBothAreSuspended() {
    network.getPeer(11).isPaused = true;
    network.runLoad(client, 200, 100, index -> createIncrement("a" + index));
    network.getPeer(12).latencyMs = 200;
    assertAllCommitted(
        network.runLoad(client, 300, 100, index -> createIncrement("b" + index)), 900);
  }

  @Test
  void asksPeerAgainThatWasBehindWhileFirstPeerIsPaused() {
    runExpecting(Outcome.Committed.class, createIncrement("a", "guard", "2"));
    network.getPeer(21).isPaused = true;
    network.getPeer(22).maxHeight = 0;
    loop.schedule(700, () -> network.getPeer(22).maxHeight = Long.MAX_VALUE);
    assertAllCommitted(List.of(network.run(client, createIncrement("b", "guard", "2"))), 1_500);
  }

  @Test
  void neverSubmitsWrongSignature() {
    network.getPeer(11).signsWrongly = true;
    network.getPeer(21).signsWrongly = true;
    runExpecting(Outcome.Committed.class, createIncrement("a", "guard", "2"));
    assertThat(ledger.orderedBundles.getFirst().endorsements())
        .extracting(Endorsement::peerId)
        .contains(12, 22);
  }

  @Test
  void replacesWitnessesThatAreDeadPausedOrDisagree() {
    network.getPeers(3).forEach(FakePeer::kill);
    network.getPeers(5).forEach(peer -> peer.isPaused = true);
    network.getPeers(2).forEach(peer -> peer.alwaysMismatches = true);
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    assertThat(ledger.getEndorsers(ledger.orderedBundles.getLast(), 0))
        .isEqualTo(OrganizationSet.of(1, 4, 6));
  }

  /** The operation needs any two of the organizations 2 to 6. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void resumesWhenAnyWitnessReturns(int returningId) {
    IntStream.rangeClosed(3, 6).forEach(id -> network.getPeers(id).forEach(FakePeer::kill));
    loop.schedule(3_000, () -> network.getPeers(returningId).forEach(FakePeer::restart));
    assertAllCommitted(List.of(network.run(client, createIncrement("a"))), 4_500);
  }

  /** A peer that got its blocks from a killed one lags for a moment. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void deadWitnessFailsNoOperationWhileAnotherIsBrieflyUnavailable(int deadId) {
    List.of(5, 6).forEach(id -> network.getPeers(id).forEach(FakePeer::kill));
    List<FakePeer> otherPeers = network.getPeers(deadId == 3 ? 4 : 3);
    loop.schedule(
        1_000,
        () -> {
          network.getPeers(deadId).forEach(FakePeer::kill);
          otherPeers.forEach(peer -> peer.requestFailure = Failure.Code.UNAVAILABLE);
        });
    loop.schedule(1_300, () -> otherPeers.forEach(peer -> peer.requestFailure = null));
    assertAllCommitted(
        network.runLoad(client, 300, 100, index -> createIncrement("k" + index)), 2_000);
  }

  @Test
  void deadOrganizationDelaysOnlyOperationsThatNeedIt() {
    network.getPeers(2).forEach(FakePeer::kill);
    List<Completion> completions =
        network.runLoad(client, 2_000, 1_000, PeerFaultTest::createMixedOperation);
    assertAllCommitted(selectIndependent(completions), 150);
    Outcome.Refused refused = (Outcome.Refused) completions.getFirst().outcome();
    assertThat(refused.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(refused.message()).contains("member2");
    // Waiting operations are not executed again during the outage.
    assertThat(network.getPeer(11).proposalCount).isLessThan(2_100);
  }

  @Test
  void silentOrganizationTakesNoCapacityFromOtherOperations() {
    network.runLoad(client, 1_000, 1_000, index -> createIncrement("a" + index, "guard", "2"));
    assertOtherOperationsCommitDuringSilence();
  }

  @Test
  void organizationThatIsSilentFromTheStartTakesNoCapacityFromOtherOperations() {
    assertOtherOperationsCommitDuringSilence();
  }

  private void assertOtherOperationsCommitDuringSilence() {
    network.getPeers(2).forEach(peer -> peer.isPaused = true);
    List<Completion> completions =
        network.runLoad(client, 40_000, 4_000, PeerFaultTest::createHalfDependentOperation);
    assertAllCommitted(
        IntStream.range(0, 20_000).mapToObj(index -> completions.get(2 * index + 1)).toList(),
        1_000);
  }

  @Test
  void backlogOfReturningOrganizationIsCommittedWithoutDisplacingNewOperations() {
    ledger.blockCapacity = (int) (3_000 * FakeLedger.BLOCK_INTERVAL_MS / 1_000);
    network.getPeers(2).forEach(FakePeer::kill);
    loop.schedule(12_000, () -> network.getPeers(2).forEach(FakePeer::restart));
    List<Completion> completions =
        network.runLoad(client, 50_000, 2_000, PeerFaultTest::createHalfDependentOperation);
    assertAllCommitted(completions, 30_000);
    assertAllCommitted(completions.subList(26_000, 50_000), 1_000);
  }

  private static Operation createHalfDependentOperation(int index) {
    return createIncrement("k" + index, "guard", index % 2 == 0 ? "2" : "4");
  }

  @Test
  void slowOrganizationDelaysOnlyOperationsThatNeedIt() {
    network.getPeers(2).forEach(peer -> peer.latencyMs = 400);
    List<Completion> completions =
        network.runLoad(client, 6_000, 2_000, PeerFaultTest::createMixedOperation);
    assertAllCommitted(completions, 2_000);
    assertAllCommitted(selectIndependent(completions).subList(2_000, 4_800), 200);
    for (Bundle bundle : ledger.orderedBundles) {
      assertThat(bundle.entries()).hasSizeLessThanOrEqualTo(16 + 5 * bundle.countTransactions());
    }
    assertThat(ledger.verdicts).hasSize(6_000);
  }

  @Test
  void resumesWhenRequiredOrganizationReturns() {
    network.getPeers(2).forEach(FakePeer::kill);
    loop.schedule(20_000, network.getPeer(22)::restart);
    assertAllCommitted(List.of(network.run(client, createIncrement("a", "guard", "2"))), 21_500);
  }

  @Test
  void keepsSaltSecretWhenEndorsementArrivesAfterTimeout() {
    network.getPeers(2).forEach(peer -> peer.latencyMs = 400);
    runExpecting(
        Outcome.Refused.class,
        createIncrement("a", "guard", "2").withTimeout(Duration.ofMillis(500)));
    loop.advanceTime(20_000);
    assertThat(network.countSubmissions()).isZero();
  }

  @Test
  void retriesWhenWholeRequestIsInvalid() {
    network.getPeers(1).forEach(peer -> peer.requestFailure = Failure.Code.INVALID_REQUEST);
    loop.schedule(100, () -> network.getPeers(1).forEach(peer -> peer.requestFailure = null));
    runExpecting(Outcome.Committed.class, createIncrement("a"));
  }

  @Test
  void ignoresHeightOfOtherOrganization() {
    network.getPeer(21).heightExaggeration = 1_000_000;
    runExpecting(Outcome.Committed.class, createIncrement("a", "guard", "2"));
    assertThat(client.getHeight()).isEqualTo(ledger.height);
  }
}
