package org.wuhollow.bench.sampling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.bench.workload.Workload.MemoBytes;
import org.wuhollow.bench.workload.Workload.Phase;

class SamplersTest {
  private static final int DRAW_COUNT = 200_000;
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.99, 1, 2.5, 10})
  void zipfFrequenciesMatchTheWeights(double exponent) {
    var sampler = new ZipfSampler(20, exponent);
    double[] shares = new double[20];
    for (int i = 0; i < DRAW_COUNT; i++) {
      shares[sampler.drawRank(random)] += 1.0 / DRAW_COUNT;
    }
    double total = IntStream.rangeClosed(1, 20).mapToDouble(k -> Math.pow(k, -exponent)).sum();
    for (int rank = 0; rank < 20; rank++) {
      assertThat(shares[rank]).isCloseTo(Math.pow(rank + 1, -exponent) / total, within(0.004));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 300, 1024})
  void permutationIsInvertible(int count) {
    var permutation = new Permutation(count, random);
    for (int rank = 0; rank < count; rank++) {
      assertThat(permutation.getRank(permutation.getIndex(rank))).isEqualTo(rank);
    }
  }

  @Test
  void memoLengthsHaveTheGivenPercentiles() {
    var sampler = new MemoSampler(new MemoBytes(40, 500), 1000);
    int[] lengths =
        IntStream.range(0, DRAW_COUNT)
            .map(_ -> sampler.drawMemo(random).length())
            .sorted()
            .toArray();
    assertThat(lengths[DRAW_COUNT / 2]).isCloseTo(40, within(1));
    assertThat(lengths[DRAW_COUNT / 100 * 99]).isCloseTo(500, within(20));
    assertThat(lengths[DRAW_COUNT - 1]).isEqualTo(1000);
    assertThat(new MemoSampler(new MemoBytes(0, 0), 1000).drawMemo(random)).isEmpty();
  }

  @Test
  void arrivalsFollowRampsAndSkipIdlePhases() {
    var phases =
        List.of(
            new Phase(2, 0, 40_000, true),
            new Phase(1, 0, 0, false),
            new Phase(2, 40_000, 0, false));
    var schedule = new ArrivalSchedule(phases, random);
    int[] counts = new int[5];
    for (; schedule.getArrivalNanos() != ArrivalSchedule.END; schedule.advanceArrival()) {
      int second = (int) (schedule.getArrivalNanos() / 1_000_000_000);
      counts[second]++;
      assertThat(schedule.isWarmup()).isEqualTo(second < 2);
    }
    int[] expectedCounts = {10_000, 30_000, 0, 30_000, 10_000};
    for (int second = 0; second < 5; second++) {
      assertThat(counts[second]).isCloseTo(expectedCounts[second], withinPercentage(4));
    }
  }
}
