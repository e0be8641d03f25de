package org.wuhollow.client.internal.admission;

/**
 * Measures the delay without a queue, which no refusal can shorten. It is the lowest mean delay
 * since the last evidence that refusals have not shortened the delay:
 *
 * <ul>
 *   <li>A probe. While operations are refused, the client halves its transactions in flight for one
 *       round trip. That shortens a queue, and leaves any other delay as it is.
 *   <li>A collapse. The limit has cut the transactions in flight to a third, at the same delay.
 * </ul>
 */
final class BaseDelayProbe {
  // Probes start at multiples of this on the wall clock. One of many clients could not shorten
  // their common queue alone, and would take it for the base delay.
  private static final long PROBE_INTERVAL_MS = 5_000;
  private static final double PROBE_ROUND_TRIP_COUNT = 1.25;
  private static final double PROBE_LIMIT_RATIO = 0.5;
  // A collector's credits only approach its limit.
  private static final double MAX_SAMPLE_IN_FLIGHT_RATIO = 0.65;
  // Clients that refuse nothing do not probe, so a queue shrinks by less than half.
  private static final double MAX_QUEUED_DELAY_RATIO = 0.85;

  // While the organizations' shares converge in overload, a large one's can halve at one delay.
  private static final double COLLAPSE_IN_FLIGHT_RATIO = 1 / 3.0;

  private enum Phase {
    IDLE,
    /** The limit is halved, and more than that is still in flight. */
    DRAINING,
    /** The limit is halved, and the transactions that start are the probe's samples. */
    SAMPLING,
    /** The limit is restored, and the samples complete. */
    COLLECTING
  }

  private double baseDelayMs = Double.POSITIVE_INFINITY;
  private Phase phase = Phase.IDLE;
  private long intervalNumber;
  private long phaseEndMs;
  private long samplingStartMs;
  private double peakDelayMs;
  private double initialInFlightCount;
  private boolean isQueueAbsent;
  private double referenceInFlightCount;
  private double referenceDelayMs;
  private double sampleCount;
  private double delaySumMs;

  /** Is at most the last mean delay that was recorded. */
  double getBaseDelayMs() {
    return baseDelayMs;
  }

  /** Returns whether the delays result from a probe, and not from the limit. */
  boolean isProbing() {
    return phase != Phase.IDLE;
  }

  int getProbeLimit() {
    return phase == Phase.DRAINING || phase == Phase.SAMPLING
        ? (int) Math.ceil(PROBE_LIMIT_RATIO * initialInFlightCount)
        : Integer.MAX_VALUE;
  }

  void recordMeanDelay(double meanDelayMs) {
    baseDelayMs = Math.min(baseDelayMs, meanDelayMs);
  }

  void recordStart(int inFlightCount, long nowMs) {
    if (phase == Phase.DRAINING && isDrained(inFlightCount)) {
      phase = Phase.SAMPLING;
      samplingStartMs = nowMs;
      phaseEndMs = nowMs + (long) (peakDelayMs / 2);
    }
  }

  void recordCompletions(int count, int startInFlightCount, long delayMs, long nowMs) {
    if (nowMs - delayMs >= samplingStartMs && isDrained(startInFlightCount)) {
      sampleCount += count;
      delaySumMs += (double) count * delayMs;
    }
  }

  /**
   * Starts a probe if {@code needsProbe} and one is due, or ends the current phase. Returns whether
   * probes have just shown that there is no queue.
   */
  boolean advanceProbe(
      boolean needsProbe, double meanDelayMs, int inFlightCount, long nowMs, long wallClockMs) {
    boolean isDue = wallClockMs / PROBE_INTERVAL_MS != intervalNumber;
    intervalNumber = wallClockMs / PROBE_INTERVAL_MS;
    peakDelayMs = Math.max(peakDelayMs, meanDelayMs);
    if (phase == Phase.IDLE) {
      if (isDue && needsProbe) {
        startProbe(meanDelayMs, inFlightCount, nowMs);
      }
      return false;
    }
    if (nowMs >= phaseEndMs && phase == Phase.SAMPLING) {
      phase = Phase.COLLECTING;
      // Completions can come in clusters. Counted from now, the probe would outlast its interval.
      phaseEndMs = samplingStartMs + (long) (PROBE_ROUND_TRIP_COUNT * peakDelayMs);
    }
    if (nowMs >= phaseEndMs) {
      phase = Phase.IDLE;
      if (sampleCount == 0) {
        return false;
      }
      boolean wasQueueAbsent = isQueueAbsent;
      isQueueAbsent = delaySumMs / sampleCount > MAX_QUEUED_DELAY_RATIO * peakDelayMs;
      if (isQueueAbsent) {
        baseDelayMs = delaySumMs / sampleCount;
      }
      // One probe can miss a queue. If that ended the refusals, the queue would grow further, and
      // this client's absence would spoil the next probe of the others.
      return isQueueAbsent && wasQueueAbsent;
    }
    return false;
  }

  /**
   * Returns whether the fall of the transactions in flight has just shown that there is no queue.
   */
  boolean checkCollapse(boolean isAboveTarget, double meanDelayMs, double meanInFlightCount) {
    double delayRatio = Math.min(meanDelayMs / referenceDelayMs, referenceDelayMs / meanDelayMs);
    if (!isAboveTarget
        || meanInFlightCount > referenceInFlightCount
        || delayRatio < MAX_QUEUED_DELAY_RATIO) {
      referenceInFlightCount = meanInFlightCount;
      referenceDelayMs = meanDelayMs;
    }
    if (meanInFlightCount >= COLLAPSE_IN_FLIGHT_RATIO * referenceInFlightCount) {
      return false;
    }
    baseDelayMs = meanDelayMs;
    phase = Phase.IDLE;
    return true;
  }

  private void startProbe(double meanDelayMs, int inFlightCount, long nowMs) {
    phase = Phase.DRAINING;
    phaseEndMs = nowMs + (long) (2 * meanDelayMs);
    samplingStartMs = Long.MAX_VALUE;
    peakDelayMs = meanDelayMs;
    initialInFlightCount = Math.max(1, inFlightCount);
    sampleCount = 0;
    delaySumMs = 0;
  }

  private boolean isDrained(int inFlightCount) {
    return inFlightCount <= Math.ceil(MAX_SAMPLE_IN_FLIGHT_RATIO * initialInFlightCount);
  }
}
