package org.wuhollow.client.internal.routing;

/** A smoothed latency and its deviation, as TCP keeps them for its retransmission timeout. */
public final class LatencyEstimator {
  private double smoothedMs;
  private double deviationMs;
  private boolean hasSample;

  public void recordSample(long latencyMs) {
    if (hasSample) {
      deviationMs += (Math.abs(latencyMs - smoothedMs) - deviationMs) / 4;
      smoothedMs += (latencyMs - smoothedMs) / 8;
    } else {
      smoothedMs = latencyMs;
      deviationMs = latencyMs / 2.0;
      hasSample = true;
    }
  }

  public boolean hasSample() {
    return hasSample;
  }

  /** Returns 0 before the first sample. */
  public long getSmoothedMs() {
    return Math.round(smoothedMs);
  }

  public long getDeviationMs() {
    return Math.round(deviationMs);
  }

  /** Returns a latency that a healthy node rarely exceeds, or 0 before the first sample. */
  public long getUpperBoundMs() {
    return Math.round(Math.max(2 * smoothedMs, smoothedMs + 4 * deviationMs));
  }
}
