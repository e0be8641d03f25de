package org.wuhollow.orderer.runtime;

/** An exponentially weighted rate with a time constant of one second. */
public final class DecayingRate {
  private double perSecond;
  private long updateTimeMs;

  public void add(double amount, long nowMs) {
    perSecond = getPerSecond(nowMs) + amount;
    updateTimeMs = nowMs;
  }

  /** {@code nowMs} must not precede the last {@link #add}. */
  public double getPerSecond(long nowMs) {
    return perSecond == 0 ? 0 : perSecond * StrictMath.exp((updateTimeMs - nowMs) / 1000.0);
  }
}
