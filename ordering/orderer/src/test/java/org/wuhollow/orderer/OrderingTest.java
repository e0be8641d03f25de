package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.Batches;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.OrderingValue;

class OrderingTest {
  @ParameterizedTest
  @CsvSource({"raft,1", "raft,3", "bft,1", "bft,4"})
  void ordersEveryAcceptedBundleOnceWithinTheBlockLimits(String plugin, int ordererCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(plugin, ordererCount, 1, limits -> limits.setMaxBlockTransactions(400))
            .startAll();
    for (int index = 0; index < 400; index++) {
      // The pause makes a decision that needs several blocks.
      cluster.agreement.isProposing = index < 200 || index > 250;
      cluster.submit(1 + index % ordererCount, 1 + cluster.random.nextInt(100), 50);
      cluster.events.runFor(index % 3);
    }
    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(cluster.acceptedBundles).hasSize(400);
    assertThat(cluster.chain.values()).allMatch(block -> countTransactions(block) <= 400);
    assertThat(cluster.chain.size()).isGreaterThan(cluster.agreement.getLog(0).size());
    assertThat(cluster.agreement.instances.get(1).durableSequence)
        .isEqualTo(cluster.agreement.getLog(0).size());
  }

  @Test
  void raftLeaderOrdersABatchWithoutItsOwnersCertificate() {
    SimulatedCluster cluster = new SimulatedCluster("raft", 5, 1, limits -> limits).startAll();
    cluster.filter = (_, _, message) -> !message.hasCertificate();

    cluster.submit(2, 1, 0);

    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(cluster.acceptedBundles).hasSize(1);
  }

  @Test
  void raftLeaderOrdersNoBatchWithoutAQuorumOfAcknowledgements() {
    SimulatedCluster cluster = new SimulatedCluster("raft", 5, 1, limits -> limits).startAll();
    cluster.filter = (_, recipientId, message) -> !message.hasBatch() || recipientId == 1;

    cluster.submit(2, 1, 0);
    cluster.events.runFor(5_000);

    assertThat(cluster.acceptedBundles).hasSize(1);
    assertThat(cluster.chain).isEmpty();
  }

  @Test
  void idleOrdererWaitsForNoWindowOrBlockTimeout() {
    SimulatedCluster cluster =
        new SimulatedCluster("raft", 1, 1, limits -> limits.setBlockTimeoutMs(1_000)).startAll();
    long startTimeMs = cluster.events.getTimeMs();
    cluster.orderBlocks(1, 1, 0);
    // One simulated fsync and one poll of the fake consensus.
    assertThat(cluster.events.getTimeMs() - startTimeMs).isLessThanOrEqualTo(8);
  }

  @Test
  void onlyFullBlocksAreCutBeforeTheBlockTimeout() {
    SimulatedCluster cluster =
        new SimulatedCluster(
                "raft",
                3,
                1,
                limits -> limits.setBlockTimeoutMs(10_000).setMaxBlockTransactions(2_000))
            .startAll();
    cluster.orderBlocks(1, 1, 0);
    for (int index = 0; index < 20; index++) {
      cluster.submit(2, 250, 0);
    }
    cluster.events.runFor(5_000);
    assertThat(cluster.chain.values().stream().map(OrderingTest::countTransactions))
        .containsExactly(1, 2_000, 2_000);
    assertThat(cluster.agreement.instances.get(3).application.getOldestPendingAgeMs()).isZero();
    cluster.events.runFor(5_000);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void stoppingOrdererRefusesNewBundlesAndOrdersTheAcceptedOnes() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    AtomicBoolean isReady = new AtomicBoolean();
    assertThat(cluster.submit(3, 1, 0)).isEqualTo(SubmitResponse.Status.ACCEPTED);
    cluster.orderers.get(3).prepareStop(() -> isReady.set(true));

    assertThat(isReady).isFalse();
    assertThat(cluster.submit(3, 1, 0)).isEqualTo(SubmitResponse.Status.UNAVAILABLE);
    cluster.waitUntil(isReady::get);
    cluster.crash(3);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void identicalBundleAtTwoOrderersIsOrderedTwice() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    ByteString bundle = TestNetworks.createBundle(1, 1, 0);
    cluster.orderers.get(1).submitBundle(1, bundle);
    cluster.orderers.get(2).submitBundle(1, bundle);
    cluster.events.runFor(1_000);
    assertThat(cluster.listOrderedBundles()).containsExactly(bundle, bundle);
  }

