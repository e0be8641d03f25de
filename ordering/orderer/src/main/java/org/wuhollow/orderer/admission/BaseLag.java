package org.wuhollow.orderer.admission;

/**
 * The part of the peers' lag that is the way to them, and no queue. Taken for a queue, a slow link
 * would hold the network at the throttle's lowest rate for as long as it stays slow.
 */
final class BaseLag {
  // The throttle's targets include this much.
  static final long NORMAL_LAG_MS = 200;
  // At half the rate, a queue drains by far more than the tolerance in this time.
  private static final long MIN_CONSTANT_LAG_MS = 1_500;
  private static final long TOLERANCE_MS = 150;

  private long baseLagMs;
  private long referenceLagMs;
  private long referenceTimeMs;
  private double referenceRate;

  /** Returns the part of {@code lagMs} that a lower rate can shorten. */
  long subtractFrom(long lagMs) {
    baseLagMs = Math.min(baseLagMs, Math.max(0, lagMs - NORMAL_LAG_MS));
    return lagMs - baseLagMs;
  }

  /**
   * Takes the lag for the base, and returns true, if it has stayed the same although {@code
   * allowedRate} has halved, or is at its minimum.
   *
   * @param isLimiting whether the throttle is lowering the rate for this lag
   */
  boolean measure(
      long lagMs, boolean isLimiting, double allowedRate, boolean isMinRate, long nowMs) {
    if (!isLimiting || Math.abs(lagMs - referenceLagMs) > TOLERANCE_MS) {
      referenceLagMs = lagMs;
      referenceTimeMs = nowMs;
      referenceRate = allowedRate;
    }
    referenceRate = Math.max(referenceRate, allowedRate);
    boolean isConstant =
        nowMs - referenceTimeMs >= MIN_CONSTANT_LAG_MS
            && (isMinRate || allowedRate <= referenceRate / 2);
    if (isConstant) {
      baseLagMs = lagMs - NORMAL_LAG_MS;
    }
    return isConstant;
  }
}
