package org.wuhollow.client.internal.admission;

import java.util.function.LongSupplier;
import org.wuhollow.client.internal.runtime.EventLoop;

/**
 * Limits the transactions in flight at one organization. Those that start with {@code n} in flight
 * and take {@code delay} show, by Little's law, a throughput of {@code n / delay}. The limit is
 * that throughput times {@code target * gradient}, where the gradient is {@code target / delay},
 * from 1 to 3. A short delay thus leaves room for a stall, and a long one converges on the target.
 *
 * <p>Only a queue gets shorter by refusals. What the {@linkplain BaseDelayProbe base delay} and the
 * network's {@link Slowdown} exceed a normal delay by is therefore left out of the gradient, and
 * added to the time that the limit covers.
 */
public final class GradientLimit {
  // The mean delay at which refusals begin, on a normal network.
  private static final long TARGET_DELAY_MS = 1_000;
  private static final long MAX_TARGET_DELAY_MS = 1_700;
  private static final long TARGET_MS_PER_DEFICIT_PERCENT = 25;
  // The targets include this base delay. A longer gap between completions is a stall.
  private static final long NORMAL_BASE_DELAY_MS = 300;
  // Once operations are refused, a longer queue adds no throughput. And the slowest transactions
  // of saturated orderers take over twice the mean.
  private static final double SHEDDING_TARGET_RATIO = 0.6;
  private static final long SHEDDING_MEMORY_MS = 500;
  // Refusals pause while a probe's drained queue fills again. A client that then admitted a burst,
  // or missed the next probe, would spoil the measurements of all others.
  private static final long OVERLOAD_MEMORY_MS = 5_000;
  // Lets the transactions in flight outlast a leader change.
  private static final double MAX_GRADIENT = 3;
  // A node that is slow for a moment must not cause refusals.
  private static final double LIMIT_HALF_LIFE_MS = 1_000;
  // A sample this far below the mean shows a queue that drains.
  private static final double FALLING_DELAY_RATIO = 0.95;
  private static final double SAMPLE_TIME_CONSTANT_MS = 200;
  // Covers a step in the offered rate until completions show it.
  private static final int BURST_ALLOWANCE = 4_096;
  // Keeps a slow network usable. A thousand clients with this much each would fill it.
  private static final int MIN_LIMIT_OF_ALL_CLIENTS = 256;
  private static final double MIN_PROBED_DELAY_RATIO = 1.15;
  private static final long MAX_BACKLOG_QUEUE_MS = 300;
  // A queue keeps growing until its report has had an effect.
  static final long MAX_BACKLOG_REPORT_MS = MAX_BACKLOG_QUEUE_MS / 2;

  private final EventLoop loop;
  private final LongSupplier reportedQueueMs;
  private final BaseDelayProbe baseDelay = new BaseDelayProbe();
  private final Slowdown slowdown = new Slowdown();
  private final StallDetector stalls;
  private long fairTargetMs = TARGET_DELAY_MS;
  private long batchingMs;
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
  private long updateTimeMs;
  private long sheddingEndMs;
  private long overloadEndMs;
  private long height;
  private long reportTimeMs = -1;
  private long lastReportMs;
  private boolean arePeersOverloaded;
  private boolean isDeferring;
  private boolean areSamplesOutdated;
  private int inFlightCount;

  /** {@code reportedQueueMs} supplies the time that the nodes say a transaction waits in queues. */
  public GradientLimit(EventLoop loop, LongSupplier reportedQueueMs) {
    this.reportedQueueMs = reportedQueueMs;
    this.loop = loop;
    this.stalls = new StallDetector(loop);
  }

  /**
   * Raises the target of an organization that commits {@code deficitPercent} less than an equal
   * share. All organizations wait for the same validators, so those with the lowest target yield.
   */
  public void setShareDeficit(int deficitPercent) {
    long extraMs = TARGET_MS_PER_DEFICIT_PERCENT * Integer.toUnsignedLong(deficitPercent);
    fairTargetMs = Math.min(MAX_TARGET_DELAY_MS, TARGET_DELAY_MS + extraMs);
  }

  /** Sets the time that a transaction can wait for its bundle and its block to be cut. */
  public void setBatchingMs(long batchingMs) {
    this.batchingMs = batchingMs;
  }

  /** Sets the number of clients that the caller's organization runs. */
  public void setClientCount(int clientCount) {
    this.clientCount = Math.max(1, clientCount);
  }

  /**
   * Sets the condition of the own organization.
   *
   * @param arePeersOverloaded whether the own peers refuse requests, which lowers the rate of
   *     completions as a slowdown would
   * @param isDeferring whether the excess load joins the backlog, so that a low limit refuses
   *     nothing
   */
  public void setPeerState(boolean arePeersOverloaded, boolean isDeferring) {
    this.arePeersOverloaded = arePeersOverloaded;
    this.isDeferring = isDeferring;
  }

