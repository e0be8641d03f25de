package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.protocol.replication.OrdererMessage.BodyCase;
import org.wuhollow.testsupport.ExpectedFailure;

/** Slow, paused and returning orderers, in simulated time at 12,000 transactions a second. */
class StallAtPeakTest {
  private static final int TRANSACTION_BYTES = 280;

  /** The simulated disks keep every byte, so scenarios without a byte bound use fewer. */
  private static final int SMALL_TRANSACTION_BYTES = 10;

  private static final List<Integer> SITE_ORDERER_IDS = List.of(5, 6);

  @ParameterizedTest(name = "leader: {0}")
  @ValueSource(booleans = {false, true})
  void refusesNothingWhileASlowOrdererOfABareQuorumIsPaused(boolean isLeader) {
    PeakScenario scenario = createBareQuorum(TRANSACTION_BYTES);
    int slowId = isLeader ? scenario.cluster.getLeaderId() : 1;
    scenario.delayMessagesOf(slowId, 80);
    scenario.cluster.getCommitQueue().setTransactionsPerSecond(24_000);
    scenario.runFor(1_000);
    long view = scenario.getView();
    long pauseTimeMs = scenario.cluster.getTimeMs();

    scenario.getProcessor(slowId).suspend(5_000);
    scenario.runFor(10_000);

    assertThat(scenario.getRefusedCount()).isZero();
    assertThat(scenario.countEvents("batch_retransmitted")).isLessThan(30);
    assertThat(scenario.getView()).isEqualTo(view);
    assertThat(scenario.computeWorstP99Ms(pauseTimeMs, 1)).isLessThan(6_000);
    assertThat(scenario.computeWorstP99Ms(pauseTimeMs + 6_000, 3)).isLessThan(500);
  }

  @Test
  void refusesNothingAfterAllOrderersWerePaused() {
    PeakScenario scenario = new PeakScenario(1, TRANSACTION_BYTES);
    scenario.cluster.getCommitQueue().setTransactionsPerSecond(24_000);
    long pauseTimeMs = scenario.cluster.getTimeMs();

    IntStream.rangeClosed(1, PeakScenario.ORDERER_COUNT)
        .forEach(id -> scenario.getProcessor(id).suspend(6_000 + 13.0 * id));
    scenario.runFor(11_000);

    assertThat(scenario.getRefusedCount()).isZero();
    assertThat(scenario.computeWorstP99Ms(pauseTimeMs + 7_000, 3)).isLessThan(300);
  }

  @Test
  void refusesOverloadThatBeginsWithAStall() {
    PeakScenario scenario = new PeakScenario(1, SMALL_TRANSACTION_BYTES);
    IntStream.rangeClosed(1, PeakScenario.ORDERER_COUNT)
        .forEach(id -> scenario.getProcessor(id).suspend(3_000));
    scenario.cluster.getCommitQueue().setTransactionsPerSecond(8_000);

    scenario.runFor(7_000);

    assertThat(scenario.countEvents("bundle_throttled")).isPositive();
  }

  @Test
  void isolatedOrdererRefusesWithinASecond() {
    PeakScenario scenario = new PeakScenario(1, SMALL_TRANSACTION_BYTES);

    scenario.delayMessagesOf(1, 60_000);
    scenario.runFor(1_100);

    assertThat(scenario.countEvents("bundle_queue_full")).isPositive();
  }

  @Test
  void slowVotesCauseNoForwardingOrVerification() {
    PeakScenario scenario = createBareQuorum(SMALL_TRANSACTION_BYTES);
    scenario.delayVotesOf(1, 150);
    scenario.delayVotesOf(2, 150);
    scenario.runFor(2_000);
    long verificationCount = scenario.countVerifications();

    scenario.runFor(2_000);

    assertThat(scenario.getRefusedCount()).isZero();
    assertThat(scenario.countVerifications() - verificationCount).isLessThan(11_500);
  }

