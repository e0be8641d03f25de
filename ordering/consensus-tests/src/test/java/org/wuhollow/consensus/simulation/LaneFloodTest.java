package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.simulation.WideAreaCluster;
import org.wuhollow.simulation.WideAreaCluster.Load;
import org.wuhollow.simulation.WideAreaCluster.Measurement;

class LaneFloodTest {
  private static final long DURATION_MS = 8_000;
  private static final long MAX_P99_MS = 300;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "replays, 1000, 40, 4000",
    "tiny bundles, 20000, 1, 100",
    "huge bundles, 20, 1, 500000"
  })
  void twoFloodingOrderersAreLimited(
      String kind, int bundlesPerSecond, int transactionCount, int sizeBytes) {
    var cluster = new WideAreaCluster(Set.of(3, 4));
    assertThat(cluster.getLeaderId()).isEqualTo(3);
    addUsefulLoad(cluster, 7_200, 2_400, 0, 0, 1_200, 800, 400);
    cluster.runFor(1);
    for (int ordererId : List.of(3, 4)) {
      cluster.addLoad(
          new Load(ordererId, 1, bundlesPerSecond, transactionCount, sizeBytes, true), DURATION_MS);
    }
    cluster.runFor(3);

    Measurement measurement = cluster.runFor(4);

    assertThat(measurement.wastedTransactions()).as(kind).isBetween(1L, 9_000L);
    assertThat(measurement.wastedBytes()).as(kind).isLessThan(6_000_000);
    assertUnaffected(measurement, 12_000, 2 * MAX_P99_MS);
  }

  @Test
  void floodingClientDoesNotDelayTheOtherClientsOfItsOrderer() {
    var cluster = new WideAreaCluster(Set.of());
    addUsefulLoad(cluster, 0, 0, 12_000);
    cluster.runFor(2);
    cluster.addLoad(new Load(3, 2, 2_000, 40, 400, true), DURATION_MS);
    cluster.runFor(3);

    Measurement measurement = cluster.runFor(3);

    assertThat(measurement.wastedTransactions()).isLessThan(30_000);
    assertUnaffected(measurement, 12_000, MAX_P99_MS);
  }

  @Test
  void burstOfDeclaredTransactionsDoesNotBlockAQuietLane() {
    var cluster = new WideAreaCluster(Set.of());
    addUsefulLoad(cluster, 0, 0, 1_000);
    cluster.runFor(1);
    cluster.addLoad(new Load(3, 2, 4_000, 250, 0, true), DURATION_MS);
    cluster.runFor(5);

    Measurement measurement = cluster.runFor(2);

    assertThat(measurement.refusedUsefulCount()).isZero();
    // 100 Poisson arrivals have a standard deviation of 10%.
    assertThat(measurement.usefulTransactions()).isGreaterThan(750);
    assertThat(measurement.p99Ms()).isLessThan(2 * MAX_P99_MS);
  }

  @Test
  void oneCorrectLaneCarriesAllTraffic() {
    var cluster = new WideAreaCluster(Set.of());
    addUsefulLoad(cluster, 0, 0, 60_000);
    cluster.runFor(5);

    assertUnaffected(cluster.runFor(2), 60_000, MAX_P99_MS);
  }

  @Test
  void laneThatCarriedOnlyResubmissionsTakesOverTheirClients() {
    var cluster = new WideAreaCluster(Set.of());
    addUsefulLoad(cluster, 6_000);
    cluster.addLoad(new Load(3, 1, 300, 40, 400, true), 2_500);
    cluster.runFor(3);
    addUsefulLoad(cluster, 0, 0, 12_000);
    cluster.runFor(3);

    assertUnaffected(cluster.runFor(2), 18_000, MAX_P99_MS);
  }

  @Test
  void copiesThatAreOrderedFirstDoNotLimitTheCorrectLanes() {
    var cluster = new WideAreaCluster(Set.of(3, 4));
    addUsefulLoad(cluster, 8_000, 8_000, 0, 0, 8_000, 8_000, 8_000);
    cluster.runFor(1);
    cluster.creditUsefulBundlesTo(3);
    cluster.runFor(5);

    assertUnaffected(cluster.runFor(2), 40_000, MAX_P99_MS);
  }

  private static void addUsefulLoad(WideAreaCluster cluster, int... ratesByLane) {
    for (int index = 0; index < ratesByLane.length; index++) {
      if (ratesByLane[index] > 0) {
        cluster.addLoad(
            new Load(index + 1, 1, ratesByLane[index] / 20, 20, 200, false), DURATION_MS);
      }
    }
  }

  private static void assertUnaffected(Measurement measurement, int expectedRate, long maxP99Ms) {
    assertThat(measurement.refusedUsefulCount()).as("%s", measurement).isZero();
    assertThat(measurement.usefulTransactions())
        .as("%s", measurement)
        .isGreaterThan(expectedRate * 9L / 10);
    assertThat(measurement.p99Ms()).as("%s", measurement).isLessThan(maxP99Ms);
  }
}
