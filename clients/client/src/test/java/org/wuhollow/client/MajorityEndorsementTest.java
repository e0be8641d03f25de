package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.Collections;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.Failure;

/** Organization 2 is an overridable guard, and four of the six are a majority. */
class MajorityEndorsementTest extends SimulatedClientTest {
  @BeforeEach
  void addGuard() {
    ledger.overridableGuards = OrganizationSet.of(2);
  }

  @Test
  void asksNoMajorityWhileTheGuardEndorses() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));

    assertThat(
            IntStream.rangeClosed(1, 6)
                .filter(
                    id -> network.getPeers(id).stream().anyMatch(peer -> peer.proposalCount > 0)))
        .contains(2)
        .hasSize(3);
  }

  static Stream<Named<Consumer<FakePeer>>> listFaults() {
    return Stream.of(
        Named.of("dead", FakePeer::kill),
        Named.of("paused", peer -> peer.isPaused = true),
        Named.of("mismatching", peer -> peer.alwaysMismatches = true),
        Named.of("signing wrongly", peer -> peer.signsWrongly = true),
        Named.of("overloaded", peer -> peer.requestFailure = Failure.Code.OVERLOADED),
        Named.of(
            "slow and overloaded",
            peer -> {
              peer.latencyMs = 200;
              peer.requestFailure = Failure.Code.OVERLOADED;
            }),
        Named.of(
            "busy",
            peer ->
                peer.scriptedFailures.addAll(Collections.nCopies(1_000, Failure.Code.KEY_BUSY))));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void collectsTheOnlyMajorityWithoutTheGuard(Consumer<FakePeer> fault) {
    network.getPeers(2).forEach(fault);
    network.getPeers(3).forEach(fault);

    runExpecting(Outcome.Committed.class, createIncrement("a"));
  }

  @Test
  void returnsToTheGuardIfNoMajorityEndorsesWithoutIt() {
    network.getPeers(2).forEach(peer -> peer.scriptedFailures.add(Failure.Code.RESULT_MISMATCH));
    network.getPeers(3).forEach(FakePeer::kill);
    network.getPeers(4).forEach(FakePeer::kill);
    network.getPeers(5).forEach(peer -> peer.alwaysMismatches = true);

    runExpecting(Outcome.Committed.class, createIncrement("a"));
  }

  @Test
  void collectsARequiredMajority() {
    network.getPeers(3).forEach(FakePeer::kill);

    runExpecting(
        Outcome.Committed.class,
        createIncrement("a", "guard", Integer.toString(NetworkConfiguration.MAJORITY_ID)));
  }
}
