package org.wuhollow.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class SparseHistogramTest {
  @Test
  void equalsADenseHistogramOfTheSameValues() {
    var random = new SplittableRandom(1);
    var sparse = new SparseHistogram();
    var expected = new Histogram(SparseHistogram.SIGNIFICANT_DIGITS);
    for (int valueCount = 0; valueCount <= 20_000; valueCount++) {
      if (valueCount < 20 || valueCount % 1_000 == 0) {
        assertThat(sparse.toHistogram()).isEqualTo(expected);
      }
      long value = random.nextLong(1L << random.nextInt(40));
      long count = random.nextLong(1, 5);
      sparse.recordValue(value, count);
      expected.recordValueWithCount(value, count);
    }
  }
}
