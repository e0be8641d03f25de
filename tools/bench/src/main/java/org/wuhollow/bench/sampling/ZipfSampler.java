package org.wuhollow.bench.sampling;

import java.util.random.RandomGenerator;

/**
 * Draws rank r from 0 to count - 1 with probability proportional to (r + 1)^-exponent, in constant
 * memory. The method is rejection-inversion (Hörmann and Derflinger, 1996).
 */
public final class ZipfSampler {
  private final int count;
  private final double exponent;
  private final double lowerIntegral;
  private final double upperIntegral;

  public ZipfSampler(int count, double exponent) {
    this.count = count;
    this.exponent = exponent;
    this.lowerIntegral = integrate(1.5) - 1;
    this.upperIntegral = integrate(count + 0.5);
  }

  public static double computeWeight(int rank, double exponent) {
    return exponent == 0 ? 1 : Math.pow(rank + 1.0, -exponent);
  }

  public int drawRank(RandomGenerator random) {
    if (exponent == 0) {
      return random.nextInt(count);
    }
    // Each iteration accepts with a probability above 0.9.
    while (true) {
      double area = lowerIntegral + random.nextDouble() * (upperIntegral - lowerIntegral);
      int rank = Math.clamp(Math.round(invertIntegral(area)), 1, count) - 1;
      if (area >= integrate(rank + 1.5) - computeWeight(rank, exponent)) {
        return rank;
      }
    }
  }

  private double integrate(double x) {
    double power = 1 - exponent;
    return power == 0 ? Math.log(x) : Math.expm1(power * Math.log(x)) / power;
  }

  private double invertIntegral(double area) {
    double power = 1 - exponent;
    return Math.exp(power == 0 ? area : Math.log1p(Math.max(-1, power * area)) / power);
  }
}
