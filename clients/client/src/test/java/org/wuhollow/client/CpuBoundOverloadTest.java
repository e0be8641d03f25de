package org.wuhollow.client;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.CpuBoundNetwork.ORGANIZATION_COUNT;
import static org.wuhollow.client.HarvestLoad.computePercentileMs;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.HarvestLoad.Result;

/** The clients of all 14 organizations against peers whose CPU is the bottleneck. */
class CpuBoundOverloadTest {
  private static final int OPERATION_WEIGHT = 10;
  private static final long SEED = 100;
  private static final int DEBIT_DURATION_S = 40;

  @ParameterizedTest
  @CsvSource({"1, 75000", "72, 60000"})
  void keepsGoodputLatencyAndFairness(int clientsPerOrganization, int sustainableRate) {
    HarvestLoad load = startLoad(clientsPerOrganization, sustainableRate);
    List<Result> results = load.offerLoad(sustainableRate * 3 / 2, 10);
    load.awaitResults();

    List<Result> committed = results.stream().filter(Result::isCommitted).toList();
    assertThat(committed.size() * OPERATION_WEIGHT / 10).isGreaterThan(sustainableRate);
    for (List<Result> period :
        committed.stream().collect(groupingBy(result -> result.startTimeMs() / 5_000)).values()) {
      assertThat(computePercentileMs(period.stream(), 99)).isLessThanOrEqualTo(2_000);
    }
    assertThat(computePercentileMs(results.stream().filter(result -> !result.isCommitted()), 99))
        .isBetween(1L, 1_000L);
    for (List<Result> offered :
        results.stream().collect(groupingBy(Result::organizationId)).values()) {
      if (offered.size() < committed.size() / ORGANIZATION_COUNT) {
        assertThat(countRefusals(offered)).isLessThanOrEqualTo(offered.size() / 100);
      }
    }

    load.offerLoad(sustainableRate / 2, 2);
    assertNothingRefused(load, sustainableRate / 2, 1_000);
  }

  @Test
  void refusesNothingWhenAllPeersMergeNearSaturation() {
    HarvestLoad load = startLoad(1, 75_000);
    scheduleSpeedFactor(load, 0, 0.7);
    scheduleSpeedFactor(load, 1_000, 1);
    assertNothingRefused(load, 75_000, 1_000);
  }

  @Test
  void refusesNothingWhileTheBacklogOfALeaderChangeDrains() {
    HarvestLoad load = startLoad(1, 30_000);
    load.network.maxBlockTransactionCount = 0;
    load.loop.schedule(1_600, () -> load.network.maxBlockTransactionCount = 8_000);
    assertNothingRefused(load, 30_000, 2_500);
  }

  @Test
  void refusesNothingWhenThePeakHitsColdPeers() {
    HarvestLoad load = startLoad(1, 100);
    scheduleSpeedFactor(load, 0, 0.25);
    assertNothingRefused(load, 12_000, 1_000);
  }

  /** The cold network carries the peak after 2 s, and has twice that capacity after 10 s. */
  @Test
  void servesNewOperationsFirstAfterAPowerLoss() {
    HarvestLoad load = startLoad(1, 12_000);
    load.network.cutPower();
    load.offerLoad(12_000, 23);
    load.network.restorePower();
    for (int second = 0; second < 30; second++) {
      scheduleSpeedFactor(
          load, 1_000L * second, second < 5 ? 0.1 + 0.04 * second : 0.2 + 0.02 * second);
      int blockSize = 1_400 + 40 * second;
      load.loop.schedule(1_000L * second, () -> load.network.maxBlockTransactionCount = blockSize);
    }
    load.offerLoad(12_000, 8);

    assertNothingRefused(load, 12_000, 1_500);
    assertThat(load.network.duplicateCount).isLessThan(5_000);
  }

  /** Three clients stand for the collectors of one member, which debit the same accounts. */
  @Test
  void clientsOfOneMemberKeepTheirDebitsTogetherAmongSlowPeers() {
    HarvestLoad load = startLoad(3, 70_000);
    load.network.hasDebits = true;
    var random = new SplittableRandom(SEED);
    for (int second = 0; second < DEBIT_DURATION_S; second++) {
      for (CpuBoundPeer peer : load.network.peers.values()) {
        double factor = random.nextInt(10) == 0 ? 0.55 : 1;
        load.loop.schedule(
            1_000L * second + random.nextInt(1_000), () -> peer.speedFactor = factor);
      }
    }

    load.offerLoad(70_000, DEBIT_DURATION_S);
    load.awaitResults();

    ModelDebits debits = load.network.debits;
    assertThat(debits.conflictCount).isBetween(1, debits.orderedCount / 10);
  }

  private static HarvestLoad startLoad(int clientsPerOrganization, int ratePerSecond) {
    HarvestLoad load = new HarvestLoad(clientsPerOrganization, OPERATION_WEIGHT, SEED);
    for (int percent : new int[] {15, 25, 40, 60, 80, 100}) {
      load.offerLoad(ratePerSecond * percent / 100, 1);
    }
    return load;
  }

  private static void scheduleSpeedFactor(HarvestLoad load, long delayMs, double factor) {
    load.loop.schedule(
        delayMs, () -> load.network.peers.values().forEach(peer -> peer.speedFactor = factor));
  }

  private static void assertNothingRefused(HarvestLoad load, int ratePerSecond, long maxP99Ms) {
    List<Result> results = load.offerLoad(ratePerSecond, 5);
    load.awaitResults();
    assertThat(countRefusals(results)).isZero();
    assertThat(computePercentileMs(results.stream(), 99)).isLessThanOrEqualTo(maxP99Ms);
  }

  private static long countRefusals(List<Result> results) {
    return results.stream().filter(result -> !result.isCommitted()).count();
  }
}
