package org.wuhollow.client.internal.submission;

import org.wuhollow.client.internal.routing.Topology;

/**
 * Decides whether a collector tells its clients that the network is stalled. They then wait for it,
 * since all their cancellations and direct connections would overload the peers after the stall.
 */
final class CollectorStall {
  // About the time of a leader change.
  private static final long MIN_STALL_MS = 1_500;

  private final Topology topology;
  private long detectionTimeMs = -1;
  private long verdictTimeMs;

  CollectorStall(Topology topology) {
    this.topology = topology;
  }

  /** Checks for a stall while a transaction from {@code oldestStartTimeMs} is being ordered. */
  void detectStall(long oldestStartTimeMs) {
    long nowMs = topology.getLoop().getTimeMs();
    long waitMs = nowMs - Math.max(oldestStartTimeMs, topology.getHeightAdvanceTimeMs());
    // If blocks have ended the last stall and held nothing of this collector, it is cut off from
    // the orderers, and the network is merely idle.
    boolean isCredible = isStalled() || verdictTimeMs > detectionTimeMs;
    if (isCredible
        && waitMs > MIN_STALL_MS + topology.getConfiguration().getLimits().getBlockTimeoutMs()) {
      detectionTimeMs = nowMs;
    }
  }

  void recordVerdict() {
    verdictTimeMs = topology.getLoop().getTimeMs();
  }

  boolean isStalled() {
    return detectionTimeMs > topology.getHeightAdvanceTimeMs();
  }

  /** Returns when a stall was last seen, or -1. */
  long getDetectionTimeMs() {
    return detectionTimeMs;
  }
}
