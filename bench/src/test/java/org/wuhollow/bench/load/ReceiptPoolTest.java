package org.wuhollow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.bench.sampling.Permutation;

class ReceiptPoolTest {
  private static final int SLOT_COUNT = 100;
  private static final int DRAW_COUNT = 200_000;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 1.2, 4})
  void drawsTheRemainingSlotsWithTheirWeightsAmongAllSlots(double zipf) {
    var random = new SplittableRandom(1);
    var ranking = new Permutation(SLOT_COUNT, random);
    var pool = new ReceiptPool(ranking, zipf, new int[SLOT_COUNT]);
    IntPredicate isKept = rank -> rank % 3 != 0;
    IntStream.range(0, SLOT_COUNT).forEach(pool::addSlot);
    IntStream.range(0, SLOT_COUNT)
        .filter(isKept.negate())
        .map(ranking::getIndex)
        .forEach(pool::removeSlot);

    double[] shares = new double[SLOT_COUNT];
    for (int i = 0; i < DRAW_COUNT; i++) {
      shares[ranking.getRank(pool.drawSlot(random))] += 1.0 / DRAW_COUNT;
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
