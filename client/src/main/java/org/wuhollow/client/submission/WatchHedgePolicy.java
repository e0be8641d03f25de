package org.wuhollow.client.submission;

import org.wuhollow.client.routing.Topology;
import org.wuhollow.core.rate.DecayingRate;

/**
 * Decides when a second peer watches a bundle. A peer that lags answers every request promptly, so
 * only another peer's height shows the lag. Requests then wait for that height at the lagging peer,
 * which makes it count as busy.
 */
final class WatchHedgePolicy {
  private static final double MAX_HEDGED_FRACTION = 0.2;
  // With that fraction, one stall can hedge the transactions of two seconds.
  private static final long TIME_CONSTANT_MS = 10_000;
  // The usual latency rises slowly, or that of a lagging peer would soon count as usual.
  private static final double RISING_LATENCY_GAIN = 1.0 / 32;
  private static final double FALLING_LATENCY_GAIN = 1.0 / 4;
  private static final double INITIAL_LATENCY_MS = 1_000;

  private final Topology topology;
  private final DecayingRate watchedRate = new DecayingRate(TIME_CONSTANT_MS);
  private final DecayingRate hedgedRate = new DecayingRate(TIME_CONSTANT_MS);
  private double usualLatencyMs = INITIAL_LATENCY_MS;

  WatchHedgePolicy(Topology topology) {
    this.topology = topology;
  }

  void recordWatch(int transactionCount) {
    watchedRate.add(transactionCount, topology.getLoop().getTimeMs());
  }

  void recordCommitLatency(long latencyMs) {
    double errorMs = latencyMs - usualLatencyMs;
    usualLatencyMs += errorMs * (errorMs < 0 ? FALLING_LATENCY_GAIN : RISING_LATENCY_GAIN);
  }

  /** Returns the time from a bundle's submission to its hedge. */
  long getDelayMs() {
    return Math.round(usualLatencyMs) + topology.getOwnGroup().getMaxPromptDelayMs();
  }

  /** Returns true, and charges {@code transactionCount}, if any budget is left. */
  boolean tryHedge(int transactionCount) {
    long nowMs = topology.getLoop().getTimeMs();
    if (topology.isOverloaded()
        || hedgedRate.getPerSecond(nowMs)
            >= MAX_HEDGED_FRACTION * watchedRate.getPerSecond(nowMs)) {
      return false;
    }
    hedgedRate.add(transactionCount, nowMs);
    return true;
  }
}