  public int getInFlightCount() {
    return inFlightCount;
  }

  public boolean isReached() {
    return inFlightCount >= getLimit();
  }

  /** Returns whether an operation of a backlog would delay new ones by no more than 300 ms. */
  boolean admitsBacklog() {
    double horizonMs = getUnqueuedDelayMs() + MAX_BACKLOG_QUEUE_MS;
    return !isReached()
        && getReportedQueueMs() < MAX_BACKLOG_REPORT_MS
        && (inFlightCount <= getLimit() / 8
            || (sampleCount > 0 && inFlightCount < inFlightSum / delaySumMs * horizonMs));
  }

  /**
   * Records that the limit holds load back. Until a stall's backlog is served, that says nothing
   * about capacity.
   */
  public void recordShedding() {
    if (!isStalled()) {
      sheddingEndMs = loop.getTimeMs() + SHEDDING_MEMORY_MS;
    }
    if (!isDeferring && !hasStalledSince(loop.getTimeMs())) {
      overloadEndMs = loop.getTimeMs() + OVERLOAD_MEMORY_MS;
      // Overload that has begun in a stall reaches the limit within two targets of the recovery.
      slowdown.recordOverload(hasStalledSince(loop.getTimeMs() - 2 * TARGET_DELAY_MS));
    }
  }

  public boolean isShedding() {
    return loop.getTimeMs() < sheddingEndMs;
  }

  long getReportedQueueMs() {
    if (reportTimeMs != loop.getTimeMs()) {
      reportTimeMs = loop.getTimeMs();
      lastReportMs = reportedQueueMs.getAsLong();
    }
    return lastReportMs;
  }

  private boolean isOverloaded() {
    return updateTimeMs < overloadEndMs;
  }

  /** Returns whether a stall, or the recovery from one, overlaps the time since {@code timeMs}. */
  boolean hasStalledSince(long timeMs) {
    return !stalls.hasRecoveredAt(timeMs) || isStalled();
  }

  private boolean isStalled() {
    return stalls.isStalled(getStallThresholdMs());
  }

  /** Saturated nodes commit in bursts, so a gap during overload is a part of that overload. */
  private long getStallThresholdMs() {
    return isOverloaded()
        ? Long.MAX_VALUE
        : StallDetector.computeThresholdMs(
            NORMAL_BASE_DELAY_MS + batchingMs, sampleCount == 0 ? 0 : delaySumMs / inFlightSum);
  }

  /**
   * Records a height that one of the client's own peers has reported. If that ends a long stall,
   * returns the time for which its backlog can saturate the peers; otherwise 0.
   */
  public long recordHeight(long reportedHeight) {
    long stallMs = reportedHeight > height && inFlightCount > 0 ? recordProgress() : 0;
    height = Math.max(height, reportedHeight);
    // Peers at two thirds of their capacity need twice the stall's duration.
    return stallMs > getTargetMs() ? 2 * StallDetector.computeRecoveryMs(stallMs) : 0;
  }

  private long recordProgress() {
    long stallMs = stalls.recordProgress(getStallThresholdMs());
    slowdown.recordStall(stallMs);
    areSamplesOutdated |= stallMs > 0;
    return stallMs;
  }

  /**
   * Counts {@code count} more transactions as in flight, whatever the limit, and returns the total.
   */
  public int acquire(int count) {
    if (inFlightCount == 0 && count > 0) {
      stalls.recordWaitStart();
    }
    inFlightCount += count;
    baseDelay.recordStart(inFlightCount, loop.getTimeMs());
    return inFlightCount;
  }

  public void release(int count) {
    inFlightCount -= count;
    if (inFlightCount == 0) {
      stalls.recordWaitEnd();
    }
  }

