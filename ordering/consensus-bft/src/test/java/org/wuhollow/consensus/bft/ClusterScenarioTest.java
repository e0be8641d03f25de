package org.wuhollow.consensus.bft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.consensus.bft.TestCluster.DELAY_MS;
import static org.wuhollow.consensus.bft.TestCluster.DROP;
import static org.wuhollow.consensus.bft.TestCluster.FSYNC_MS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.orderer.consensus.ConsensusStatus.Role;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Whole clusters of the plugin. All durations are simulated. */
class ClusterScenarioTest {
  private static final long NORMAL_LATENCY_MS = 3 * DELAY_MS + 3 * FSYNC_MS;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7, 10})
  void decidesInThreeMessageDelaysAndSurvivesAPowerLossOfAll(int size) {
    TestCluster cluster = TestCluster.startAll(size);
    assertThat(cluster.decide("a", 1_000)).isLessThanOrEqualTo(NORMAL_LATENCY_MS);
    for (int id : cluster.ordererIds) {
      cluster.start(id, cluster.crash(id), false);
    }
    cluster.decide("b", 3_000);
    assertThat(cluster.listReplicas())
        .allSatisfy(r -> assertThat(r.decidedValues).containsExactly("first", "a", "b"));
  }

  @Test
  void proposalWaitsUntilTheLeadersBatchesAreDurable() {
    TestCluster cluster = TestCluster.startAll(4);
    long batchSyncMs = 10 * FSYNC_MS;
    cluster.get(cluster.getLeaderId(0)).batchSyncMs = batchSyncMs;
    cluster.sentMessages.clear();

    cluster.submit("a");
    cluster.events.runFor(batchSyncMs - 1);

    assertThat(cluster.sentMessages).noneMatch(e -> e.message() instanceof Message.PrePrepare);
    cluster.waitUntil(() -> cluster.isDecided("a"), NORMAL_LATENCY_MS);
  }

  @Test
  void pipelinedValuesDoNotWaitForEachOther() {
    TestCluster cluster = TestCluster.startAll(7);
    submitValues(cluster, "v", 100, 10);
    assertThat(cluster.decide("last", 1_000)).isLessThanOrEqualTo(NORMAL_LATENCY_MS + 2 * FSYNC_MS);
  }

  @Test
  void idleClusterSendsOnlyHeartbeatsAndWritesNothing() {
    TestCluster cluster = TestCluster.startAll(7);
    long syncCount = cluster.get(1).disk.getSyncCount();
    int verificationCount = cluster.get(1).verificationCount;
    cluster.sentMessages.clear();
    cluster.events.runFor(10_000);
    assertThat(cluster.sentMessages).allMatch(e -> e.message() instanceof Message.Heartbeat);
    assertThat(cluster.get(1).disk.getSyncCount()).isEqualTo(syncCount);
    assertThat(cluster.get(1).verificationCount).isEqualTo(verificationCount);
  }

  @Test
  void successorThatIsFarBehindIsSkipped() {
    TestCluster cluster = TestCluster.startAll(7);
    int expectedLeaderId = cluster.getLeaderId(2);
    cluster.get(cluster.getLeaderId(1)).isFarBehind = true;
    cluster.events.runFor(1_000);

    cluster.crash(cluster.getLeaderId(0));
    cluster.decide("after", 1_500);

    assertThat(cluster.get(expectedLeaderId).getStatus().leaderId()).isEqualTo(expectedLeaderId);
  }

  @Test
  void twoDeadLeadersCostOneTimeoutAndNoneLater() {
    TestCluster cluster = TestCluster.startAll(7);
    List.of(cluster.getLeaderId(0), cluster.getLeaderId(1)).forEach(cluster::crash);
    cluster.decide("after", 1_500);
    long view = cluster.getView();
    for (int i = 0; i < 100; i++) {
      cluster.decide("v" + i, NORMAL_LATENCY_MS + FSYNC_MS);
      cluster.events.runFor(200);
    }
    assertThat(cluster.getView()).isEqualTo(view);
  }

  /**
   * Each orderer gets a processor once per {@code intervalMs}, and sends its messages only then.
   */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 3_000})
  void starvedOrderersSettleOnALeaderAndLaterReplaceADeadOneQuickly(long intervalMs) {
    TestCluster cluster = TestCluster.startAll(7);
    cluster.setDelayFunction(
        envelope ->
            DELAY_MS
                + Math.floorMod(
                    envelope.senderId() * intervalMs / 7 - cluster.events.getTimeMs(), intervalMs));
    cluster.events.runFor(180_000);
    long view = cluster.getView();

    cluster.events.runFor(120_000);

    assertThat(cluster.getView()).isEqualTo(view);
    cluster.decide("starved", 120_000);
    cluster.setDelayFunction(_ -> DELAY_MS);
    cluster.events.runFor(60_000);
    cluster.crash(cluster.getLeaderId(0));
    cluster.decide("after", 1_000);
  }

  @Test
  void twoSuccessiveLeadersThatCensorAreReplaced() {
    TestCluster cluster = TestCluster.startAll(7);
    cluster.get(cluster.getLeaderId(0)).proposalFilter = value -> !value.equals("censored");
    cluster.get(cluster.getLeaderId(1)).proposalFilter = value -> !value.equals("censored");
    cluster.submit("censored");
    submitValues(cluster, "v", 60, 50);
    assertThat(cluster.isDecided("censored")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {450, 800})
  void leaderThatStaysUnderTheTimeoutIsReplaced(long proposalDelayMs) {
    TestCluster cluster = TestCluster.startAll(7);
    int slowId = cluster.getLeaderId(0);
    cluster.setDelayFunction(
        e ->
            e.senderId() == slowId && e.message() instanceof Message.PrePrepare
                ? proposalDelayMs
                : DELAY_MS);
    submitValues(cluster, "v", 30, 100);
    assertThat(cluster.getLeaderId(0)).isNotEqualTo(slowId);
    cluster.decide("fast", NORMAL_LATENCY_MS + FSYNC_MS);
  }

  @Test
  void slowNetworkIsNotBlamedOnTheLeaderForever() {
    TestCluster cluster = TestCluster.startAll(7);
    cluster.setDelayFunction(_ -> 400);
    submitValues(cluster, "v", 100, 300);
    cluster.decide("last", 15_000);
  }

  @Test
  void lossyLinksStillDecide() {
    TestCluster cluster = TestCluster.startAll(7);
    cluster.crash(cluster.getLeaderId(0));
    cluster.crash(cluster.getLeaderId(3));
    cluster.setDelayFunction(_ -> cluster.random.nextInt(5) == 0 ? DROP : DELAY_MS);
    submitValues(cluster, "v", 50, 100);
    cluster.decide("last", 20_000);
    assertSameDecisions(cluster);
  }

  @Test
  void repeatedlyIsolatedLeadersCostABoundedTime() {
    TestCluster cluster = TestCluster.startAll(7);
    for (int i = 0; i < 20; i++) {
      int isolatedId = cluster.getLeaderId(0);
      TestReplica observer = cluster.get(cluster.getLeaderId(1));
      String value = "v" + i;
      cluster.setDelayFunction(
          e -> e.senderId() == isolatedId || e.recipientId() == isolatedId ? DROP : DELAY_MS);
      cluster.submit(value);
      cluster.waitUntil(() -> observer.decidedValues.contains(value), 2_000);
    }
  }

  @Test
  void restartsWaitForTheRejoinRuleAndNameWhomTheyWaitFor() {
    TestCluster cluster = TestCluster.startAll(7);
    Map<Integer, InMemoryFileSystem> disks = new TreeMap<>();
    List.of(1, 2, 3).forEach(id -> disks.put(id, cluster.crash(id)));
    cluster.submit("stalled");
    cluster.events.runFor(120_000);
    cluster.start(1, disks.get(1), false);
    cluster.events.runFor(10_000);
    assertThat(cluster.get(4).decidedValues).doesNotContain("stalled");
    assertThat(cluster.get(1).getStatus().role()).isEqualTo(Role.REJOINING);
    assertThat(cluster.get(1).getStatus().awaitedOrdererIds()).containsExactly(2, 3);
    cluster.start(2, disks.get(2), false);
    cluster.start(3, disks.get(3), false);
    cluster.waitUntil(() -> cluster.isDecided("stalled"), 3_000);
  }

  @Test
  void vouchingEndsTheWait() {
    TestCluster cluster = TestCluster.startAll(7);
    List.of(2, 3).forEach(cluster::crash);
    cluster.start(1, cluster.crash(1), false);
    cluster.submit("stalled");
    cluster.events.runFor(5_000);
    assertThat(cluster.get(4).decidedValues).doesNotContain("stalled");
    cluster.get(1).consensus.vouchForDisk();
    cluster.waitUntil(() -> cluster.isDecided("stalled"), 3_000);
  }

  @Test
  void oldDiskBesideThoseThatMissedADecisionDoesNotFork() {
    TestCluster cluster = TestCluster.startAll(7);
    List<Integer> ids = new ArrayList<>();
    for (int offset = 0; offset < 7; offset++) {
      ids.add(cluster.getLeaderId(offset));
    }
    List<Integer> unawareIds = ids.subList(5, 7);
    InMemoryFileSystem oldDisk = cluster.get(ids.get(4)).disk.copy();
    cluster.setDelayFunction(e -> unawareIds.contains(e.recipientId()) ? DROP : DELAY_MS);
    cluster.submit("decided");
    cluster.waitUntil(() -> cluster.get(ids.get(4)).decidedValues.contains("decided"), 1_000);
    List<InMemoryFileSystem> disks = ids.subList(0, 5).stream().map(cluster::crash).toList();
    cluster.events.runFor(1_000);
    cluster.submissionTimesMs.remove("decided");
    cluster.setDelayFunction(_ -> DELAY_MS);
    cluster.start(ids.get(4), oldDisk, false);
    cluster.start(ids.get(3), new InMemoryFileSystem(), false);
    cluster.start(ids.get(2), new InMemoryFileSystem(), false);
    cluster.submit("later");
    cluster.events.runFor(10_000);
    assertThat(cluster.listReplicas()).noneMatch(r -> r.decidedValues.contains("later"));
    cluster.start(ids.get(1), disks.get(1), false);
    cluster.start(ids.get(0), disks.get(0), false);
    cluster.waitUntil(() -> cluster.isDecided("later"), 5_000);
    assertThat(cluster.listReplicas())
        .allSatisfy(r -> assertThat(r.decidedValues).containsExactly("first", "decided", "later"));
  }

  @Test
  void emptyDiskCatchesUpBeforeItVotes() {
    TestCluster cluster = TestCluster.startAll(4);
    submitValues(cluster, "v", 100, 10);
    cluster.crash(2);
    TestReplica replica = cluster.start(2, new InMemoryFileSystem(), false);
    cluster.waitUntil(() -> replica.getStatus().isRejoinComplete(), 5_000);
    assertThat(replica.decidedValues).hasSize(101);
    assertSameDecisions(cluster);
  }

  @Test
  void logsArePrunedAndALaggardSkipsToFinalBlocks() {
    TestCluster cluster = TestCluster.startAll(4);
    int laggardId = cluster.getLeaderId(2);
    InMemoryFileSystem laggardDisk = cluster.crash(laggardId);
    for (int i = 0; i < 300; i++) {
      cluster.decide("v" + i, 1_000);
      cluster.listReplicas().forEach(r -> r.consensus.onBlocksDurable(r.lastPosition));
    }
    TestReplica source = cluster.listReplicas().getFirst();
    assertThat(source.disk.getUsedBytes()).isLessThan(16_384);
    TestReplica laggard = cluster.start(laggardId, laggardDisk, false);
    cluster.waitUntil(() -> laggard.catchUpRequestCount > 0, 3_000);
    laggard.decidedValues.addAll(source.decidedValues);
    laggard.consensus.skipTo(source.lastPosition);
    cluster.decide("after", 3_000);
    cluster.waitUntil(() -> laggard.getStatus().isRejoinComplete(), 3_000);
  }

  @Test
  void falseRejoinRequestsCauseFewViewChanges() {
    TestCluster cluster = TestCluster.startAll(7);
    cluster.crash(7);
    long firstView = cluster.getView();
    for (int i = 0; i < 600; i++) {
      for (TestReplica replica : cluster.listReplicas()) {
        Message request = new Message.RejoinRequest(i, replica.getStatus().view() + 2);
        replica.consensus.onMessage(7, MessageCodec.encode(request));
      }
      cluster.events.runFor(100);
    }
    assertThat(cluster.getView() - firstView).isBetween(2L, 45L);
    cluster.decide("after", 1_000);
  }

  private static void submitValues(TestCluster cluster, String prefix, int count, long intervalMs) {
    for (int i = 0; i < count; i++) {
      cluster.submit(prefix + i);
      cluster.events.runFor(intervalMs);
    }
  }

  private static void assertSameDecisions(TestCluster cluster) {
    cluster.events.runFor(5_000);
    assertThat(cluster.listReplicas().stream().map(r -> List.copyOf(r.decidedValues)).distinct())
        .hasSize(1);
  }
}
