package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.orderer.chain.BlockTime;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.testsupport.ExpectedFailure;

class BlockTimeTest {
  private static final long THIRTY_DAYS_MS = 30 * 86_400_000L;
  private static final long MAX_ERROR_MS = 1_000;

  @ParameterizedTest
  @CsvSource({"-31000, REFUSED", "-29000, ACCEPTED", "29000, ACCEPTED", "31000, REFUSED"})
  void voterChecksTheTimeAgainstItsClock(long offsetMs, ProposalVerdict expected) {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    OrderingValue value = cluster.createUndecidedValue();
    assertThat(
            cluster.checkProposal(
                2,
                value.toBuilder().setTimeMs(value.getTimeMs() + offsetMs).build().toByteString()))
        .isEqualTo(expected);
    assertThat(cluster.checkProposal(2, value.toBuilder().clearTimeMs().build().toByteString()))
        .isEqualTo(ProposalVerdict.REFUSED);
  }

  @Test
  void withheldCertificateGetsTheTimeOfItsDecision() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.filter = (_, _, message) -> !message.hasCertificate();
    cluster.submit(2, 1, 0);
    cluster.events.runFor(660_000);
    cluster.filter = (_, _, _) -> true;
    cluster.waitUntil(() -> !cluster.chain.isEmpty());
    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
  }

  @Test
  @ExpectedFailure("A block that was accepted before a pause commits long after its time.")
  void blockThatBecomesFinalAfterAPauseHasARecentTime() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.filter = (_, _, message) -> !message.hasHeaderSignature();
    cluster.submit(2, 1, 0);
    cluster.events.runFor(120_000);
    cluster.filter = (_, _, _) -> true;
    cluster.waitUntil(() -> !cluster.chain.isEmpty());

    assertThat(getErrorMs(cluster)).isGreaterThan(-30_000 - MAX_ERROR_MS);
  }

  @Test
  void leaderCannotMoveTheTimeBackWithinTheTolerance() {
    assertThat(BlockTime.computeNextTimeMs(130_000, 70_000)).isEqualTo(130_000);
    assertThat(BlockTime.computeNextTimeMs(130_001, 70_000)).isEqualTo(70_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "bft"})
  void peersOutvoteTheClocksOfAllOrderers(String plugin) {
    SimulatedCluster cluster = new SimulatedCluster(plugin, 4, 1, limits -> limits).startAll();
    reportPeerClocks(cluster, 4, 0);
    setOrdererClocks(cluster, THIRTY_DAYS_MS);

    cluster.submit(2, 1, 0);
    cluster.events.runFor(2_000);
    reportPeerClocks(cluster, 4, 0);
    cluster.waitUntil(() -> !cluster.chain.isEmpty());
    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "bft"})
  void orderersWhoseClocksStepDateNoBlockWhileThePeersAreBrieflySilent(String plugin) {
    SimulatedCluster cluster = new SimulatedCluster(plugin, 4, 1, limits -> limits).startAll();
    reportPeerClocks(cluster, 4, 0);
    setOrdererClocks(cluster, THIRTY_DAYS_MS);

    cluster.submit(2, 1, 0);
    cluster.events.runFor(50_000);

    assertThat(cluster.chain).isEmpty();
    reportPeerClocks(cluster, 4, 0);
    cluster.waitUntil(() -> !cluster.chain.isEmpty());
    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {THIRTY_DAYS_MS, -THIRTY_DAYS_MS})
  void halfOfTheOrganizationsCannotMoveTheTime(long offsetMs) {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    reportPeerClocks(cluster, 4, 0);
    reportPeerClocks(cluster, 3, offsetMs);
    cluster.orderBlocks(2, 1, 0);
    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void timeThatIsAheadRecoversUnderRulesVersion2(int initialRulesVersion) {
    SimulatedCluster cluster =
        new SimulatedCluster(
                TestNetworks.createGenesis("bft", 4, initialRulesVersion, limits -> limits), 1)
            .startAll();
    setOrdererClocks(cluster, THIRTY_DAYS_MS);
    cluster.orderBlocks(2, 1, 0);
    assertThat(getErrorMs(cluster)).isGreaterThan(THIRTY_DAYS_MS - MAX_ERROR_MS);
    setOrdererClocks(cluster, 0);
    if (initialRulesVersion == 1) {
      cluster.orderBlocks(2, 1, 0);
      assertThat(getErrorMs(cluster)).isGreaterThan(THIRTY_DAYS_MS / 2);
      cluster
          .orderers
          .get(1)
          .submitConfigurationUpdate(
              1,
              TestNetworks.createUpdate(cluster.genesis, next -> next.setRulesVersion(2)),
              _ -> {});
      cluster.waitUntil(() -> cluster.orderers.get(2).getStatus().epoch() == 1);
    }
    cluster.orderBlocks(2, 1, 0);
    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @ParameterizedTest
  @CsvSource({"raft, 5, 0", "bft, 5, 0", "bft, 4, -600000"})
  void configurationBlockHasItsOwnTimeFromRulesVersion5(
      String plugin, int rulesVersion, long expectedErrorMs) {
    SimulatedCluster cluster =
        new SimulatedCluster(
                TestNetworks.createGenesis(plugin, 4, rulesVersion, limits -> limits), 1)
            .startAll();
    cluster.orderBlocks(2, 1, 0);
    cluster.events.runFor(600_000);

    orderUpdate(cluster);

    assertThat(getErrorMs(cluster)).isBetween(expectedErrorMs - 5_000, expectedErrorMs);
  }

  @Test
  void updateIsOrderedWhateverTheClocksShow() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    IntStream.rangeClosed(1, 4).forEach(id -> cluster.clockOffsetsMs.put(id, -id * THIRTY_DAYS_MS));

    orderUpdate(cluster);

    assertThat(cluster.chain).hasSize(1);
  }

  private static void orderUpdate(SimulatedCluster cluster) {
    cluster
        .orderers
        .get(1)
        .submitConfigurationUpdate(
            1,
            TestNetworks.createUpdate(
                cluster.genesis,
                next -> next.setLimits(next.getLimits().toBuilder().setMaxBundleTransactions(99))),
            _ -> {});
    cluster.waitUntil(() -> cluster.orderers.get(2).getStatus().epoch() == 1);
  }

  @Test
  void leaderWithAWrongClockFollowsTheRestOfAQuorum() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.crash(4);
    cluster.clockOffsetsMs.put(1, THIRTY_DAYS_MS);
    cluster.events.runFor(120_000);
    cluster.orderBlocks(2, 1, 0);
    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9})
  void leaderWhoseClockIsAheadProposesNoFutureTime(long seed) {
    SimulatedCluster cluster = new SimulatedCluster("bft", 4, seed, limits -> limits).startAll();
    cluster.crash(4);
    cluster.clockOffsetsMs.put(1, THIRTY_DAYS_MS);
    cluster.events.runFor(120_000);

    long proposedTimeMs = cluster.createUndecidedValue().getTimeMs();

    assertThat(proposedTimeMs - SimulatedCluster.WALL_TIME_MS - cluster.events.getTimeMs())
        .isBetween(-MAX_ERROR_MS, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "bft"})
  void delayedStatusesOfOrderersDoNotBackdateABlock(String plugin) {
    SimulatedCluster cluster = new SimulatedCluster(plugin, 4, 1, limits -> limits).startAll();
    Map<List<Integer>, OrdererMessage> firstStatusByLink = new HashMap<>();
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (message.hasChainStatus()) {
            firstStatusByLink.putIfAbsent(List.of(senderId, recipientId), message);
          }
          return !message.hasChainStatus();
        };
    cluster.events.runFor(90_000);
    firstStatusByLink.forEach(
        (link, status) ->
            cluster.orderers.get(link.getLast()).handleMessage(link.getFirst(), status));

    cluster.orderBlocks(2, 1, 0);

    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
  }

  @ParameterizedTest
  @CsvSource({"raft, true", "raft, false", "bft, true", "bft, false"})
  void delayedReportsOfPeersDoNotBackdateABlock(String plugin, boolean hasEcho) {
    SimulatedCluster cluster = new SimulatedCluster(plugin, 4, 1, limits -> limits).startAll();
    long sendTimeMs = getTrueTimeMs(cluster);
    for (Orderer orderer : cluster.orderers.values()) {
      long stampMs = hasEcho ? orderer.readClockStampMs() : 0;
      cluster.events.schedule(
          20_000,
          () ->
              IntStream.rangeClosed(101, 104)
                  .forEach(id -> orderer.reportPeerClock(id, sendTimeMs, stampMs)));
    }
    cluster.events.runFor(20_100);

    cluster.orderBlocks(2, 1, 0);

    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, 0L);
  }

  /** A suspension advances the wall clock, but not the monotonic one. */
  @ParameterizedTest
  @CsvSource({"raft, true", "raft, false", "bft, true", "bft, false"})
  void reportsFromBeforeASuspensionDoNotBackdateABlock(String plugin, boolean arePeersRunning) {
    SimulatedCluster cluster = new SimulatedCluster(plugin, 4, 1, limits -> limits).startAll();
    long suspensionMs = 120_000;
    reportPeerClocks(cluster, 4, 0);
    setOrdererClocks(cluster, suspensionMs);
    if (arePeersRunning) {
      cluster.events.schedule(2_000, () -> reportPeerClocks(cluster, 4, suspensionMs));
    }

    cluster.orderBlocks(2, 1, 0);

    assertThat(getErrorMs(cluster) - suspensionMs).isBetween(-MAX_ERROR_MS, 0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {240_000, -240_000})
  void stepOfTheLeadersClockDoesNotMoveTheNextBlock(long stepMs) {
    SimulatedCluster cluster = new SimulatedCluster("raft", 3, 1, limits -> limits).startAll();
    cluster.events.runFor(2_000);
    cluster.clockOffsetsMs.put(1, stepMs);

    cluster.orderBlocks(2, 1, 0);

    assertThat(getErrorMs(cluster)).isBetween(-MAX_ERROR_MS, MAX_ERROR_MS);
  }

  private static void setOrdererClocks(SimulatedCluster cluster, long offsetMs) {
    cluster.orderers.keySet().forEach(id -> cluster.clockOffsetsMs.put(id, offsetMs));
    cluster.events.runFor(2_000);
  }

  private static void reportPeerClocks(
      SimulatedCluster cluster, int organizationCount, long offsetMs) {
    for (Orderer orderer : cluster.orderers.values()) {
      for (int id = 1; id <= organizationCount; id++) {
        orderer.reportPeerClock(
            100 + id, getTrueTimeMs(cluster) + offsetMs, orderer.readClockStampMs());
      }
    }
  }

  private static long getErrorMs(SimulatedCluster cluster) {
    return SimulatedCluster.decodeHeader(cluster.chain.lastEntry().getValue()).timeMs()
        - getTrueTimeMs(cluster);
  }

  private static long getTrueTimeMs(SimulatedCluster cluster) {
    return SimulatedCluster.WALL_TIME_MS + cluster.events.getTimeMs();
  }
}
