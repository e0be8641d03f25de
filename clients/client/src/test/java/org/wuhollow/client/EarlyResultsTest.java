package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.protocol.Failure;

/** The own peer sends its results 100 ms before its root signature. */
class EarlyResultsTest extends SimulatedClientTest {
  private static final long ROOT_DELAY_MS = 100;

  enum Fault {
    CRASH,
    PAUSE,
    WRONG_SIGNATURE
  }

  private final FakePeer ownPeer = network.getPeer(11);

  @BeforeEach
  void delayOwnRoot() {
    ownPeer.rootDelayMs = ROOT_DELAY_MS;
  }

  private static Operation createGuardedIncrement(int index) {
    return createIncrement("k" + index, "guard", "2");
  }

  @Test
  void waitsForAllRootsConcurrently() {
    for (int id = 2; id <= TestConfigurations.ORGANIZATION_COUNT; id++) {
      network.getPeers(id).forEach(peer -> peer.rootDelayMs = ROOT_DELAY_MS);
    }
    assertAllCommitted(List.of(network.run(client, createGuardedIncrement(0))), ROOT_DELAY_MS + 50);
  }

  @Test
  void disclosesNoSaltOfAnOperationThatTimesOutBeforeTheOwnSignature() {
    ownPeer.rootDelayMs = 600;
    runExpecting(
        Outcome.Refused.class, createGuardedIncrement(0).withTimeout(Duration.ofMillis(100)));
    loop.advanceTime(2_000);

    assertThat(network.getPeer(21).proposalCount).isEqualTo(1);
    assertThat(network.countSubmissions()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void appliesEachOperationOnceIfTheOwnPeerFailsAfterItsResults(Fault fault) {
    // These operations leave their round before it fails, and must not be repeated with it.
    loop.schedule(30, () -> ownPeer.scriptedFailures.add(Failure.Code.KEY_BUSY));
    loop.schedule(30, () -> network.getPeer(21).scriptedFailures.add(Failure.Code.RESULT_MISMATCH));
    switch (fault) {
      case CRASH -> loop.schedule(80, ownPeer::kill);
      case PAUSE -> loop.schedule(80, () -> ownPeer.isPaused = true);
      case WRONG_SIGNATURE -> ownPeer.signsWrongly = true;
    }

    assertAllCommitted(
        network.runLoad(client, 70, 1_000, EarlyResultsTest::createGuardedIncrement), 2_000);

    loop.advanceTime(15_000);
    assertThat(ledger.verdicts).hasSize(70);
  }

  @Test
  void repeatsOnceIfTheConfigurationIsOutdatedAndThePeerThenDies() {
    runExpecting(Outcome.Committed.class, createGuardedIncrement(0));
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(30));
    loop.schedule(ROOT_DELAY_MS / 2, ownPeer::kill);

    runExpecting(Outcome.Committed.class, createGuardedIncrement(1));

    loop.advanceTime(15_000);
    assertThat(ledger.verdicts).hasSize(2);
  }

  @Test
  void ignoresARepeatedPartialResponseAndLeavesAForeignPeerThatSendsOne() {
    ownPeer.sendsUnrequestedPartials = true;
    network.getPeer(21).sendsUnrequestedPartials = true;
    network.getPeer(21).rootDelayMs = 5_000;

    assertAllCommitted(List.of(network.run(client, createGuardedIncrement(0))), ROOT_DELAY_MS + 50);

    assertThat(network.getPeer(22).proposalCount).isEqualTo(1);
  }
}
