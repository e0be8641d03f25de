package org.wuhollow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptPoolTest {
  private static final int SLOT_COUNT = 100;
  private static final int DRAW_COUNT = 200_000;

  @ParameterizedTest
  @CsvSource({"0, 100", "0.3, 100", "1.2, 100", "4, 100", "0, 15", "0.3, 15", "1.2, 3", "4, 3"})
  void drawsTheRemainingRanksWithTheirWeightsAmongAllRanks(double zipf, int listedCount) {
    var random = new SplittableRandom(1);
    IntPredicate isKept = rank -> rank % 3 != 0;
    var pool = new ReceiptPool(SLOT_COUNT, zipf, new int[listedCount], isKept);
    IntStream.range(0, listedCount).forEach(pool::addRank);
    IntStream.range(0, listedCount).filter(isKept.negate()).forEach(pool::removeRank);

    double[] shares = new double[SLOT_COUNT];
    for (int i = 0; i < DRAW_COUNT; i++) {
      shares[pool.drawRank(random)] += 1.0 / DRAW_COUNT;
    }
    double total =
        IntStream.range(0, SLOT_COUNT)
            .filter(isKept)
            .mapToDouble(r -> Math.pow(r + 1, -zipf))
            .sum();
    for (int rank = 0; rank < SLOT_COUNT; rank++) {
      if (isKept.test(rank)) {
        assertThat(shares[rank]).isCloseTo(Math.pow(rank + 1, -zipf) / total, within(0.004));
      } else {
        assertThat(shares[rank]).isZero();
      }
    }
  }
}
