package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.ValidityFlag;

/** Twenty clients of organization 1, whose collector is peer 12 and whose standby is peer 11. */
class CollectorTest extends SimulatedClientTest {
  private static final int CLIENT_COUNT = 20;

  private final FakeCollectorHost standby = new FakeCollectorHost(network, 11);
  private final FakeCollectorHost collector = new FakeCollectorHost(network, 12);
  private final List<LedgerClient> clients =
      IntStream.range(0, CLIENT_COUNT)
          .mapToObj(seed -> network.openClient(TestConfigurations.GENESIS, 1, seed))
          .collect(Collectors.toCollection(ArrayList::new));
  private final SplittableRandom random = new SplittableRandom(1);
  private int keyCount;

  @BeforeEach
  void warmUp() {
    // Commits take about 200 ms, as between distant sites.
    network.getOrderers().forEach(orderer -> orderer.orderingDelayMs = 120);
    IntStream.rangeClosed(2, 6)
        .forEach(id -> network.getPeers(id).forEach(peer -> peer.latencyMs = 5L * id));
    clients.forEach(each -> loop.await(each.connect()));
    loop.advanceTime(600);
    runLoad(500, 200);
    ledger.orderedBundles.clear();
  }

  private List<CompletableFuture<Completion>> startLoad(long durationMs, int ratePerSecond) {
    List<CompletableFuture<Completion>> futures = new ArrayList<>();
    long startTimeMs = loop.getTimeMs();
    for (int index = 0; index < durationMs * ratePerSecond / 1_000; index++) {
      loop.advanceTime(startTimeMs + index * 1_000L / ratePerSecond - loop.getTimeMs());
      Operation operation = createIncrement("key" + keyCount++, "guard", "" + random.nextInt(1, 7));
      futures.add(network.submit(clients.get(random.nextInt(clients.size())), operation));
    }
    return futures;
  }

  private List<Completion> runLoad(long durationMs, int ratePerSecond) {
    return startLoad(durationMs, ratePerSecond).stream().map(loop::await).toList();
  }

  private void assertEachKeyIncrementedOnce() {
    loop.advanceTime(20_000);
    for (int index = 0; index < keyCount; index++) {
      assertThat(ledger.getCounter("key" + index).value()).as("key%d", index).isOne();
    }
  }

  @Test
  void clientsShareBundlesAndConnectOnlyToTheirOwnPeers() {
    assertAllCommitted(runLoad(1_000, 2_000), 330);

    assertThat(ledger.orderedBundles).hasSizeLessThan(60);
    assertThat(ledger.orderedBundles)
        .anyMatch(
            bundle ->
                bundle.entries().stream()
                        .filter(
                            entry ->
                                entry instanceof BundleEntry.Transaction transaction
                                    && !transaction.session().isEmpty())
                        .count()
                    > 2);
    // Those of the two collectors.
    assertThat(network.getPeer(21).countOpenSessions()).isEqualTo(2);
    assertThat(standby.collectedCount).isZero();
    assertEachKeyIncrementedOnce();
  }

  @Test
  void roundsSlowDownWithTheClients() {
    addBusyClients();

    assertAllCommitted(runLoad(2_000, 2_000), 600);

    // The direct path's window of 20 ms would give at least 100.
    assertThat(ledger.orderedBundles.size()).isLessThan(80);
  }

  /** Leaves 70 clients, with a window of about 100 ms. */
  private void addBusyClients() {
    for (int seed = CLIENT_COUNT; seed < 70; seed++) {
      clients.add(network.openClient(TestConfigurations.GENESIS, 1, seed));
      loop.await(clients.getLast().connect());
    }
    runLoad(3_000, 2_000);
    ledger.orderedBundles.clear();
  }

