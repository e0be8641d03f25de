package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.protocol.Failure;

/** Delays that no refusal would shorten. */
class SlowNetworkTest extends SimulatedClientTest {
  private static final int RATE_PER_SECOND = 600;

  @ParameterizedTest
  @ValueSource(ints = {1_400, 3_000})
  void refusesNothingWhenCommitsBecomeSlower(int delayMs) {
    scheduleOrderingDelay(0, 150);
    scheduleOrderingDelay(3_000, delayMs);

    assertAllCommitted(runLoad(20), delayMs + 200L);
  }

  @Test
  void refusesNothingDuringOrAfterALatencySpike() {
    scheduleOrderingDelay(0, 150);
    scheduleOrderingDelay(3_000, 800);
    scheduleOrderingDelay(8_000, 1_700);
    scheduleOrderingDelay(13_000, 800);

    assertAllCommitted(runLoad(25), 1_900);
  }

  @Test
  void stopsRefusingOnANetworkThatHasSlowedDownGradually() {
    for (int step = 0; step <= 100; step++) {
      scheduleOrderingDelay(2_000 + 50L * step, 150 + 15L * step);
    }

    assertAllCommitted(runLoad(35).subList(18 * RATE_PER_SECOND, 35 * RATE_PER_SECOND), 1_900);
  }

  @Test
  void stopsRefusingAfterOverloadOnANetworkThatStaysSlower() {
    scheduleOrderingDelay(0, 150);
    loop.schedule(2_000, () -> ledger.blockCapacity = 10);
    scheduleOrderingDelay(10_000, 800);
    loop.schedule(12_000, () -> ledger.blockCapacity = 2_000);

    List<Completion> completions = runLoad(32);

    assertThat(completions).anyMatch(item -> item.outcome() instanceof Outcome.Refused);
    assertAllCommitted(completions.subList(24 * RATE_PER_SECOND, 32 * RATE_PER_SECOND), 1_000);
  }

  @Test
  void servesTheBacklogOfAnOutageWhileCommitsAreSlow() {
    scheduleOrderingDelay(0, 800);
    loop.schedule(3_000, () -> network.getPeers(2).forEach(FakePeer::kill));
    loop.schedule(12_000, () -> network.getPeers(2).forEach(FakePeer::restart));

    assertAllCommitted(
        network.runLoad(
            client,
            25_000,
            1_000,
            index -> createIncrement("k" + index, "guard", index % 3 == 0 ? "2" : "4")),
        15_000);
  }

  @Test
  void holdsOperationsBeyondItsLimitThroughAStall() {
    loop.schedule(2_000, () -> ledger.setStalled(true));
    loop.schedule(8_000, () -> ledger.setStalled(false));

    List<Completion> completions =
        network.runLoad(client, 20_000, 1_500, index -> createIncrement("k" + index));

    assertAllCommitted(completions, 7_000);
    assertAllCommitted(completions.subList(15_000, 20_000), 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesNothingWhilePeersValidateTheBacklogOfAStall(int organizationId) {
    List<FakePeer> peers = network.getPeers(organizationId);
    loop.schedule(2_000, () -> ledger.setStalled(true));
    loop.schedule(8_000, () -> ledger.setStalled(false));
    loop.schedule(
        8_100, () -> peers.forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED));
    loop.schedule(10_000, () -> peers.forEach(peer -> peer.requestFailure = null));

    assertAllCommitted(
        network.runLoad(client, 2_400, 200, index -> createIncrement("k" + index, "guard", "2")),
        7_000);
  }

  @Test
  void refusesNothingWhilePeersTakeLongerThanAStallToValidateItsBacklog() {
    List<FakePeer> peers = network.getPeers(2);
    loop.schedule(2_000, () -> ledger.setStalled(true));
    loop.schedule(8_000, () -> ledger.setStalled(false));
    loop.schedule(
        13_500, () -> peers.forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED));
    loop.schedule(15_000, () -> peers.forEach(peer -> peer.requestFailure = null));

    assertAllCommitted(
        network.runLoad(client, 4_000, 200, index -> createIncrement("k" + index, "guard", "2")),
        7_000);
  }

  @Test
  void refusesQuicklyIfSaturatedPeersAlsoPause() {
    FakePeer peer = network.getPeer(11);
    network.getPeer(12).requestFailure = Failure.Code.OVERLOADED;
    for (int timeMs = 0; timeMs < 16_000; timeMs += 200) {
      loop.schedule(timeMs + 100, () -> peer.requestFailure = Failure.Code.OVERLOADED);
      loop.schedule(timeMs + 200, () -> peer.requestFailure = null);
    }
    for (int timeMs = 2_000; timeMs < 16_000; timeMs += 2_000) {
      loop.schedule(timeMs, () -> ledger.setStalled(true));
      loop.schedule(timeMs + 1_500, () -> ledger.setStalled(false));
    }

    List<Completion> completions = runLoad(15);

    assertThat(completions.subList(5 * RATE_PER_SECOND, 15 * RATE_PER_SECOND))
        .filteredOn(item -> item.outcome() instanceof Outcome.Refused)
        .hasSizeGreaterThan(RATE_PER_SECOND)
        .allMatch(item -> item.latencyMs() <= 1_000);
  }

  @Test
  void refusesQuicklyWhileAnotherPeerStaysUnready() {
    FakePeer unreadyPeer = network.getPeer(11);
    network.runLoad(client, 1_000, 100, index -> createIncrement("a" + index));
    unreadyPeer.kill();
    unreadyPeer.restart();
    unreadyPeer.isRecovering = true;
    network.runLoad(client, 2_000, 100, index -> createIncrement("b" + index));
    network.getPeer(12).requestFailure = Failure.Code.OVERLOADED;

    assertThat(network.runLoad(client, 500, 100, index -> createIncrement("c" + index)))
        .allMatch(item -> item.outcome() instanceof Outcome.Refused && item.latencyMs() <= 1_000);
  }

  private void scheduleOrderingDelay(long startDelayMs, long orderingDelayMs) {
    loop.schedule(
        startDelayMs,
        () -> network.getOrderers().forEach(orderer -> orderer.orderingDelayMs = orderingDelayMs));
  }

  private List<Completion> runLoad(int durationS) {
    return network.runLoad(
        client,
        durationS * RATE_PER_SECOND,
        RATE_PER_SECOND,
        index -> createIncrement("k" + index));
  }
}
