package org.wuhollow.client.internal.routing;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The latency to expect from a node: a peak EWMA, which rises to a slow sample at once and falls
 * towards faster ones gradually. The oldest open request counts too, so a stall shows before any
 * response does.
 */
final class NodeScore {
  private static final double TIME_CONSTANT_MS = 500;
  private static final int OPEN_REQUESTS_PER_DOUBLING = 8;

  /** One request. Every measurement must be finished or discarded. */
  final class Measurement {
    private final long startTimeMs;
    private boolean isOpen = true;

    private Measurement(long startTimeMs) {
      this.startTimeMs = startTimeMs;
    }

    void finish(long nowMs) {
      if (isOpen) {
        recordSample(nowMs - startTimeMs, nowMs);
        discard();
      }
    }

    void discard() {
      openCount -= isOpen ? 1 : 0;
      isOpen = false;
      while (!measurements.isEmpty() && !measurements.element().isOpen) {
        measurements.remove();
      }
    }
  }

  // By start time. The head is open.
  private final Queue<Measurement> measurements = new ArrayDeque<>();
  private int openCount;
  private double latencyMs;
  private long minLatencyMs = Long.MAX_VALUE;
  private long sampleTimeMs;
  private boolean hasSample;

  Measurement startMeasurement(long nowMs) {
    Measurement measurement = new Measurement(nowMs);
    measurements.add(measurement);
    openCount++;
    return measurement;
  }

  void recordSample(long sampleMs, long nowMs) {
    double weight = Math.exp((sampleTimeMs - nowMs) / TIME_CONSTANT_MS);
    latencyMs = sampleMs + Math.max(0, weight * (latencyMs - sampleMs));
    minLatencyMs = Math.min(minLatencyMs, sampleMs);
    sampleTimeMs = nowMs;
    hasSample = true;
  }

  /** Forgets the samples of a connection that has ended. */
  void clearSamples() {
    latencyMs = 0;
    hasSample = false;
  }

  /** Returns the lowest sample ever, which is about the latency without a queue. */
  long getMinLatencyMs() {
    return minLatencyMs;
  }

  boolean hasSample() {
    return hasSample;
  }

  /** Weights the latency by the open requests, whose queue the samples do not show yet. */
  long getCostMs(long nowMs) {
    return getLatencyMs(nowMs)
        * (OPEN_REQUESTS_PER_DOUBLING + openCount)
        / OPEN_REQUESTS_PER_DOUBLING;
  }

  /** Returns 0 for a node without samples or open requests. */
  long getLatencyMs(long nowMs) {
    long oldestAgeMs = measurements.isEmpty() ? 0 : nowMs - measurements.element().startTimeMs;
    return Math.max(Math.round(latencyMs), oldestAgeMs);
  }
}
