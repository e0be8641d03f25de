package org.wuhollow.consensus.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusFactory;

/** Scenarios for any plugin. {@link AgreementChecker} watches each of them for a fork. */
@Execution(ExecutionMode.CONCURRENT)
abstract class ConformanceSuite {
  // Several leader timeouts of either plugin. A slow machine weakens the check, but cannot fail it.
  private static final Duration STALL_DURATION = Duration.ofSeconds(4);

  @TempDir private Path directory;
  TestCluster cluster;

  abstract ConsensusFactory createFactory();

  abstract int getQuorumSize(int ordererCount);

  /** Returns a number of decisions after which the plugin has pruned the first ones. */
  abstract int getPruningDistance();

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 7})
  void decidesEveryValueInOneOrder(int ordererCount) {
    List<Integer> allIds = startCluster(ordererCount);
    List<String> values = cluster.decideValues(allIds, 100);

    for (int id : allIds) {
      assertThat(cluster.getOrderer(id).getAppliedValues().stream().distinct())
          .containsExactlyElementsOf(values);
      assertThat(
              cluster.getOrderer(id).getDecisions().stream()
                  .map(decision -> decision.position().sequence()))
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void decidesValuesOfTheMaximumSize() {
    List<Integer> allIds = startCluster(4);
    List<String> values =
        Stream.of("a", "b", "c", "d", "e")
            .map(letter -> letter.repeat(ConsensusApplication.MAX_VALUE_BYTES))
            .toList();
    values.forEach(value -> allIds.forEach(id -> cluster.getOrderer(id).submitValue(value)));

    cluster.waitUntilApplied(allIds, values);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void redeliversDecisionsAfterAllRestart(int ordererCount) {
    List<Integer> allIds = startCluster(ordererCount);
    List<String> values = cluster.decideValues(allIds, TestOrderer.DURABLE_GROUP_SIZE + 3);
    cluster.stopOrderers(allIds);
    cluster.startOrderers(allIds);
    cluster.waitUntilRejoined(allIds);

    for (int id : allIds) {
      assertThat(cluster.getOrderer(id).getAppliedValues()).containsAll(values);
    }
    cluster.decideValues(allIds, 3);
  }

  @Test
  void continuesWithoutTheLeaderAndTheOrderersNextInLine() {
    List<Integer> allIds = startCluster(7);
    cluster.decideValues(allIds, 5);
    List<Integer> stoppedIds = getIdsFromLeader(7 - cluster.getQuorumSize());
    List<String> inFlightValues = cluster.submitValues(allIds, 50);
    cluster.stopOrderers(stoppedIds);

    cluster.waitUntilApplied(cluster.getRunningIds(), inFlightValues);
    cluster.decideValues(cluster.getRunningIds(), 5);
    cluster.startOrderers(stoppedIds);
    cluster.waitUntilRejoined(allIds);
    cluster.decideValues(allIds, 5);
  }

  @Test
  void aQuorumHasAcceptedEveryDecisionAndDeliversItWithoutNewWork() {
    List<Integer> allIds = startCluster(4);
    int leaderId = cluster.waitForLeader();
    cluster.getNetwork().setConditions(new TestNetwork.Conditions(50, 0, 0, 0));
    cluster.waitUntilApplied(List.of(leaderId), cluster.submitValues(List.of(leaderId), 5));
    long sequence = cluster.getOrderer(leaderId).getDecisions().getLast().position().sequence();
    cluster.stopOrderers(List.of(leaderId));

    assertThat(cluster.getIdsExcept(List.of(leaderId)))
        .filteredOn(id -> cluster.getOrderer(id).fetchProgress().acceptedSequence() >= sequence)
        .hasSizeGreaterThanOrEqualTo(cluster.getQuorumSize() - 1);
    cluster.waitUntil(
        "the others of " + allIds + " deliver what they accepted",
        () ->
            cluster.getRunningIds().stream()
                .map(id -> cluster.getOrderer(id).fetchProgress())
                .allMatch(
                    progress ->
                        progress.deliveredSequence()
                            >= Math.max(sequence, progress.acceptedSequence())));
  }

  @Test
  void leaderThatResignsIsReplacedAndKeepsVoting() {
    List<Integer> allIds = startCluster(4);
    cluster.decideValues(allIds, 1);
    int resignedId = cluster.waitForLeader();
    List<String> inFlightValues = cluster.submitValues(allIds, 20);
    cluster.getOrderer(resignedId).resign();

    cluster.waitUntil("another orderer leads", () -> cluster.waitForLeader() != resignedId);
    cluster.waitUntilApplied(allIds, inFlightValues);
    cluster.stopOrderers(
        cluster.getIdsExcept(List.of(resignedId, cluster.waitForLeader())).subList(0, 1));
    cluster.decideValues(cluster.getRunningIds(), 3);
  }

  @Test
  void replacesALeaderThatProposesNothing() {
    List<Integer> allIds = startCluster(4);
    cluster.decideValues(allIds, 1);
    cluster.getOrderer(cluster.waitForLeader()).startCensoring();

    cluster.decideValues(allIds, 3);
  }

  @Test
  void decidesNothingWithoutAQuorumAndResumesUnattended() {
    List<Integer> allIds = startCluster(7);
    cluster.decideValues(allIds, 5);
    List<Integer> survivorIds = getIdsFromLeader(cluster.getQuorumSize() - 1);
    List<Integer> stoppedIds = cluster.getIdsExcept(survivorIds);
    cluster.stopOrderers(stoppedIds);
    List<String> values = cluster.submitValues(survivorIds, 3);
    assertNoneIsDecided(values);

    cluster.startOrderers(stoppedIds);
    values.forEach(value -> stoppedIds.forEach(id -> cluster.getOrderer(id).submitValue(value)));
    cluster.waitUntilApplied(allIds, values);
  }

  @Test
  void decidesOnlyOnTheSideOfAPartitionThatHasAQuorum() {
    List<Integer> allIds = startCluster(7);
    cluster.decideValues(allIds, 5);
    List<Integer> minorityIds = getIdsFromLeader(7 - cluster.getQuorumSize());
    cluster.getNetwork().separateOrderers(minorityIds);
    List<String> minorityValues = cluster.submitValues(minorityIds, 10);
    List<String> majorityValues = cluster.decideValues(cluster.getIdsExcept(minorityIds), 5);
    assertThat(cluster.getDecidedValues()).doesNotContainAnyElementsOf(minorityValues);

    cluster.getNetwork().healPartition();
    minorityValues.forEach(
        value -> allIds.forEach(id -> cluster.getOrderer(id).submitValue(value)));
    cluster.waitUntilApplied(allIds, majorityValues);
    cluster.waitUntilApplied(allIds, minorityValues);
  }

  @Test
  void convergesWhenTheLeaderIsIsolatedRepeatedly() {
    List<Integer> allIds = startCluster(7);
    for (int round = 0; round < 4; round++) {
      cluster.decideValues(allIds, 3);
      List<Integer> leaderIds = getIdsFromLeader(1);
      cluster.getNetwork().separateOrderers(leaderIds);
      cluster.decideValues(cluster.getIdsExcept(leaderIds), 3);
      cluster.getNetwork().healPartition();
    }
    cluster.decideValues(allIds, 3);
  }

  @Test
  void convergesWhenThreeOfSevenReturnOneByOne() {
    List<Integer> allIds = startCluster(7);
    cluster.decideValues(allIds, 5);
    List<Integer> stoppedIds = getIdsFromLeader(3);
    cluster.stopOrderers(stoppedIds);
    cluster.submitValues(cluster.getRunningIds(), 5);
    TestCluster.sleepFor(STALL_DURATION);
    for (int id : stoppedIds) {
      cluster.startOrderers(List.of(id));
      TestCluster.sleepFor(Duration.ofSeconds(1));
    }

    cluster.waitUntilRejoined(allIds);
    cluster.decideValues(allIds, 5);
  }

  @Test
  void toleratesLossDuplicationReorderingAndRestartsUnderLoad() {
    List<Integer> allIds = startCluster(4);
    cluster.getNetwork().setConditions(new TestNetwork.Conditions(2, 10, 5, 5));
    for (int id : allIds) {
      List<String> values = cluster.submitValues(allIds, 20);
      cluster.stopOrderers(List.of(id));
      cluster.startOrderers(List.of(id));
      values.forEach(cluster.getOrderer(id)::submitValue);
      cluster.waitUntilApplied(allIds, values);
      cluster.waitUntilRejoined(allIds);
    }
  }

  @Test
  void dropsMalformedMessages() {
    List<Integer> allIds = startCluster(4);
    Random random = new Random(7);
    for (int index = 0; index < 2000; index++) {
      byte[] message = new byte[random.nextInt(8)];
      random.nextBytes(message);
      if (message.length > 0) {
        message[0] = (byte) random.nextInt(24);
      }
      cluster
          .getNetwork()
          .sendMessage(0, 1 + index % 4, 1 + (index + 1) % 4, ByteString.copyFrom(message));
    }

    cluster.decideValues(allIds, 5);
  }

  @ParameterizedTest(name = "isDiskEmpty = {0}")
  @ValueSource(booleans = {false, true})
  void oldDiskCannotOverruleADecisionOfExactlyAQuorum(boolean isDiskEmpty) throws IOException {
    List<Integer> allIds = startCluster(7);
    cluster.decideValues(allIds, 2);
    List<Integer> restoredIds = List.of(1);
    cluster.stopOrderers(restoredIds);
    TestCluster.Disk oldDisk = isDiskEmpty ? cluster.createEmptyDisk() : cluster.copyDisk(1);
    cluster.startOrderers(restoredIds);
    cluster.waitUntilRejoined(allIds);

    List<Integer> quorumIds = allIds.subList(0, cluster.getQuorumSize());
    List<Integer> absentIds = quorumIds.subList(1, quorumIds.size());
    cluster.getNetwork().separateOrderers(quorumIds);
    List<String> quorumValues = cluster.decideValues(quorumIds, 1);
    cluster.stopOrderers(quorumIds);
    cluster.getNetwork().healPartition();
    cluster.replaceDisk(1, oldDisk);
    cluster.startOrderers(restoredIds);
    List<String> laterValues = cluster.submitValues(cluster.getRunningIds(), 1);
    assertNoneIsDecided(laterValues);
    waitUntilAwaiting(1, absentIds);

    cluster.startOrderers(absentIds);
    absentIds.forEach(id -> cluster.getOrderer(id).submitValue(laterValues.getFirst()));
    cluster.waitUntilApplied(allIds, laterValues);
    assertThat(cluster.getOrderer(1).getAppliedValues())
        .containsSubsequence(quorumValues.getFirst(), laterValues.getFirst());
  }

  @Test
  void wipedFollowerRecoversUnderALiveLeaderAndCountsAgain() {
    List<Integer> allIds = startCluster(4);
    List<String> values = cluster.decideValues(allIds, 20);
    int followerId = getIdsFromLeader(2).getLast();
    cluster.stopOrderers(List.of(followerId));
    cluster.replaceDisk(followerId, cluster.createEmptyDisk());
    cluster.startOrderers(List.of(followerId));
    cluster.waitUntilRejoined(allIds);
    assertThat(cluster.getOrderer(followerId).getAppliedValues()).containsAll(values);

    cluster.stopOrderers(List.of(cluster.getIdsExcept(List.of(followerId)).getFirst()));
    cluster.decideValues(cluster.getRunningIds(), 5);
  }

  @Test
  void waitsWhenAQuorumHasLostItsDisks() {
    List<Integer> allIds = startCluster(4);
    cluster.decideValues(allIds, 3);
    List<Integer> wipedIds = allIds.subList(0, cluster.getQuorumSize());
    // The second start must not mistake the files of the first for a surviving disk.
    cluster.stopOrderers(wipedIds);
    wipedIds.forEach(id -> cluster.replaceDisk(id, cluster.createEmptyDisk()));
    cluster.startOrderers(wipedIds);
    waitUntilAwaiting(1, wipedIds.subList(1, wipedIds.size()));
    cluster.stopOrderers(wipedIds);
    cluster.startOrderers(wipedIds);

    assertNoneIsDecided(cluster.submitValues(allIds, 1));
  }

  @Test
  void restartOfAllWaitsForAMissingOrdererUntilTheOperatorVouches() {
    List<Integer> allIds = startCluster(4);
    List<String> earlierValues = cluster.decideValues(allIds, 3);
    cluster.stopOrderers(allIds);
    List<Integer> presentIds = List.of(1, 2, 3);
    cluster.startOrderers(presentIds);
    List<String> values = cluster.submitValues(presentIds, 3);
    assertNoneIsDecided(values);
    presentIds.forEach(id -> waitUntilAwaiting(id, List.of(4)));

    presentIds.forEach(id -> cluster.getOrderer(id).vouchForDisk());
    cluster.waitUntilApplied(presentIds, values);
    cluster.waitUntilRejoined(presentIds);
    cluster.startOrderers(List.of(4));
    cluster.waitUntilRejoined(allIds);
    assertThat(cluster.getOrderer(4).getAppliedValues())
        .containsAll(earlierValues)
        .containsAll(values);
  }

  @Test
  void ordererBehindThePrunedPrefixFetchesBlocksAndCountsAgain() {
    List<Integer> allIds = startCluster(4);
    cluster.decideValues(allIds, 3);
    cluster.stopOrderers(List.of(4));
    List<String> values = cluster.decideValues(cluster.getRunningIds(), getPruningDistance());
    cluster.startOrderers(List.of(4));
    cluster.waitUntilApplied(allIds, values);
    cluster.waitUntilRejoined(allIds);
    assertThat(cluster.getOrderer(4).hasFetchedBlocks()).isTrue();

    cluster.stopOrderers(List.of(1));
    cluster.decideValues(cluster.getRunningIds(), 5);
  }

  @Test
  void recoversBlocksThatAreOlderThanItsOwnPrunedPrefix() {
    List<Integer> allIds = startCluster(4);
    List<String> values = cluster.decideValues(allIds, getPruningDistance());
    cluster.stopOrderers(List.of(4));
    cluster.replaceDisk(4, new TestCluster.Disk(cluster.getDisk(4).directory(), List.of()));
    cluster.startOrderers(List.of(4));

    cluster.waitUntilApplied(allIds, values);
    cluster.decideValues(allIds, 5);
  }

  @Test
  void skipsToBlocksBeyondItsLogAndRestartsFromThere() {
    List<Integer> allIds = startCluster(4);
    cluster.decideValues(allIds, 3);
    List<Integer> laggingIds = getIdsFromLeader(1);
    int laggingId = laggingIds.getFirst();
    List<Integer> otherIds = cluster.getIdsExcept(laggingIds);
    cluster.getNetwork().separateOrderers(laggingIds);
    // These values make the lagging orderer's log conflict with the blocks that it then installs.
    cluster.submitValues(laggingIds, 20);
    List<String> values = cluster.decideValues(otherIds, 5);
    cluster
        .getOrderer(laggingId)
        .installBlocks(cluster.getOrderer(otherIds.getFirst()).getDecisions());
    cluster.waitUntilApplied(laggingIds, values);
    cluster.stopOrderers(laggingIds);
    cluster.getNetwork().healPartition();
    cluster.startOrderers(laggingIds);
    cluster.waitUntilRejoined(allIds);

    cluster.stopOrderers(List.of(otherIds.getFirst()));
    cluster.decideValues(cluster.getRunningIds(), 5);
  }

  @Test
  void nextEpochStartsWithoutAStoppedOrdererAndAdmitsANewOne() {
    List<Integer> allIds = startCluster(4);
    cluster.stopOrderers(List.of(4));
    for (int round = 0; round < 2; round++) {
      cluster.decideValues(cluster.getRunningIds(), 1);
      cluster.startNextEpoch(allIds);
    }
    cluster.decideValues(cluster.getRunningIds(), 1);
    List<Integer> newIds = List.of(1, 2, 3, 5);
    cluster.startNextEpoch(newIds);
    cluster.startOrderers(List.of(5));

    cluster.waitUntilRejoined(newIds);
    cluster.stopOrderers(List.of(1));
    cluster.decideValues(cluster.getRunningIds(), 5);
  }

  @Test
  void decisionFromBeforeARestartDoesNotWaiveTheNextEpochsRejoin() {
    List<Integer> allIds = startCluster(4);
    List<String> values = cluster.decideValues(allIds, 1);
    cluster.stopOrderers(List.of(4));
    cluster.startOrderers(List.of(4));
    cluster.waitUntilRejoined(allIds);
    cluster.waitUntilApplied(allIds, values);

    assertThat(cluster.getOrderer(4).isLastDecisionFresh()).isFalse();
    assertThat(cluster.getOrderer(1).isLastDecisionFresh()).isTrue();
  }

  @Test
  void newNetworkWaitsForAllOrderers() {
    cluster = new TestCluster(directory, createFactory(), this::getQuorumSize, 4);
    cluster.startOrderers(List.of(1, 2, 3));
    List<String> values = cluster.submitValues(cluster.getRunningIds(), 1);
    assertNoneIsDecided(values);
    waitUntilAwaiting(1, List.of(4));

    cluster.startOrderers(List.of(4));
    cluster.getOrderer(4).submitValue(values.getFirst());
    cluster.waitUntilApplied(cluster.getOrdererIds(), values);
  }

  final List<Integer> startCluster(int ordererCount) {
    cluster = new TestCluster(directory, createFactory(), this::getQuorumSize, ordererCount);
    cluster.startOrderers(cluster.getOrdererIds());
    cluster.waitUntilRejoined(cluster.getOrdererIds());
    return cluster.getOrdererIds();
  }

  /** Returns the leader and the orderers that follow it in the cyclic order of IDs. */
  final List<Integer> getIdsFromLeader(int count) {
    List<Integer> allIds = cluster.getOrdererIds();
    int leaderIndex = allIds.indexOf(cluster.waitForLeader());
    return IntStream.range(0, count)
        .mapToObj(offset -> allIds.get((leaderIndex + offset) % allIds.size()))
        .toList();
  }

  private void assertNoneIsDecided(List<String> values) {
    TestCluster.sleepFor(STALL_DURATION);
    assertThat(cluster.getDecidedValues()).doesNotContainAnyElementsOf(values);
  }

  private void waitUntilAwaiting(int ordererId, List<Integer> expectedIds) {
    cluster.waitUntil(
        ordererId + " reports that it waits for " + expectedIds,
        () -> cluster.getOrderer(ordererId).getStatus().awaitedOrdererIds().equals(expectedIds));
    assertThat(cluster.getOrderer(ordererId).getStatus().isRejoinComplete()).isFalse();
  }
}
