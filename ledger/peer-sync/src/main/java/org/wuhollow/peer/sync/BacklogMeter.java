package org.wuhollow.peer.sync;

/**
 * The recent peak of a peer's smoothed backlog age. It decays slowly, so that subscribers do not
 * return between the bursts of a peer that lacks CPU time. One thread records, and any may read.
 */
final class BacklogMeter {
  private static final double SMOOTHING_TIME_CONSTANT_MS = 1_000;
  private static final double PEAK_TIME_CONSTANT_MS = 30_000;
  private static final long MAX_AGE_MS = 1_000;

  /** A longer interval is a pause of the process or of the network, and says little about load. */
  private static final long MAX_SAMPLE_INTERVAL_MS = 100;

  private long sampleTimeMs;
  private double smoothedMs;
  private volatile double peakMs;

  BacklogMeter(long nowMs) {
    sampleTimeMs = nowMs;
  }

  void recordAge(long ageMs, long nowMs) {
    long elapsedMs = nowMs - sampleTimeMs;
    sampleTimeMs = nowMs;
    smoothedMs +=
        (Math.min(ageMs, MAX_AGE_MS) - smoothedMs)
            * Math.min(elapsedMs, MAX_SAMPLE_INTERVAL_MS)
            / SMOOTHING_TIME_CONSTANT_MS;
    double decayedMs = peakMs * Math.exp(-elapsedMs / PEAK_TIME_CONSTANT_MS);
    peakMs = Math.max(smoothedMs, decayedMs);
  }

  int getPeakMs() {
    return (int) peakMs;
  }
}
