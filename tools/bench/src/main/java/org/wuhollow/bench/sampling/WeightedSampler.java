package org.wuhollow.bench.sampling;

import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws one of a fixed set of integers with probability proportional to its weight. */
public final class WeightedSampler {
  private static final int MAX_EXCLUSION_DRAWS = 16;

  private final int[] values;
  private final double[] cumulativeWeights;

  /** Values of weight 0 are never drawn. */
  public WeightedSampler(IntStream candidates, IntToDoubleFunction getWeight) {
    values = candidates.filter(value -> getWeight.applyAsDouble(value) > 0).toArray();
    cumulativeWeights = new double[values.length];
    double totalWeight = 0;
    for (int i = 0; i < values.length; i++) {
      totalWeight += getWeight.applyAsDouble(values[i]);
      cumulativeWeights[i] = totalWeight;
    }
  }

  public boolean isEmpty() {
    return values.length == 0;
  }

  public int drawValue(RandomGenerator random) {
    double target = random.nextDouble() * cumulativeWeights[values.length - 1];
    int low = 0;
    int high = values.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cumulativeWeights[middle] > target) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return values[low];
  }

  /** Draws a value other than excluded, unless that is the only one. */
  public int drawOtherValue(RandomGenerator random, int excluded) {
    for (int i = 0; i < MAX_EXCLUSION_DRAWS; i++) {
      int value = drawValue(random);
      if (value != excluded) {
        return value;
      }
    }
    return values[0] != excluded ? values[0] : values[Math.min(1, values.length - 1)];
  }
}