  /**
   * Records that {@code count} transactions have completed after {@code delayMs}.
   *
   * @param startInFlightCount what {@link #acquire} returned for them
   */
  public void recordCompletions(int count, int startInFlightCount, long delayMs) {
    long nowMs = loop.getTimeMs();
    long elapsedMs = nowMs - updateTimeMs;
    double weight = elapsedMs == 0 ? 1 : Math.exp(-elapsedMs / SAMPLE_TIME_CONSTANT_MS);
    recordProgress();
    if (areSamplesOutdated) {
      // The mean from before the stall would take the slowdown back.
      areSamplesOutdated = false;
      weight = 0;
    }
    updateTimeMs = nowMs;
    sampleCount = weight * sampleCount + count;
    delaySumMs = weight * delaySumMs + (double) count * Math.max(1, delayMs);
    inFlightSum = weight * inFlightSum + (double) count * startInFlightCount;
    double meanDelayMs = delaySumMs / sampleCount;
    baseDelay.recordCompletions(count, startInFlightCount, delayMs, nowMs);
    if (elapsedMs > 0) {
      measureBaseDelay(meanDelayMs, nowMs);
      updateBounds(elapsedMs, delayMs < FALLING_DELAY_RATIO * meanDelayMs);
    }
    baseDelay.recordMeanDelay(meanDelayMs);
    if (arePeersOverloaded && !isDeferring) {
      slowdown.recordOverload(/* followsStall= */ false);
    }
    slowdown.recordCompletions(
        count, elapsedMs, meanDelayMs - baseDelay.getBaseDelayMs(), getStallThresholdMs());
    if (!baseDelay.isProbing()) {
      updateLimit();
    }
  }

  /** Ends the refusals if they have not shortened the delay. */
  private void measureBaseDelay(double meanDelayMs, long nowMs) {
    // After the overload, a probe would only refuse more.
    boolean needsProbe =
        isOverloaded()
            && credit == 0
            && (isShedding() || meanDelayMs > MIN_PROBED_DELAY_RATIO * getUnqueuedDelayMs())
            // A probe costs throughput, and cannot find more than the nodes report.
            && meanDelayMs - getReportedQueueMs()
                > MIN_PROBED_DELAY_RATIO * (getExcessBaseMs() + NORMAL_BASE_DELAY_MS + batchingMs);
    // The lower target of overload does not count: other organizations can hold the delay above it.
    boolean isAboveTarget =
        isOverloaded() && meanDelayMs - getExcessBaseMs() > fairTargetMs + batchingMs;
    if (baseDelay.advanceProbe(needsProbe, meanDelayMs, inFlightCount, nowMs, loop.getWallClockMs())
        || baseDelay.checkCollapse(isAboveTarget, meanDelayMs, inFlightSum / sampleCount)) {
      sheddingEndMs = nowMs;
      overloadEndMs = nowMs;
    }
  }

  private double getUnqueuedDelayMs() {
    double delayMs = baseDelay.getBaseDelayMs() + slowdown.getSlowdownMs();
    // Cold peers are slow for longer than a queue may last. New operations overtake it only here.
    return isDeferring && sampleCount > 0
        ? Math.min(
            delayMs,
            Math.max(baseDelay.getBaseDelayMs(), delaySumMs / sampleCount - getReportedQueueMs()))
        : delayMs;
  }

  private double getExcessBaseMs() {
    return Math.max(0, getUnqueuedDelayMs() - NORMAL_BASE_DELAY_MS - batchingMs);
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
    double fullLimit =
        Math.max(limit + Math.sqrt(limit), allowsBursts ? BURST_ALLOWANCE : minLimit);
    return Math.min((int) fullLimit, baseDelay.getProbeLimit());
  }

  private double getTargetMs() {
    return (isOverloaded() ? SHEDDING_TARGET_RATIO : 1) * fairTargetMs + batchingMs;
  }

  /** Bounds the change of the limit by the completions of the current millisecond. */
  private void updateBounds(long elapsedMs, boolean isDelayFalling) {
    // Before congestion, a long gap is a stall or idleness, and says nothing about capacity.
    double busyMs =
        Math.min((double) elapsedMs, isCongested ? getTargetMs() : SAMPLE_TIME_CONSTANT_MS);
    double maxFactor = Math.pow(2, busyMs / LIMIT_HALF_LIFE_MS);
    // A slowdown lowers the throughput, but shows no queue.
    lowerBound =
        isDelayFalling || (slowdown.isBehind() && !isCongested) ? limit : limit / maxFactor;
    // A sudden rise under congestion would admit a burst, which would recur in each round trip.
    upperBound = isCongested ? limit * maxFactor : Double.MAX_VALUE;
  }

  private void updateLimit() {
    double targetMs = getTargetMs();
    double excessBaseMs = getExcessBaseMs();
    double gradient = Math.min(MAX_GRADIENT, targetMs / (delaySumMs / sampleCount - excessBaseMs));
    double nextLimit = inFlightSum / delaySumMs * (excessBaseMs + targetMs * Math.max(1, gradient));
    if (allowsBursts) {
      // When the burst allowance ends, the limit falls from what is in flight.
      lowerBound = Math.max(lowerBound, inFlightCount);
    }
    limit = Math.max(Math.min(nextLimit, upperBound), Math.max(1, lowerBound));
    allowsBursts = gradient >= 2 && !isOverloaded();
    isCongested = gradient < 1 || (isCongested && !allowsBursts);
  }
}
