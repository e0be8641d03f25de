package org.wuhollow.client.internal.admission;

/**
 * Limits the transactions in flight at one organization. Those that start with {@code n} in flight
 * and take {@code delay} show, by Little's law, a throughput of {@code n / delay}. The limit is
 * that throughput times {@code target * gradient}, where the gradient is {@code target / delay},
 * from 1 to 3.
 *
 * <p>A short delay thus leaves room for a stall, and a long one converges on the target. A stall
 * has few completions or none, and does not change the limit.
 */
public final class GradientLimit {
  // The mean delay under overload. Up to this delay, nothing is refused.
  private static final long TARGET_DELAY_MS = 1_000;
  private static final long MAX_TARGET_DELAY_MS = 1_700;
  private static final long TARGET_MS_PER_DEFICIT_PERCENT = 25;
  // The slowest transactions of saturated orderers take over twice the mean.
  private static final double SHEDDING_TARGET_RATIO = 0.6;
  private static final double MIN_DELAY_DRIFT = 0.001;
  // Lets the transactions in flight outlast a leader change.
  private static final double MAX_GRADIENT = 3;
  // A node that is slow for a moment must not cause refusals.
  private static final double LIMIT_HALF_LIFE_MS = 1_000;
  // A slow leader still commits a little until it is replaced.
  private static final double STALL_THROUGHPUT_RATIO = 0.4;
  private static final double PEAK_TIME_CONSTANT_MS = 20_000;
  // A sample this far below the mean shows a queue that drains, as after a stall.
  private static final double FALLING_DELAY_RATIO = 0.95;
  private static final double SAMPLE_TIME_CONSTANT_MS = 200;
  // Covers a step in the offered rate until completions show it.
  private static final int BURST_ALLOWANCE = 4_096;
  // Keeps a slow network usable. A thousand clients with this much each would fill it.
  private static final int MIN_LIMIT_OF_ALL_CLIENTS = 256;

  private long targetMs = TARGET_DELAY_MS;
  private int clientCount = 1;
  private int credit;
  private double limit;
  private double lowerBound;
  private double upperBound;
  // From when the delay exceeds the target until it is below half of it.
  private boolean isCongested;
  // While the delay is below half of the target.
  private boolean allowsBursts = true;
  // Exponentially weighted sums over the completions.
  private double sampleCount;
  private double delaySumMs;
  private double inFlightSum;
  private double peakSampleCount;
  // The lowest mean delay. It drifts upwards, to follow a network that has become slower.
  private double minDelayMs = Double.POSITIVE_INFINITY;
  private long updateTimeMs;
  private int inFlightCount;

  /**
   * Returns the target of an organization that commits {@code deficitPercent} less than an equal
   * share. All organizations wait for the same validators, so those with the lowest target yield.
   */
  public static long computeTargetMs(int deficitPercent) {
    long extraMs = TARGET_MS_PER_DEFICIT_PERCENT * Integer.toUnsignedLong(deficitPercent);
    return Math.min(MAX_TARGET_DELAY_MS, TARGET_DELAY_MS + extraMs);
  }

  public void setTargetMs(long targetMs) {
    this.targetMs = targetMs;
  }

  /**
   * Returns the target while the limit refuses operations, when a queue adds no throughput. It
   * stays well above the delay without a queue, or refusals would never end.
   */
  public long computeSheddingTargetMs(long normalTargetMs) {
    return (long)
        Math.clamp(2 * minDelayMs, SHEDDING_TARGET_RATIO * normalTargetMs, (double) normalTargetMs);
  }

  /** Sets the number of clients that the caller's organization runs. */
  public void setClientCount(int clientCount) {
    this.clientCount = Math.max(1, clientCount);
  }

  public int getInFlightCount() {
    return inFlightCount;
  }

  public boolean isReached() {
    return inFlightCount >= getLimit();
  }

  /**
   * Counts {@code count} more transactions as in flight, whatever the limit, and returns the total.
   */
  public int acquire(int count) {
    inFlightCount += count;
    return inFlightCount;
  }

  public void release(int count) {
    inFlightCount -= count;
  }

  /**
   * Records that {@code count} transactions have completed after {@code delayMs}.
   *
   * @param startInFlightCount what {@link #acquire} returned for them
   */
  public void recordCompletions(int count, int startInFlightCount, long delayMs, long nowMs) {
    long elapsedMs = nowMs - updateTimeMs;
    updateTimeMs = nowMs;
    double weight = elapsedMs == 0 ? 1 : Math.exp(-elapsedMs / SAMPLE_TIME_CONSTANT_MS);
    sampleCount = weight * sampleCount + count;
    delaySumMs = weight * delaySumMs + (double) count * Math.max(1, delayMs);
    inFlightSum = weight * inFlightSum + (double) count * startInFlightCount;
    if (elapsedMs > 0) {
      peakSampleCount =
          Math.max(sampleCount, peakSampleCount * Math.exp(-elapsedMs / PEAK_TIME_CONSTANT_MS));
      minDelayMs = Math.min(delaySumMs / sampleCount, minDelayMs + MIN_DELAY_DRIFT * elapsedMs);
      updateBounds(elapsedMs, delayMs < FALLING_DELAY_RATIO * delaySumMs / sampleCount);
    }
    updateLimit();
  }

  /** Replaces the limit with a collector's credit, unless {@code credit} is 0. */
  public void setCredit(int credit) {
    this.credit = credit;
  }

  public int getLimit() {
    if (credit > 0) {
      return credit;
    }
    int minLimit = (isCongested ? MIN_LIMIT_OF_ALL_CLIENTS : BURST_ALLOWANCE) / clientCount;
    // The root lets a small client grow faster than a large one, so that their shares converge.
    return (int) Math.max(limit + Math.sqrt(limit), allowsBursts ? BURST_ALLOWANCE : minLimit);
  }

  /** Bounds the change of the limit by the completions of the current millisecond. */
  private void updateBounds(long elapsedMs, boolean isDelayFalling) {
    // Before congestion, a long gap is a stall or idleness, and says nothing about capacity.
    double busyMs = Math.min((double) elapsedMs, isCongested ? targetMs : SAMPLE_TIME_CONSTANT_MS);
    double maxFactor = Math.pow(2, busyMs / LIMIT_HALF_LIFE_MS);
    lowerBound = isDelayFalling || isStalled() ? limit : limit / maxFactor;
    // A sudden rise under congestion would admit a burst, which would recur in each round trip.
    upperBound = isCongested ? limit * maxFactor : Double.MAX_VALUE;
  }

  /** In a stall, the completion rate is far below its peak and the rate behind the limit. */
  private boolean isStalled() {
    double maxStallMs = MAX_GRADIENT * targetMs;
    double normalCount = Math.min(peakSampleCount, limit * SAMPLE_TIME_CONSTANT_MS / maxStallMs);
    return sampleCount < STALL_THROUGHPUT_RATIO * normalCount
        && delaySumMs / sampleCount < maxStallMs;
  }

  private void updateLimit() {
    double gradient = Math.min(MAX_GRADIENT, targetMs * sampleCount / delaySumMs);
    double nextLimit = inFlightSum / delaySumMs * targetMs * Math.max(1, gradient);
    if (allowsBursts) {
      // When the burst allowance ends, the limit falls from what is in flight.
      lowerBound = Math.max(lowerBound, inFlightCount);
    }
    limit = Math.max(Math.min(nextLimit, upperBound), Math.max(1, lowerBound));
    allowsBursts = gradient >= 2;
    isCongested = gradient < 1 || (isCongested && !allowsBursts);
  }
}
