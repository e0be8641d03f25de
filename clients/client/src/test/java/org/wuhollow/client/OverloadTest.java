package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;

class OverloadTest extends SimulatedClientTest {
  private static final int CAPACITY_PER_SECOND = 2_000;

  @Test
  void keepsGoodputAndRefusesExcessBeforeSigning() {
    ledger.blockCapacity = (int) (CAPACITY_PER_SECOND * FakeLedger.BLOCK_INTERVAL_MS / 1_000);
    List<Completion> completions =
        network.runLoad(client, 100_000, 5_000, index -> createIncrement("k" + index));
    List<Completion> committed =
        completions.stream().filter(item -> item.outcome() instanceof Outcome.Committed).toList();
    List<Completion> refused =
        completions.stream().filter(item -> item.outcome() instanceof Outcome.Refused).toList();
    assertThat(committed.size() + refused.size()).isEqualTo(completions.size());
    assertThat(refused).allMatch(item -> item.latencyMs() <= 1_000);
    assertThat(network.getPeer(11).proposalCount).isEqualTo(committed.size());
    List<Completion> steadyState =
        committed.stream().filter(item -> item.startTimeMs() >= 10_000).toList();
    assertAllCommitted(committed, 3_000);
    assertThat(steadyState).hasSizeGreaterThan(9 * CAPACITY_PER_SECOND);
    assertAllCommitted(steadyState, 1_000);

    List<Completion> afterwards =
        network.runLoad(client, 2_000, 1_000, index -> createIncrement("l" + index));
    assertAllCommitted(afterwards, 1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 21})
  void movesRequestsFromSaturatedPeerToIdleOne(int peerId) {
    network.getPeer(peerId).serviceTimePerProposalMs = 1;
    assertAllCommitted(
        network.runLoad(client, 15_000, 1_500, index -> createIncrement("k" + index, "guard", "2")),
        500);
    assertThat(network.getPeer(peerId).proposalCount).isGreaterThan(2_000);
  }

  @Test
  void boundsLatencyWhenOneRequiredOrganizationIsSaturated() {
    ledger.blockCapacity = (int) (CAPACITY_PER_SECOND * FakeLedger.BLOCK_INTERVAL_MS / 1_000);
    network.getPeers(2).forEach(peer -> peer.serviceTimePerProposalMs = 8);
    List<Completion> completions =
        network.runLoad(
            client,
            50_000,
            5_000,
            index -> createIncrement("k" + index, "guard", index % 5 == 0 ? "2" : "4"));
    List<Completion> steadyState = completions.subList(20_000, 45_000);
    assertThat(steadyState)
        .filteredOn(item -> item.outcome() instanceof Outcome.Refused)
        .allMatch(item -> item.latencyMs() <= 1_000);
    assertThat(steadyState)
        .filteredOn(item -> item.outcome() instanceof Outcome.Committed)
        .allMatch(item -> item.latencyMs() <= 3_000);
    // A count by start time would report a queue that drains as lost goodput.
    assertThat(completions)
        .filteredOn(item -> item.outcome() instanceof Outcome.Committed)
        .map(item -> item.startTimeMs() + item.latencyMs())
        .filteredOn(endTimeMs -> endTimeMs >= 4_000 && endTimeMs < 9_000)
        .hasSizeGreaterThan(5 * CAPACITY_PER_SECOND * 9 / 10);
  }

