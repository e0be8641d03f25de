package org.wuhollow.core.rate;

/** An exponentially weighted rate. Not thread-safe. */
public final class DecayingRate {
  private final double timeConstantMs;
  private double perSecond;
  private long updateTimeMs;

  public DecayingRate(double timeConstantMs) {
    this.timeConstantMs = timeConstantMs;
  }

  public void add(double amount, long nowMs) {
    perSecond = getPerSecond(nowMs) + amount * 1000 / timeConstantMs;
    updateTimeMs = nowMs;
  }

  /** {@code nowMs} must not precede the last {@link #add}. */
  public double getPerSecond(long nowMs) {
    return perSecond == 0 ? 0 : perSecond * StrictMath.exp((updateTimeMs - nowMs) / timeConstantMs);
  }
}