  @Test
  void keepsTheLeaderWhileABareQuorumIsSlowForEveryLeader() {
    PeakScenario scenario = createBareQuorum(SMALL_TRANSACTION_BYTES);
    long view = scenario.getView();

    for (int delayMs = 50; delayMs <= 900; delayMs += 50) {
      scenario.delayMessagesOf(1, delayMs);
      scenario.delayMessagesOf(2, delayMs);
      scenario.runFor(250);
    }
    scenario.runFor(5_000);

    assertThat(scenario.getView()).isEqualTo(view);
  }

  @Test
  void throttleEndsSoonAfterRestartedPeersHaveCaughtUp() {
    PeakScenario scenario = new PeakScenario(1, SMALL_TRANSACTION_BYTES);
    scenario.cluster.getCommitQueue().suspend(scenario.cluster.getTimeMs() + 3_000);
    scenario.runFor(3_000);
    assertThat(scenario.cluster.getOrderer(1).getStatus().isThrottling()).isTrue();

    scenario.runFor(7_000);

    assertThat(scenario.cluster.getOrderer(1).getStatus().isThrottling()).isFalse();
  }

  @Test
  void constantDelayToThePeersLimitsNoLane() {
    PeakScenario scenario = new PeakScenario(1, SMALL_TRANSACTION_BYTES);
    long delayTimeMs = scenario.cluster.getTimeMs();

    scenario.cluster.getCommitQueue().setDeliveryDelayMs(500);
    scenario.runFor(9_000);

    assertThat(scenario.getRefusedCount()).isZero();
    assertThat(scenario.computeWorstP99Ms(delayTimeMs + 4_000, 4)).isLessThan(200);
  }

  @Test
  void suddenLongDelayToThePeersThrottlesNothing() {
    PeakScenario scenario = new PeakScenario(1, SMALL_TRANSACTION_BYTES);

    scenario.cluster.getCommitQueue().setDeliveryDelayMs(1_500);
    scenario.runFor(9_000);

    assertThat(scenario.getRefusedCount()).isZero();
  }

  @Test
  @ExpectedFailure(
      "a sudden delay of over 2 s to most peers starts the throttle, as their stop would")
  void suddenDelayOfThreeSecondsToThePeersThrottlesNothing() {
    PeakScenario scenario = new PeakScenario(1, SMALL_TRANSACTION_BYTES);

    scenario.cluster.getCommitQueue().setDeliveryDelayMs(3_000);
    scenario.runFor(5_000);

    assertThat(scenario.getRefusedCount()).isZero();
  }

  @Test
  void returningSiteFetchesWholeBlocksInsteadOfBatches() {
    PeakScenario scenario = createBareQuorum(SMALL_TRANSACTION_BYTES);
    scenario.delayMessagesOf(1, 80);
    scenario.runFor(20_000);
    long returnTimeMs = scenario.cluster.getTimeMs();
    long requestCount = scenario.countMessages(BodyCase.PAYLOAD_REQUEST);

    SITE_ORDERER_IDS.forEach(scenario::restartCold);
    scenario.runFor(5_000);

    assertThat(scenario.countMessages(BodyCase.PAYLOAD_REQUEST) - requestCount).isLessThan(5_000);
    assertThat(SITE_ORDERER_IDS)
        .allMatch(id -> scenario.cluster.getOrderer(id).getStatus().isCurrent());
    assertThat(scenario.getRefusedCount()).isZero();
    assertThat(scenario.computeWorstP99Ms(returnTimeMs, 4)).isLessThan(1_000);
  }

  private static PeakScenario createBareQuorum(int transactionBytes) {
    PeakScenario scenario = new PeakScenario(1, transactionBytes);
    assertThat(scenario.cluster.getLeaderId()).isEqualTo(3);
    SITE_ORDERER_IDS.forEach(scenario.cluster::cutPower);
    return scenario;
  }
}