  @Test
  void raisesLimitWhenNetworkKeepsUp() {
    network.getOrderers().forEach(orderer -> orderer.orderingDelayMs = 300);
    assertAllCommitted(
        network.runLoad(client, 30_000, 20_000, index -> createIncrement("k" + index)), 1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2_000})
  void refusesNothingWhileWaitingForLargeBlocks(int blockTimeoutMs) {
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(blockTimeoutMs));
    ledger.blockIntervalMs = blockTimeoutMs;
    ledger.blockCapacity = 10_000;
    assertAllCommitted(
        network.runLoad(client, 45_000, 1_500, index -> createIncrement("k" + index)),
        blockTimeoutMs + 100L);
  }

  @Test
  void refusesNoStepInLoadWhileDelayIsUnderTheTarget() {
    network.getOrderers().forEach(orderer -> orderer.orderingDelayMs = 750);
    network.runLoad(client, 1_000, 100, index -> createIncrement("k" + index));
    assertAllCommitted(
        network.runLoad(client, 6_000, 3_000, index -> createIncrement("l" + index)), 900);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void throttlesAnOverloadedOrganizationUntilASecondAfterItsLastRefusal(int organizationId) {
    List<FakePeer> peers = network.getPeers(organizationId);
    peers.forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED);
    network.runLoad(client, 500, 100, index -> createIncrement("k" + index, "guard", "2"));
    assertThat(peers.getFirst().requestCount).isLessThan(100);

    peers.forEach(peer -> peer.requestFailure = null);
    List<Completion> completions =
        network.runLoad(client, 200, 100, index -> createIncrement("l" + index, "guard", "2"));
    assertAllCommitted(completions.subList(100, 200), 1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesNothingAfterAPeerHasReturned(int organizationId) {
    runGuardedLoad("k", 100);
    List<FakePeer> peers = network.getPeers(organizationId);
    peers.getFirst().kill();
    // Only the return can then explain the deferral.
    runGuardedLoad("l", 2_000);
    peers.getFirst().restart();
    runGuardedLoad("m", 200);
    overloadForTwoSeconds(peers);

    assertAllCommitted(runGuardedLoad("n", 400), 4_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesNothingAfterAConfigurationUpdate(int organizationId) {
    runGuardedLoad("k", 100);
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(21));
    overloadForTwoSeconds(network.getPeers(organizationId));

    assertAllCommitted(runGuardedLoad("l", 400), 4_000);
  }

  @Test
  void retriesConflictsBeyondTheUsualLimitInATransition() {
    runGuardedLoad("k", 100);
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(21));
    ledger.scriptedFlags.addAll(Collections.nCopies(12, ValidityFlag.READ_CONFLICT));

    assertAllCommitted(runGuardedLoad("l", 1), 10_000);
  }

  @Test
  void refusesQuicklyAgainAfterATransition() {
    runGuardedLoad("k", 100);
    network.getPeer(21).kill();
    network.getPeers(2).forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED);

    List<Completion> completions = runGuardedLoad("l", 2_000);

    assertThat(completions)
        .allMatch(item -> item.outcome() instanceof Outcome.Refused && item.latencyMs() <= 11_000);
    assertThat(completions.subList(1_600, 2_000)).allMatch(item -> item.latencyMs() <= 1_000);
  }

  @Test
  void queuesBeyondItsLimitInATransition() {
    runGuardedLoad("k", 100);
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(21));
    runGuardedLoad("l", 10);
    ledger.isStalled = true;
    loop.schedule(2_000, () -> ledger.isStalled = false);

    assertAllCommitted(
        network.runLoad(client, 12_000, 4_000, index -> createIncrement("m" + index)), 3_000);
  }

  @Test
  void refusesOverloadInATransitionAfterTenSeconds() {
    runGuardedLoad("k", 100);
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(21));
    ledger.blockCapacity = 10;

    assertThat(network.runLoad(client, 30_000, 1_500, index -> createIncrement("l" + index)))
        .filteredOn(item -> item.outcome() instanceof Outcome.Refused)
        .isNotEmpty()
        .allMatch(item -> item.latencyMs() <= 11_000);
  }

  @Test
  void memberThatRefusesAndReconnectsDelaysOnlyTheOperationsThatNeedIt() {
    network.getPeers(1).forEach(peer -> peer.serviceTimePerProposalMs = 1);
    network.getPeers(2).forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED);
    for (int timeMs = 2_000; timeMs < 30_000; timeMs += 5_000) {
      loop.schedule(timeMs, () -> network.getPeer(22).kill());
      loop.schedule(timeMs + 200, () -> network.getPeer(22).restart());
    }

    List<Completion> completions =
        network.runLoad(
            client,
            15_000,
            600,
            index -> createIncrement("k" + index, "guard", index % 3 == 0 ? "2" : "4"));

    assertAllCommitted(
        IntStream.range(0, completions.size())
            .filter(index -> index % 3 != 0)
            .mapToObj(completions::get)
            .toList(),
        500);
  }

  private List<Completion> runGuardedLoad(String keyPrefix, int operationCount) {
    return network.runLoad(
        client, operationCount, 100, index -> createIncrement(keyPrefix + index, "guard", "2"));
  }

  private void overloadForTwoSeconds(List<FakePeer> peers) {
    peers.forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED);
    loop.schedule(2_000, () -> peers.forEach(peer -> peer.requestFailure = null));
  }

  @Test
  void movesOnFromOverloadedPeer() {
    network.getPeer(11).requestFailure = Failure.Code.OVERLOADED;
    network.getPeer(21).requestFailure = Failure.Code.OVERLOADED;
    assertAllCommitted(List.of(network.run(client, createIncrement("a", "guard", "2"))), 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesQuicklyWhenOrganizationIsOverloaded(int organizationId) {
    network.getPeers(organizationId).forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED);
    for (Completion completion :
        network.runLoad(client, 500, 500, index -> createIncrement("k" + index, "guard", "2"))) {
      assertThat(((Outcome.Refused) completion.outcome()).code()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(completion.latencyMs()).isLessThanOrEqualTo(1_000);
    }
    assertThat(network.getPeer(11).proposalCount).isLessThanOrEqualTo(1_000);
  }
}
