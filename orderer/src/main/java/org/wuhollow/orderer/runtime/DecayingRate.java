package org.wuhollow.orderer.runtime;

/** An exponentially weighted rate. */
public final class DecayingRate {
  private static final double TIME_CONSTANT_MS = 500;

  private double perSecond;
  private long updateTimeMs;

  public void add(double amount, long nowMs) {
    perSecond = getPerSecond(nowMs) + amount * 1000 / TIME_CONSTANT_MS;
    updateTimeMs = nowMs;
  }

  /** {@code nowMs} must not precede the last {@link #add}. */
  public double getPerSecond(long nowMs) {
    return perSecond == 0
        ? 0
        : perSecond * StrictMath.exp((updateTimeMs - nowMs) / TIME_CONSTANT_MS);
  }
}
