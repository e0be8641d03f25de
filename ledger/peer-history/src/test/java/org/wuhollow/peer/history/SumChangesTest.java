package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SumChangesTest {
  private static final long[] AMOUNTS = {0, 1, -1, 7, Long.MAX_VALUE, Long.MIN_VALUE};

  @Test
  void writerAndReaderHaveExactSumsBeyondTheRangeOfALong() {
    var random = new Random(1);
    var writer = new SumChanges();
    var reader = new SumChanges();
    Map<String, BigInteger> expected = new HashMap<>();
    for (int block = 0; block < 300; block++) {
      for (int count = random.nextInt(30); count > 0; count--) {
        String name = "sum/" + random.nextInt(8);
        long amount = AMOUNTS[random.nextInt(AMOUNTS.length)];
        if (random.nextBoolean()) {
          writer.addAmount(name, amount);
          expected.merge(name, BigInteger.valueOf(amount), BigInteger::add);
        } else {
          writer.subtractAmount(name, amount);
          expected.merge(name, BigInteger.valueOf(amount).negate(), BigInteger::add);
        }
      }
      reader.decodeBlock(writer.encodeBlock());
      expected.values().removeIf(sum -> sum.signum() == 0);

      for (SumChanges changes : new SumChanges[] {writer, reader}) {
        Map<String, BigInteger> actual = new HashMap<>();
        changes.visitChanges("sum/", actual::put);
        assertThat(actual).isEqualTo(expected);
      }
    }
  }
}
