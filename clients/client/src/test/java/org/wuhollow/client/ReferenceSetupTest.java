package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.FakeNetwork.Completion;

/** One organization's client at the rates and round trips of the reference setup. */
class ReferenceSetupTest {
  // The busiest organization's share of 12,000 and of 100,000 operations a second.
  private static final int PEAK_RATE = 3_600;
  private static final int HIGHEST_RATE = 30_000;

  private final TimedNetwork timed =
      new TimedNetwork(6, /* clientCount= */ 1, /* bundlingWindowMs= */ 0, /* seed= */ 1);
  private final FakeNetwork network = timed.network;

  private static void assertP99AtMost(List<Completion> completions, long maxLatencyMs) {
    SimulatedClientTest.assertAllCommitted(completions, Long.MAX_VALUE);
    long[] latenciesMs = completions.stream().mapToLong(Completion::latencyMs).sorted().toArray();
    assertThat(latenciesMs[latenciesMs.length * 99 / 100]).isLessThanOrEqualTo(maxLatencyMs);
  }

  @Test
  void refusesNothingAtTheHighestRateAndUsesOneEndorserPerOrganization() {
    // With the peers' lag and the block interval, commits take 300 to 900 ms.
    for (int step = 0; step < 80; step++) {
      long delayMs = Math.round(545 - 300 * Math.cos(step * Math.PI / 30));
      timed.loop.schedule(
          100L * step,
          () ->
              IntStream.rangeClosed(5_001, 5_004)
                  .forEach(id -> network.getOrderer(id).orderingDelayMs = delayMs));
    }
    assertP99AtMost(timed.runLoad(HIGHEST_RATE, 8), 1_100);
    assertThat(timed.peers).filteredOn(peer -> peer.proposalCount > HIGHEST_RATE / 4).hasSize(6);
  }

  @Test
  void watchesTheHeadOfTheChainUnlessTheFirstPeerHasABacklog() {
    IntStream.rangeClosed(11, 14).forEach(id -> timed.getPeer(id).lagMs += 3L * (14 - id));
    timed.runLoad(300, 15);
    double headLatencyMs = measureMeanLatencyMs();
    timed.getPeer(11).backlogAgeMs = 30;
    timed.runLoad(300, 2);
    int requestCount = timed.getPeer(14).requestCount;
    double endLatencyMs = measureMeanLatencyMs();

    assertThat(headLatencyMs).isLessThan(endLatencyMs - 4);
    assertThat(timed.getPeer(14).requestCount).isEqualTo(requestCount);
  }

  private double measureMeanLatencyMs() {
    return timed.runLoad(900, 10).stream().mapToLong(Completion::latencyMs).average().orElseThrow();
  }

  @Test
  void refusesNothingDuringALeaderChange() {
    network.ledger.blockCapacity = (int) (2 * PEAK_RATE * FakeLedger.BLOCK_INTERVAL_MS / 1_000);
    timed.loop.schedule(4_000, () -> network.ledger.setStalled(true));
    timed.loop.schedule(6_100, () -> network.ledger.setStalled(false));
    SimulatedClientTest.assertAllCommitted(timed.runLoad(PEAK_RATE, 12), 2_500);
  }

  @ParameterizedTest
  @CsvSource({"5", "15", "30"})
  void refusesNothingUntilASlowLeaderIsReplaced(int throughputPercent) {
    int blockSize = (int) (PEAK_RATE * FakeLedger.BLOCK_INTERVAL_MS / 1_000);
    timed.loop.schedule(
        4_000, () -> network.ledger.blockCapacity = blockSize * throughputPercent / 100);
    timed.loop.schedule(6_500, () -> network.ledger.blockCapacity = 2 * blockSize);
    SimulatedClientTest.assertAllCommitted(timed.runLoad(PEAK_RATE, 11), 3_000);
  }

