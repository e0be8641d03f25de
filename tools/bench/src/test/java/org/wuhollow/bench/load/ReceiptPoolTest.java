package org.wuhollow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptPoolTest {
  private static final int SLOT_COUNT = 100;
  private static final int DRAW_COUNT = 200_000;

  @Test
  void drawsTheLastMemberWithoutSearchingForIt() {
    int rankCount = 1 << 22;
    var pool = new ReceiptPool(0, new int[rankCount]);
    pool.addRank(rankCount - 1);
    var source = new SplittableRandom(1);
    var randomValueCount = new AtomicInteger();
    RandomGenerator random =
        () -> {
          randomValueCount.incrementAndGet();
          return source.nextLong();
        };
    assertThat(pool.drawRank(random)).isEqualTo(rankCount - 1);
    assertThat(randomValueCount).hasValueLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 1.2, 4})
  void drawsTheRemainingRanksWithTheirWeightsAmongAllRanks(double zipf) {
    var random = new SplittableRandom(1);
    IntPredicate isKept = rank -> rank % 3 != 0;
    var pool = new ReceiptPool(zipf, new int[SLOT_COUNT]);
    IntStream.range(0, SLOT_COUNT).forEach(pool::addRank);
    IntStream.range(0, SLOT_COUNT).filter(isKept.negate()).forEach(pool::removeRank);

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
