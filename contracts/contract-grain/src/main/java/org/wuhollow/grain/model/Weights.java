package org.wuhollow.grain.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Map;
import org.wuhollow.contract.SecretAmount;

/**
 * Weight arithmetic. Each method rounds half up, once, and throws ArithmeticException on overflow.
 */
public final class Weights {
  /** Weights are thousandths. */
  public static final int SCALE = 3;

  /** Percentages are basis points: hundredths of a percent. */
  public static final int PERCENT_SCALE = 2;

  public static final int HUNDRED_PERCENT = 10_000;

  private static final BigDecimal KILOGRAMS_PER_POUND = new BigDecimal("0.45359237");

  private Weights() {}

  /**
   * Returns {@code weight} less {@code shrink} for each percentage point above {@code
   * baseMoisture}.
   */
  public static long computeNet(long weight, int moisture, int baseMoisture, int shrink) {
    if (moisture <= baseMoisture) {
      return weight;
    }
    BigDecimal excessPoints = BigDecimal.valueOf((long) moisture - baseMoisture, PERCENT_SCALE);
    BigDecimal lostFraction = excessPoints.multiply(BigDecimal.valueOf(shrink, 2 + PERCENT_SCALE));
    return divide(
        BigDecimal.valueOf(weight).multiply(BigDecimal.ONE.subtract(lostFraction)), BigDecimal.ONE);
  }

  public static long convertFromBushels(BigDecimal bushels, Commodity commodity, WeightUnit unit) {
    return divide(bushels.multiply(getBushelWeight(commodity, unit)), BigDecimal.ONE);
  }

  /** Returns bushels with two decimals, for display. */
  public static BigDecimal convertToBushels(long weight, Commodity commodity, WeightUnit unit) {
    return BigDecimal.valueOf(weight)
        .divide(getBushelWeight(commodity, unit), 2, RoundingMode.HALF_UP);
  }

  /** Returns the bushels of weights in several units, with two decimals. */
  public static BigDecimal sumBushels(Map<WeightUnit, BigInteger> weights, Commodity commodity) {
    BigDecimal pounds = new BigDecimal(weights.getOrDefault(WeightUnit.LB, BigInteger.ZERO));
    BigDecimal kilograms = new BigDecimal(weights.getOrDefault(WeightUnit.KG, BigInteger.ZERO));
    return kilograms
        .add(pounds.multiply(KILOGRAMS_PER_POUND))
        .divide(getBushelWeight(commodity, WeightUnit.KG), 2, RoundingMode.HALF_UP);
  }

  public static long convertUnit(long weight, WeightUnit from, WeightUnit to) {
    return divide(
        BigDecimal.valueOf(weight).multiply(getUnitsPerPound(to)), getUnitsPerPound(from));
  }

  /**
   * Returns the total in minor units. {@code pricePerBushel} has {@code excessDecimals} more
   * decimals than those.
   */
  public static SecretAmount computePrice(
      long weight,
      Commodity commodity,
      WeightUnit unit,
      SecretAmount pricePerBushel,
      int excessDecimals) {
    return pricePerBushel.multiply(
        BigDecimal.valueOf(weight, excessDecimals), getBushelWeight(commodity, unit));
  }

  /**
   * Returns the price of a bushel with four decimals, for display. {@code weight} must not be 0.
   */
  public static BigDecimal computePricePerBushel(BigDecimal price, long weight, Goods goods) {
    return price
        .multiply(getBushelWeight(goods.commodity(), goods.unit()))
        .divide(BigDecimal.valueOf(weight), 4, RoundingMode.HALF_UP);
  }

  /** Returns whether {@code weight} differs from {@code expected} by at most the tolerance. */
  public static boolean isWithinTolerance(long weight, long expected, int toleranceBasisPoints) {
    BigDecimal maxDifference =
        BigDecimal.valueOf(expected)
            .multiply(BigDecimal.valueOf(toleranceBasisPoints, 2 + PERCENT_SCALE));
    return BigDecimal.valueOf(weight - expected).abs().compareTo(maxDifference) <= 0;
  }

  public static String formatPercentage(int basisPoints) {
    return BigDecimal.valueOf(basisPoints, PERCENT_SCALE).toPlainString();
  }

  /** Returns the text that arguments and queries use for {@code weight}. */
  public static String formatWeight(long weight) {
    return BigDecimal.valueOf(weight, SCALE).toPlainString();
  }

  private static BigDecimal getBushelWeight(Commodity commodity, WeightUnit unit) {
    return BigDecimal.valueOf(commodity.poundsPerBushel())
        .multiply(getUnitsPerPound(unit))
        .movePointRight(SCALE);
  }

  private static BigDecimal getUnitsPerPound(WeightUnit unit) {
    return unit == WeightUnit.LB ? BigDecimal.ONE : KILOGRAMS_PER_POUND;
  }

  private static long divide(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(divisor, 0, RoundingMode.HALF_UP).longValueExact();
  }
}
