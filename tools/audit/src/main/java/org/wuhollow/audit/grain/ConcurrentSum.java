package org.wuhollow.audit.grain;

import java.math.BigInteger;
import java.util.concurrent.atomic.LongAdder;

/** An exact sum of up to 2^31 amounts, to which threads add without contention. */
final class ConcurrentSum {
  private final BigInteger initialValue;
  private final LongAdder highHalves = new LongAdder();
  private final LongAdder lowHalves = new LongAdder();

  ConcurrentSum(BigInteger initialValue) {
    this.initialValue = initialValue;
  }

  void addAmount(long amount) {
    highHalves.add(amount >> Integer.SIZE);
    lowHalves.add(amount & 0xffff_ffffL);
  }

  /** No thread may add meanwhile. */
  BigInteger getValue() {
    return BigInteger.valueOf(highHalves.sum())
        .shiftLeft(Integer.SIZE)
        .add(BigInteger.valueOf(lowHalves.sum()))
        .add(initialValue);
  }
}
