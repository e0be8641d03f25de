package org.wuhollow.orderer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.replication.BatchDescriptor;

/** Simulates seven lanes, and peers that commit at most 20,000 transactions a second. */
class LaneThrottleTest {
  private static final int PEER_RATE = 20_000;
  private static final int STEP_MS = 10;

  private final LaneThrottle throttle = new LaneThrottle();
  private final long[] deferralCounts = new long[7];
  private long nowMs;
  private long backlogCount;

  @Test
  void twoFloodingLanesGetOnlyTheSpareCapacity() {
    int[] rates = {1_000, 1_000, 2_000, 2_000, 2_000, 100_000, 100_000};
    runLanes(rates, 10_000);

    assertThat(runLanes(rates, 120_000)).as("highest lag in ms").isLessThan(500);
    assertThat(deferralCounts).startsWith(0, 0, 0, 0, 0);
  }

  @Test
  void evenOverloadIsLeftToTheAdmissionThrottle() {
    int[] rates = {3_000, 3_000, 4_000, 4_000, 4_000, 5_000, 6_000};
    runLanes(rates, 1_000);
    Arrays.fill(deferralCounts, 0);
    runLanes(rates, 20_000);

    assertThat(deferralCounts).containsOnly(0);
  }

  @Test
  void singleLaneIsNotLimitedWhileThePeersKeepUp() {
    runLanes(new int[] {19_000}, 3_000);
    Arrays.fill(deferralCounts, 0);
    runLanes(new int[] {19_000}, 20_000);

    assertThat(deferralCounts).containsOnly(0);
  }

  /** Returns the highest lag. */
  private long runLanes(int[] rates, long durationMs) {
    long maxLagMs = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += STEP_MS) {
      for (int laneId = 0; laneId < rates.length; laneId++) {
        int count = rates[laneId] * STEP_MS / 1000;
        if (throttle.getDelayMs(laneId, nowMs) > 0) {
          deferralCounts[laneId]++;
        } else {
          throttle.chargeBatch(
              BatchDescriptor.newBuilder().setLaneId(laneId).setTransactionCount(count).build(),
              nowMs);
          backlogCount += count;
        }
      }
      backlogCount = Math.max(0, backlogCount - PEER_RATE * STEP_MS / 1000);
      long lagMs = backlogCount * 1000 / PEER_RATE;
      maxLagMs = Math.max(maxLagMs, lagMs);
      if (nowMs % 250 == 240) {
        throttle.updateLimit(new PeerProgress.Sample(lagMs, PEER_RATE), 2, nowMs);
      }
    }
    return maxLagMs;
  }
}