  @Test
  void refusesInvalidBundlesWithTheLimitThatTheyExceed() {
    Orderer orderer = SimulatedCluster.startByzantine().orderers.get(1);
    Map<ByteString, String> expectedMessages =
        Map.of(
            TestNetworks.createBundle(0, 1, 0), "transaction_count",
            TestNetworks.createBundle(251, 1, 0), "max_bundle_transactions",
            TestNetworks.createBundle(1, 1, 1 << 20), "max_bundle_bytes");
    expectedMessages.forEach(
        (bundle, message) -> {
          SubmitResponse response = orderer.submitBundle(1, bundle);
          assertThat(response.getStatus()).isEqualTo(SubmitResponse.Status.INVALID);
          assertThat(response.getMessage()).contains(message);
        });
    assertThat(orderer.submitBundle(1, ByteString.EMPTY).getStatus())
        .isEqualTo(SubmitResponse.Status.INVALID);
  }

  @Test
  void rejoiningOrdererNeitherAdmitsNorAcknowledges() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.crash(3);
    cluster.crash(4);
    cluster.agreement.rejoiningIds.add(4);
    cluster.start(4);
    cluster.submit(1, 1, 0);
    cluster.events.runFor(5_000);
    assertThat(cluster.submit(4, 1, 0)).isEqualTo(SubmitResponse.Status.UNAVAILABLE);
    assertThat(cluster.orderers.get(4).getStatus().awaitedOrdererIds()).containsExactly(1);
    assertThat(cluster.agreement.getLog(0)).isEmpty();

    assertThat(cluster.orderers.get(4).vouchForDisk()).isTrue();
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void stalledConsensusLeadsToRefusalsAndLosesNoAcceptedBundle() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.orderBlocks(2, 1, 0);
    cluster.agreement.isProposing = false;
    for (int index = 0; index < 25; index++) {
      cluster.submit(2, 1, 0);
      cluster.events.runFor(100);
    }
    assertThat(cluster.submit(2, 1, 0)).isEqualTo(SubmitResponse.Status.OVERLOADED);

    cluster.agreement.isProposing = true;
    cluster.agreement.instances.get(1).onWorkPending();
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void replayedDecisionProducesNoBlock() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.orderBlocks(2, 2, 0);
    List<ByteString> log = cluster.agreement.getLog(0);
    log.addAll(List.of(log.get(1), ByteString.EMPTY, log.get(0)));
    cluster.orderBlocks(2, 1, 0);
    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(cluster.chain).hasSize(3);
  }

  @Test
  void fetchesBatchThatItsOwnerWithheld() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.filter =
        (senderId, recipientId, message) ->
            !(senderId == 2 && recipientId == 4) && !message.hasBlockRequest();
    cluster.orderBlocks(2, 5, 0);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void followersForwardCertificateThatItsOwnerHidFromTheLeader() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.filter = (senderId, recipientId, _) -> !(senderId == 2 && recipientId == 1);
    cluster.submit(2, 1, 0);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void pendingAgeGrowsUnderCensoringLeaderAndRestartsUnderTheNext() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    ConsensusApplication follower = cluster.agreement.instances.get(3).application;
    cluster.agreement.isProposing = false;
    cluster.submit(2, 1, 0);
    cluster.events.runFor(3_000);
    assertThat(follower.hasPendingWork()).isTrue();
    assertThat(follower.getOldestPendingAgeMs()).isBetween(2_500L, 3_000L);

    cluster.agreement.leaderId = 4;
    cluster.events.runFor(300);
    assertThat(follower.getOldestPendingAgeMs()).isLessThan(300);
    cluster.agreement.isProposing = true;
    cluster.agreement.instances.get(4).onWorkPending();
    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(follower.hasPendingWork()).isFalse();
  }

  @Test
  void busyLaneDoesNotPrecedeTheOthersWithinOneValue() throws InvalidProtocolBufferException {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.agreement.isProposing = false;
    for (int ordererId : List.of(1, 1, 1, 1, 2, 3)) {
      cluster.submit(ordererId, 1, 0);
      cluster.events.runFor(100);
    }
    ByteString value = cluster.agreement.instances.get(1).application.createValue(List.of());
    assertThat(OrderingValue.parseFrom(value).getCertificatesList())
        .extracting(certificate -> certificate.getBatch().getLaneId())
        .containsExactly(1, 2, 3, 1, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {86_400_000, -86_400_000})
  void minorityOfWrongClocksDoesNotMoveBlockTime(long offsetMs) {
    SimulatedCluster cluster = new SimulatedCluster("raft", 5, 1, limits -> limits);
    cluster.clockOffsetsMs.putAll(Map.of(1, offsetMs, 2, offsetMs));
    cluster.startAll().events.runFor(2_000);
    for (int ordererId = 1; ordererId <= 5; ordererId++) {
      cluster.orderBlocks(ordererId, 2, 0);
    }
    assertThat(
            cluster.chain.values().stream()
                .map(block -> SimulatedCluster.decodeHeader(block).timeMs())
                .toList())
        .isSorted()
        .allMatch(timeMs -> Math.abs(timeMs - SimulatedCluster.WALL_TIME_MS) < 10_000);
  }

  private static int countTransactions(Block block) {
    return block.getPayloadsList().stream().mapToInt(Batches::countTransactions).sum();
  }
}
