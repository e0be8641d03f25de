package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.protocol.Failure;

class FaultyMemberTest extends SimulatedClientTest {
  @Test
  void leavesPeersWhoseClocksAreWrong() {
    network.getPeer(11).hasWrongClock = true;
    network.getPeer(21).hasWrongClock = true;
    assertAllCommitted(
        network.runLoad(client, 2_000, 100, index -> createIncrement("k" + index, "guard", "2")),
        100);
    assertThat(network.getPeer(11).proposalCount + network.getPeer(21).proposalCount)
        .isLessThan(60);
    for (int count = 0; count < 40; count++) {
      loop.advanceTime(500);
      assertThat(loop.await(client.evaluate(FakeNetwork.createQuery("k0"))).getText())
          .isEqualTo("1");
    }
  }

  @Test
  void clockSkewAtAllPeersIsNoErrorOfTheRequest() {
    network.getPeers(1).forEach(peer -> peer.hasWrongClock = true);
    assertThat(runExpecting(Outcome.Refused.class, createIncrement("a")).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(awaitFailure(client.evaluate(FakeNetwork.createQuery("a"))).getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);

    loop.schedule(1_000, () -> network.getPeer(12).hasWrongClock = false);
    runExpecting(Outcome.Committed.class, createIncrement("a"));
  }

  @ParameterizedTest
  @EnumSource(
      names = {"REJECTED", "UNAUTHORIZED", "CONTRACT_FAILED", "RESULT_MISMATCH", "KEY_BUSY"})
  void leavesTwoRefusingWitnesses(Failure.Code code) {
    for (int id : List.of(3, 5)) {
      network
          .getPeers(id)
          .forEach(peer -> peer.scriptedFailures.addAll(Collections.nCopies(10_000, code)));
      network.getPeers(id).forEach(peer -> peer.keyTurnDelayMs = 60_000);
    }
    assertAllCommitted(
        network.runLoad(client, 2_000, 100, index -> createIncrement("k" + index)), 200);
    assertThat(network.getPeer(11).proposalCount).isLessThan(2_040);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesWitnessesThatReserveWhatTheyDoNotArbitrate(boolean variesPosition) {
    var reservation =
        new Reservation(
            1,
            0,
            IntStream.range(0, 200_000)
                .mapToObj(
                    index ->
                        new Reservation.Generation(
                            variesPosition ? index : 0,
                            variesPosition ? 0 : index,
                            Integer.MAX_VALUE))
                .toList());
    for (int id : List.of(3, 5)) {
      network.getPeers(id).forEach(peer -> peer.reservation = reservation);
    }

    assertAllCommitted(
        network.runLoad(client, 500, 10, index -> createIncrement("k" + index)), 200);
    assertThat(network.getOrderers().stream().flatMap(orderer -> orderer.receivedBundles.stream()))
        .allMatch(bundle -> bundle.size() < 10_000);
    assertThat(network.getPeers(3)).anyMatch(peer -> peer.proposalCount > 0);
  }

  @Test
  void falseOverloadRefusesOnlyOperationsThatNeedTheMember() {
    network.getPeers(3).forEach(peer -> peer.requestFailure = Failure.Code.OVERLOADED);
    network.getPeers(4).forEach(peer -> peer.latencyMs = 450);
    List<Completion> completions =
        network.runLoad(
            client,
            30_000,
            3_000,
            index -> createIncrement("k" + index, "guard", "" + (2 + index % 3)));
    for (int index = 0; index < completions.size(); index++) {
      assertThat(completions.get(index).outcome())
          .isInstanceOf(index % 3 == 1 ? Outcome.Refused.class : Outcome.Committed.class);
    }
  }
}