  @Test
  void retriesAfterOverloadWaitForTheWindow() {
    addBusyClients();
    List<Integer> requestSizes = new ArrayList<>();
    collector.requestFilter =
        request -> {
          requestSizes.add(request.getCollect().getEndorse().getProposalsCount());
          return request;
        };
    network
        .getPeers(2)
        .forEach(
            peer ->
                peer.scriptedFailures.addAll(Collections.nCopies(400, Failure.Code.OVERLOADED)));

    runLoad(2_000, 2_000);

    // The short window of other retries would give about 1,200.
    assertThat(requestSizes.stream().filter(size -> size > 0).count()).isLessThan(1_050);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 504, 508, 512, 516})
  void crashCostsNoOperationAndAppliesNoneTwice(int delayMs) {
    loop.schedule(delayMs, collector::kill);

    assertAllCommitted(runLoad(1_500, 400), 700);
    assertThat(standby.collectedCount).isPositive();
    assertEachKeyIncrementedOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 350, 450, 3_000})
  void pauseCostsNoOperationAndAppliesNoneTwice(int pauseMs) {
    loop.schedule(500, collector::pause);
    loop.schedule(500 + pauseMs, collector::resume);

    List<Completion> completions = runLoad(4_000, 300);

    assertAllCommitted(completions, 900);
    assertThat(completions.stream().filter(completion -> completion.latencyMs() > 700))
        .hasSizeLessThan(15);
    assertEachKeyIncrementedOnce();
    int countBefore = collector.collectedCount;
    runLoad(1_000, 300);
    assertThat(collector.collectedCount).isGreaterThan(countBefore);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionWhoseSaltTheCollectorHasIsCancelledBeforeItsRetry(boolean submitsLate) {
    collector.requestFilter =
        request -> {
          if (request.getCollect().getDisclosuresCount() > 0) {
            collector.pause();
          }
          return request;
        };

    Outcome outcome =
        network.run(clients.getFirst(), createIncrement("key" + keyCount++)).outcome();
    if (submitsLate) {
      collector.resume();
    }

    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    assertThat(ledger.verdicts.values())
        .filteredOn(status -> status.getFlag() == ValidityFlag.CANCELLED)
        .hasSize(1);
    assertEachKeyIncrementedOnce();
  }

  @Test
  void clientsGoDirectlyWithoutACollector() {
    loop.schedule(300, collector::pause);
    loop.schedule(300, standby::pause);

    assertAllCommitted(runLoad(1_500, 200), 1_300);
    assertEachKeyIncrementedOnce();
  }

  @Test
  void collectorThatOnlyAnswersPingsIsLeft() {
    collector.requestFilter = request -> request.getCollect().hasEndorse() ? null : request;
    assertAllCommitted(runLoad(1_000, 50), 3_000);

    loop.advanceTime(3_000);
    collector.requestFilter =
        request -> request.getCollect().getDisclosuresCount() > 0 ? null : request;
    assertAllCommitted(runLoad(1_000, 50), 6_500);
    assertEachKeyIncrementedOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {7_000, 20_000})
  void clientsStayWithTheirCollectorThroughAStall(int stallMs) {
    loop.schedule(500, () -> ledger.setStalled(true));
    loop.schedule(500 + stallMs, () -> ledger.setStalled(false));

    List<Completion> completions = runLoad(stallMs + 2_000, 100);

    assertAllCommitted(completions, stallMs + 1_000);
    assertThat(
            completions.stream()
                .filter(item -> ((Outcome.Committed) item.outcome()).orderedAttemptCount() > 1))
        .hasSizeLessThanOrEqualTo(stallMs / 1_000);
    // Only an operation that the collector has returned takes the direct path.
    assertThat(collector.collectedCount).isGreaterThanOrEqualTo(completions.size());
    assertThat(standby.collectedCount).isZero();
    assertEachKeyIncrementedOnce();
  }

  @Test
  void manyClientsRegainTheirLatencySoonAfterAStall() {
    for (int seed = CLIENT_COUNT; seed < 250; seed++) {
      clients.add(network.openClient(TestConfigurations.GENESIS, 1, seed));
      loop.await(clients.getLast().connect());
    }
    ledger.blockCapacity = (int) (2_000 * FakeLedger.BLOCK_INTERVAL_MS / 1_000);
    runLoad(5_000, 400);
    loop.schedule(1_000, () -> ledger.setStalled(true));
    loop.schedule(8_000, () -> ledger.setStalled(false));

    List<Completion> completions = runLoad(16_000, 400);

    assertAllCommitted(completions, 9_000);
    assertAllCommitted(completions.subList(10 * 400, 16 * 400), 1_000);
  }

  @Test
  void collectorThatReachesNoOrdererIsLeftInAnIdleNetwork() {
    // A client's own bundle holds a cancellation, or has one session for all its transactions.
    Predicate<Bundle> isDirect =
        bundle ->
            bundle.session() != null
                || bundle.entries().stream()
                    .allMatch(
                        entry ->
                            entry instanceof BundleEntry.Transaction transaction
                                && transaction.session().isEmpty());
    network
        .getOrderers()
        .forEach(orderer -> orderer.ordersBundle = bytes -> isDirect.test(Bundle.decode(bytes)));

    assertAllCommitted(runLoad(1_000, 50), 6_500);
    assertEachKeyIncrementedOnce();
  }

  @Test
  void wrongSaltVoidsNoOtherTransaction() {
    var isForged = new AtomicBoolean();
    collector.requestFilter =
        request -> {
          if (request.getCollect().getDisclosuresCount() == 0 || isForged.getAndSet(true)) {
            return request;
          }
          SessionRequest.Builder forged = request.toBuilder();
          forged
              .getCollectBuilder()
              .getDisclosuresBuilder(0)
              .setSalt(ByteString.copyFrom(new byte[16]));
          return forged.build();
        };

    List<Completion> completions = runLoad(500, 400);

    assertThat(completions).filteredOn(completion -> completion.latencyMs() > 400).hasSize(1);
    assertEachKeyIncrementedOnce();
  }

  @Test
  void resultThatTheCallerDoesNotAcceptIsNeverOrdered() {
    AttemptListener listener =
        new AttemptListener() {
          @Override
          public boolean acceptsResult(TransactionResult result) {
            return false;
          }
        };

    Outcome outcome =
        network
            .run(clients.getFirst(), createIncrement("declined").withListener(listener))
            .outcome();
    loop.advanceTime(20_000);

    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(ledger.orderedBundles).isEmpty();
  }

  @Test
  void rejectionsReferencesAndRefusalsReachTheCaller() {
    LedgerClient first = clients.getFirst();
    int countBefore = collector.collectedCount;
    Operation referenced = createIncrement("once").withReference("r");

    assertThat(network.run(first, referenced).outcome()).isInstanceOf(Outcome.Committed.class);
    assertThat(network.run(clients.getLast(), referenced).outcome())
        .isInstanceOf(Outcome.AlreadyCommitted.class);
    assertThat(network.run(first, createIncrement("x", "refusal", "no grain")).outcome())
        .isInstanceOfSatisfying(
            Outcome.Rejected.class,
            rejected -> assertThat(rejected.message()).isEqualTo("no grain"));
    network.getPeer(21).scriptedFailures.add(Failure.Code.FUNDS_UNAVAILABLE);
    assertThat(network.run(first, createIncrement("x", "guard", "2")).outcome())
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.FUNDS_UNAVAILABLE));
    assertThat(collector.collectedCount).isEqualTo(countBefore + 4);
  }

  @Test
  void busyKeyIsRetriedAtItsTurn() {
    network.getPeer(21).scriptedFailures.add(Failure.Code.KEY_BUSY);

    assertAllCommitted(
        List.of(network.run(clients.getFirst(), createIncrement("x", "guard", "2"))), 400);
  }

  @Test
  void upgradeOfTheContractCostsNoOperation() {
    loop.schedule(
        500,
        () ->
            network.changeConfiguration(
                next -> next.getContractsBuilder(TestConfigurations.CONTRACT_ID).setVersion(2)));

    assertAllCommitted(runLoad(1_000, 200), 2_500);
    assertEachKeyIncrementedOnce();
  }

  @Test
  void outageOfAMemberDelaysOnlyTheOperationsThatNeedIt() {
    network.getPeers(6).forEach(FakePeer::kill);
    List<CompletableFuture<Completion>> futures = startLoad(3_000, 200);
    loop.advanceTime(500);

    assertThat(futures.stream().filter(CompletableFuture::isDone)).hasSizeGreaterThan(470);
    network.getPeers(6).forEach(FakePeer::restart);
    assertAllCommitted(futures.stream().map(loop::await).toList(), 6_000);
    assertEachKeyIncrementedOnce();
  }

  @Test
  void overloadRefusesTheLargestClientsQuickly() {
    ledger.blockCapacity = 50;
    LedgerClient smallClient = network.openClient(TestConfigurations.GENESIS, 1, 99);
    loop.await(smallClient.connect());
    List<CompletableFuture<Completion>> smallFutures = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      Operation operation = createIncrement("small" + index);
      loop.schedule(
          6_000 + 40L * index, () -> smallFutures.add(network.submit(smallClient, operation)));
    }
    long steadyTimeMs = loop.getTimeMs() + 6_000;

    List<Completion> completions =
        runLoad(12_000, 3_000).stream().filter(each -> each.startTimeMs() >= steadyTimeMs).toList();

    Map<Boolean, List<Completion>> byCommit =
        completions.stream()
            .collect(
                Collectors.partitioningBy(each -> each.outcome() instanceof Outcome.Committed));
    // The capacity is 2,000 a second.
    assertThat(byCommit.get(true)).hasSizeGreaterThan(11_000);
    assertAllCommitted(byCommit.get(true), 2_000);
    assertThat(byCommit.get(false)).isNotEmpty().allMatch(each -> each.latencyMs() <= 1_000);
    assertAllCommitted(smallFutures.stream().map(loop::await).toList(), 2_000);
  }

  @Test
  void resultsAreBoundedInBytesWhenTheyArriveAfterAllRequests() {
    network.getOrderers().forEach(FakeOrderer::censor);
    network.getPeers(1).forEach(peer -> peer.executionTimeMs = 150);
    int valueBytes = 60_000;
    // The collector counts three copies of a result.
    int maxCount = (int) (Runtime.getRuntime().maxMemory() / 8 / (3L * valueBytes));
    int countBefore = collector.collectedCount;
    List<CompletableFuture<Completion>> futures = new ArrayList<>();
    for (int index = 0; index < maxCount + 200; index++) {
      Operation operation = createIncrement("large" + index, "value_bytes", "" + valueBytes);
      futures.add(network.submit(clients.get(index % CLIENT_COUNT), operation));
    }
    loop.advanceTime(900);

    assertThat(collector.collectedCount - countBefore).isGreaterThanOrEqualTo(futures.size());
    assertThat(futures.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join))
        .hasSizeBetween(199, futures.size() / 2)
        .allMatch(
            item ->
                item.outcome() instanceof Outcome.Refused refused
                    && refused.code() == ErrorCode.OVERLOADED);
  }

  @Test
  void largeClientKeepsItsOwnBundles() {
    network.runLoad(clients.getFirst(), 4_000, 4_000, index -> createIncrement("large" + index));
    int countBefore = collector.collectedCount;

    assertAllCommitted(
        network.runLoad(clients.getFirst(), 400, 4_000, index -> createIncrement("later" + index)),
        400);
    assertThat(collector.collectedCount).isEqualTo(countBefore);
  }
}
