package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PairSimulationTest {
  private static final long LONGEST_ROUND_TRIP_MS = 60;
  private static final long FAULT_FREE_P99_MS = 200;

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "1, equivocate/withhold_batches+forge_blocks",
    "3, withhold_batches/withhold_batches",
    "4, withhold_batches+withhold_votes/withhold_batches+withhold_votes",
    "6, withhold_batches+withhold_commits/withhold_batches+withhold_commits",
    "7, delay_messages/delay_messages"
  })
  void everyCorrectOrdererFinalizesWithinTwoRoundTripsOfTheFastest(int seed, String pair) {
    PairSimulation.Result result = new PairSimulation(seed, 0).measurePair(pair, 1, 3);

    assertThat(result.spreadMs()).isLessThanOrEqualTo(2 * LONGEST_ROUND_TRIP_MS);
    assertThat(result.p99Ms()).isLessThanOrEqualTo(FAULT_FREE_P99_MS + 2 * LONGEST_ROUND_TRIP_MS);
  }

  @ParameterizedTest
  @CsvSource({"1, delay_proposals/censor_lane", "2, delay_proposals/delay_proposals"})
  void leaderThatDelaysProposalsIsReplaced(int seed, String pair) {
    PairSimulation.Result result = new PairSimulation(seed, 0).measurePair(pair, 5, 3);
    assertThat(result.p99Ms()).isLessThanOrEqualTo(FAULT_FREE_P99_MS + LONGEST_ROUND_TRIP_MS);
  }

  @Test
  void falseRejoinsDoNotMakeAStallingLeaderCostAnotherTimeout() {
    PairSimulation.Result result =
        new PairSimulation(1, 0).measurePair("force_view_changes/stall", 15, 35);

    assertThat(result.p99Ms()).isLessThanOrEqualTo(FAULT_FREE_P99_MS + 2 * LONGEST_ROUND_TRIP_MS);
  }
}