  @Test
  void refusesNothingWhenItsFirstTwoOrderersCensor() {
    timed.loop.schedule(3_000, network.getOrderer(5_001)::censor);
    timed.loop.schedule(3_000, network.getOrderer(5_003)::censor);
    SimulatedClientTest.assertAllCommitted(timed.runLoad(PEAK_RATE, 10), 2_500);
  }

  @ParameterizedTest
  @CsvSource({
    "11, dies",
    "11, pauses",
    "11, lags",
    "11, queues",
    "14, dies",
    "14, pauses",
    "14, lags",
    "14, queues",
    "41, dies",
    "41, pauses",
    "41, lags",
    "41, queues"
  })
  void oneFaultyPeerDelaysNoOperationBeyondASecond(int peerId, String fault) {
    timed.runLoad(300, 15);
    TimedPeer peer = timed.getPeer(peerId);
    timed.loop.schedule(
        500,
        switch (fault) {
          case "dies" -> peer::kill;
          case "pauses" -> () -> peer.stall(3_000);
          case "lags" -> () -> peer.lagMs = 2_000;
          default -> () -> peer.queueDelayMs = 1_000;
        });
    timed.loop.schedule(3_500, peer::restart);
    SimulatedClientTest.assertAllCommitted(timed.runLoad(PEAK_RATE, 6), 1_000);
  }

  @Test
  void refusesNothingWhenThePeakHitsColdNodes() {
    timed.runLoad(2, 30);
    for (TimedPeer peer : timed.peers) {
      peer.serviceTimePerProposalMs = 0.7;
      timed.loop.schedule(3_000, () -> peer.serviceTimePerProposalMs = 0.03);
    }
    assertP99AtMost(timed.runLoad(PEAK_RATE, 5), 1_000);
  }

  @Test
  void refusesWithinASecondWhatNeedsAnOrganizationThatLagsFarBehind() {
    IntStream.rangeClosed(41, 44).forEach(id -> timed.getPeer(id).lagMs = 3_000);
    timed.runLoad(300, 8);
    List<Completion> completions = timed.runLoad(300, 5);
    assertThat(completions).allMatch(completion -> completion.latencyMs() <= 1_000);
    assertThat(completions)
        .filteredOn(completion -> completion.outcome() instanceof Outcome.Refused)
        .hasSizeBetween(250, 350);
  }

  @Test
  void servesTheBacklogOfAnOutageAlthoughThePeersAlwaysReportAQueue() {
    timed.peers.forEach(peer -> peer.backlogAgeMs = 200);
    timed.runLoad(20, 60);
    IntStream.rangeClosed(41, 44).mapToObj(timed::getPeer).forEach(TimedPeer::kill);
    timed.loop.schedule(
        8_000,
        () -> IntStream.rangeClosed(41, 44).mapToObj(timed::getPeer).forEach(TimedPeer::restart));

    SimulatedClientTest.assertAllCommitted(timed.runLoad(300, 20), 15_000);
  }

  @Test
  void congestedSiteDelaysOnlyOperationsThatNeedIt() {
    timed.runLoad(300, 15);
    // The client's first witness and first orderer are at that site.
    IntStream.rangeClosed(31, 34).forEach(id -> timed.getPeer(id).serviceTimePerProposalMs = 20);
    network.getOrderer(5_001).orderingDelayMs = 3_000;
    List<Completion> completions =
        network.runLoad(
            timed.clients.getFirst(),
            20 * PEAK_RATE,
            PEAK_RATE,
            index -> createIncrement("k" + index, "guard", index % 4 == 0 ? "3" : "4"));
    List<Completion> unrelated =
        IntStream.range(0, completions.size())
            .filter(index -> index % 4 != 0)
            .mapToObj(completions::get)
            .toList();
    assertP99AtMost(unrelated, 2_500);
    assertP99AtMost(unrelated.subList(2 * PEAK_RATE, unrelated.size()), 1_000);
  }
}
