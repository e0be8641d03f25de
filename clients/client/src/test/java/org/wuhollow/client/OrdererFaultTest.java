package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

class OrdererFaultTest extends SimulatedClientTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  private static boolean isCancellation(ByteString bundle) {
    return Bundle.decode(bundle).entries().getFirst() instanceof BundleEntry.Transaction transaction
        && transaction.isCancellation();
  }

  @Test
  void failsOverFromDeadOrdererAtOnce() {
    network.getOrderer(101).kill();
    assertAllCommitted(
        network.runLoad(client, 500, 100, index -> createIncrement("k" + index)), 100);
  }

  @Test
  void resubmitsSameBytesPastTwoCensors() {
    network.getOrderer(101).censor();
    network.getOrderer(103).censor();
    assertAllCommitted(List.of(network.run(client, createIncrement("a"))), 2_100);
    assertThat(network.getOrderer(102).receivedBundles)
        .isEqualTo(network.getOrderer(101).receivedBundles);
  }

  @Test
  void avoidsCensorApartFromRareTrials() {
    network.getOrderer(101).censor();
    List<Completion> completions =
        network.runLoad(client, 4_000, 200, index -> createIncrement("k" + index));
    assertAllCommitted(completions, 2_100);
    assertThat(completions.subList(400, 4_000))
        .filteredOn(completion -> completion.latencyMs() > 100)
        .hasSizeLessThan(18);
  }

  @Test
  void leavesOrdererThatDelaysBelowTimeout() {
    network.getOrderer(101).orderingDelayMs = 800;
    List<Completion> completions =
        network.runLoad(client, 4_000, 200, index -> createIncrement("k" + index));
    assertAllCommitted(completions, 900);
    assertThat(completions.subList(400, 4_000))
        .filteredOn(completion -> completion.latencyMs() > 100)
        .hasSizeLessThan(36);
  }

  @Test
  void doesNotWaitInTheQueueOfOneSlowOrderer() {
    FakeOrderer slowOrderer = network.getOrderer(101);
    long startTimeMs = loop.getTimeMs();
    slowOrderer.ordersBundle =
        _ -> {
          slowOrderer.orderingDelayMs = 20 * (loop.getTimeMs() - startTimeMs);
          return true;
        };

    assertAllCommitted(
        network.runLoad(client, 1_000, 200, index -> createIncrement("k" + index)), 2_500);
  }

  @Test
  void stopsResubmittingOnNetworkThatIsAlwaysSlow() {
    network.getOrderers().forEach(orderer -> orderer.orderingDelayMs = 1_400);
    assertAllCommitted(
        network.runLoad(client, 100, 10, index -> createIncrement("a" + index)), 1_500);
    int submissionCount = network.countSubmissions();
    assertAllCommitted(
        network.runLoad(client, 100, 10, index -> createIncrement("b" + index)), 1_500);
    assertThat(network.countSubmissions() - submissionCount).isEqualTo(100);
  }

  @Test
  void treatsRefusalAsPending() {
    for (FakeOrderer orderer : network.getOrderers()) {
      orderer.status = SubmitResponse.Status.INVALID;
      orderer.orderingDelayMs = 3_000;
    }
    assertThat(runExpecting(Outcome.Committed.class, createIncrement("a")).orderedAttemptCount())
        .isEqualTo(1);
    loop.advanceTime(10_000);
    assertThat(ledger.getCounter("a").value()).isEqualTo(1);
  }

  @Test
  void movesOnlyTheExcessAwayFromAnOverloadedOrderer() {
    FakeOrderer orderer = network.getOrderer(101);
    orderer.ordersBundle = _ -> orderer.status == SubmitResponse.Status.ACCEPTED;
    for (int timeMs = 1_000; timeMs < 20_000; timeMs += 1_000) {
      loop.schedule(timeMs, () -> orderer.status = SubmitResponse.Status.OVERLOADED);
      loop.schedule(timeMs + 20, () -> orderer.status = SubmitResponse.Status.ACCEPTED);
    }

    assertAllCommitted(
        network.runLoad(client, 4_000, 200, index -> createIncrement("k" + index)), 150);

    assertThat(orderer.receivedBundles).hasSizeGreaterThan(network.countSubmissions() / 2);
  }

  @Test
  void avoidsOrderersThatAlwaysRefuseForLoad() {
    for (int id : new int[] {101, 103}) {
      network.getOrderer(id).status = SubmitResponse.Status.OVERLOADED;
      network.getOrderer(id).censor();
    }

    List<Completion> completions =
        network.runLoad(client, 4_000, 200, index -> createIncrement("k" + index));

    assertAllCommitted(completions, 200);
    assertThat(network.getOrderer(101).receivedBundles).hasSizeLessThan(completions.size() / 10);
  }

  @Test
  void raisesTheShareOfAReturningOrdererGradually() {
    FakeOrderer orderer = network.getOrderer(101);
    orderer.kill();
    network.runLoad(client, 6_000, 100, index -> createIncrement("a" + index));
    orderer.restart();
    for (int round = 0; orderer.receivedBundles.isEmpty(); round++) {
      String keyPrefix = "b" + round + "-";
      network.runLoad(client, 10, 100, index -> createIncrement(keyPrefix + index));
    }

    network.runLoad(client, 300, 100, index -> createIncrement("c" + index));
    assertThat(orderer.receivedBundles).hasSizeLessThan(60);

    network.runLoad(client, 3_000, 100, index -> createIncrement("d" + index));
    int earlierCount = network.countSubmissions() - orderer.receivedBundles.size();
    network.runLoad(client, 100, 100, index -> createIncrement("e" + index));
    assertThat(network.countSubmissions() - orderer.receivedBundles.size()).isEqualTo(earlierCount);
  }

  @Test
  void leavesSilentOrdererBeforeTheCommitTimeout() {
    network.getOrderer(101).isPaused = true;

    assertAllCommitted(
        network.runLoad(client, 500, 100, index -> createIncrement("k" + index)), 600);
  }

  @Test
  void leavesPausedLeaderAtTheFirstTimeout() {
    loop.schedule(1_000, () -> network.getOrderer(101).isPaused = true);
    loop.schedule(1_000, () -> ledger.setStalled(true));
    loop.schedule(2_200, () -> ledger.setStalled(false));

    assertAllCommitted(
        network.runLoad(client, 4_000, 1_000, index -> createIncrement("k" + index)), 1_400);
  }

  @Test
  void resubmitsAcceptedBundlesWhenTheirOrdererDisconnects() {
    network.getOrderer(101).censor();
    loop.schedule(200, () -> network.getOrderer(101).kill());
    assertAllCommitted(List.of(network.run(client, createIncrement("a"))), 300);
  }

  @Test
  void resubmitsAcceptedBundlesWhenTheirOrdererFallsSilent() {
    loop.schedule(900, () -> network.getOrderer(101).censor());
    loop.schedule(1_000, () -> network.getOrderer(101).isPaused = true);
    assertAllCommitted(
        network.runLoad(client, 2_000, 1_000, index -> createIncrement("k" + index)), 700);
  }

  @Test
  void resubmitsBundlesThatLaterOnesHaveOvertaken() {
    loop.schedule(900, () -> network.getOrderer(101).censor());
    loop.schedule(1_000, () -> network.getOrderer(101).ordersBundle = _ -> true);
    assertAllCommitted(
        network.runLoad(client, 2_000, 1_000, index -> createIncrement("k" + index)), 550);
  }

  @Test
  void detectsCensorBeforeTheCommitTimeout() {
    for (long timeMs = 0; timeMs < 2_000; timeMs += 25) {
      loop.schedule(timeMs, () -> ledger.height++);
    }
    loop.schedule(1_000, () -> network.getOrderer(101).censor());
    assertAllCommitted(
        network.runLoad(client, 2_000, 1_000, index -> createIncrement("k" + index)), 600);
  }

  @Test
  void doesNotMultiplyBacklogDuringStall() {
    loop.schedule(1_000, () -> ledger.setStalled(true));
    loop.schedule(5_000, () -> ledger.setStalled(false));
    assertAllCommitted(
        network.runLoad(client, 6_000, 1_000, index -> createIncrement("k" + index)), 4_500);
    int copyCount = countOrderedTransactions();
    assertThat(copyCount).isLessThan(6_600);
  }

  @Test
  void doesNotMultiplyBacklogWhileAllOrderersArePaused() {
    ledger.blockCapacity = 100;
    long resumeTimeMs = loop.getTimeMs() + 7_000;
    loop.schedule(1_001, () -> network.getOrderer(102).resumeTimeMs -= 300);
    loop.schedule(
        1_000, () -> network.getOrderers().forEach(orderer -> orderer.resumeTimeMs = resumeTimeMs));

    assertAllCommitted(
        network.runLoad(client, 10_000, 1_000, index -> createIncrement("k" + index)), 6_500);

    loop.advanceTime(10_000);
    assertThat(countOrderedTransactions()).isLessThan(11_000);
  }

  @Test
  void doesNotResubmitTheBacklogOfALongStallWhileItDrains() {
    ledger.blockCapacity = 40;
    loop.schedule(1_000, () -> ledger.setStalled(true));
    loop.schedule(9_000, () -> ledger.setStalled(false));

    assertAllCommitted(
        network.runLoad(client, 4_000, 1_000, index -> createIncrement("k" + index)), 8_500);

    loop.advanceTime(10_000);
    assertThat(countOrderedTransactions()).isLessThan(4_800);
  }

  @Test
  void doesNotResubmitWhileTheLanesOfABusyNetworkHaveDifferentQueues() {
    network.runLoad(client, 100, 50, index -> createIncrement("a" + index));
    setBusyNetwork();
    int earlierCount = countOrderedTransactions();

    assertAllCommitted(
        network.runLoad(client, 750, 50, index -> createIncrement("b" + index)), 4_200);

    loop.advanceTime(10_000);
    assertThat(countOrderedTransactions() - earlierCount).isLessThan(850);
  }

  @Test
  void bypassesACensorInABusyNetwork() {
    network.runLoad(client, 200, 100, index -> createIncrement("a" + index));
    setBusyNetwork();
    network.getOrderer(101).censor();

    assertAllCommitted(
        network.runLoad(client, 300, 20, index -> createIncrement("b" + index)), 9_000);
  }

  @Test
  void bypassesACensorThatReportsAQueue() {
    network.getOrderer(101).censor();
    network.getOrderer(101).queueTimeMs = 60_000;

    assertAllCommitted(List.of(network.run(client, createIncrement("a"))), 1_100);
  }

  /** Other clients' blocks keep arriving. */
  private void setBusyNetwork() {
    for (long timeMs = 0; timeMs < 25_000; timeMs += 200) {
      loop.schedule(timeMs, () -> ledger.height++);
    }
    for (int index = 0; index < 4; index++) {
      FakeOrderer orderer = network.getOrderer(101 + index);
      orderer.queueTimeMs = 1_500 - 400 * index;
      orderer.orderingDelayMs = 2_500L + orderer.queueTimeMs;
    }
  }

  private int countOrderedTransactions() {
    return ledger.orderedBundles.stream().mapToInt(Bundle::countTransactions).sum();
  }

  @Test
  void leavesTwoPausedOrderersWhileNoBlockArrives() {
    loop.schedule(1_000, () -> network.getOrderer(101).isPaused = true);
    loop.schedule(1_000, () -> network.getOrderer(103).isPaused = true);

    assertAllCommitted(
        network.runLoad(client, 3_000, 1_000, index -> createIncrement("k" + index)), 1_150);
  }

  @Test
  void cancelsOnTimeoutSoThatWithheldCopyNeverApplies() {
    network
        .getOrderers()
        .forEach(orderer -> orderer.ordersBundle = OrdererFaultTest::isCancellation);
    runExpecting(Outcome.Refused.class, createIncrement("a").withTimeout(SHORT_TIMEOUT));
    ledger.order(network.getOrderer(101).receivedBundles.getFirst());
    loop.advanceTime(1_000);
    assertThat(ledger.getCounter("a").value()).isZero();
  }

  @Test
  void reportsCommitThatOvertakesCancellation() {
    ledger.setStalled(true);
    loop.schedule(3_000, () -> ledger.setStalled(false));
    runExpecting(Outcome.Committed.class, createIncrement("a").withTimeout(SHORT_TIMEOUT));
  }

  @Test
  void reportsUnresolvedAndGoesOnCancelling() {
    network.getOrderers().forEach(FakeOrderer::kill);
    var unresolved =
        runExpecting(Outcome.Unresolved.class, createIncrement("a").withTimeout(SHORT_TIMEOUT));
    assertThat(unresolved.message()).contains("orderer node");
    Supplier<TransactionStatus> status =
        () -> loop.await(client.getStatus(unresolved.transactionId(), unresolved.expiryHeight()));
    assertThat(status.get().getState()).isEqualTo(TransactionStatus.State.PENDING);
    network.getOrderers().forEach(FakeOrderer::restart);
    loop.advanceTime(5_000);
    assertThat(status.get().getFlag()).isEqualTo(ValidityFlag.CANCELLED);
    loop.advanceTime(10);
    assertThat(loop.getTaskCount()).isZero();
  }

  @Test
  void signsNewProposalAfterExpiry() {
    network.getOrderer(101).censor();
    loop.schedule(500, () -> ledger.height += 5_000);
    assertThat(runExpecting(Outcome.Committed.class, createIncrement("a")).orderedAttemptCount())
        .isEqualTo(2);
    assertThat(ledger.getCounter("a").value()).isEqualTo(1);
  }

  @Test
  void cancelsAndRepeatsTransactionVoidedByUpgrade() {
    loop.schedule(
        15, () -> network.changeConfiguration(next -> next.getContractsBuilder(1).setVersion(2)));
    assertThat(runExpecting(Outcome.Committed.class, createIncrement("a")).orderedAttemptCount())
        .isEqualTo(2);
    assertThat(ledger.verdicts.values())
        .extracting(TransactionStatus::getFlag)
        .containsExactlyInAnyOrder(ValidityFlag.CANCELLED, ValidityFlag.VALID);
  }

  @Test
  void fullQueuesInAStallAreNotGivenAsItsCause() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    for (FakeOrderer orderer : network.getOrderers()) {
      orderer.censor();
      orderer.status = SubmitResponse.Status.OVERLOADED;
    }

    var unresolved =
        runExpecting(Outcome.Unresolved.class, createIncrement("b").withTimeout(SHORT_TIMEOUT));

    assertThat(unresolved.message()).contains("may lack a quorum").doesNotContain("OVERLOADED");
  }
}
