package org.wuhollow.orderer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.orderer.runtime.OrdererMetrics;

/** Simulates seven lanes, and peers that commit at most 20,000 transactions a second. */
class LaneAllocatorLagTest {
  private static final NetworkConfiguration GENESIS =
      TestNetworks.createGenesis(NetworkConfiguration.BFT, 7, limits -> limits);
  private static final int PEER_RATE = 20_000;
  private static final int STEP_MS = 10;

  private final LaneAllocator allocator =
      new LaneAllocator(1, new OrdererMetrics(new SimpleMeterRegistry()));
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

    runLanes(new int[] {19_000}, 20_000);

    assertThat(deferralCounts).containsOnly(0);
  }

  /** Returns the highest lag. */
  private long runLanes(int[] rates, long durationMs) {
    long maxLagMs = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += STEP_MS) {
      for (int laneId = 0; laneId < rates.length; laneId++) {
        int count = rates[laneId] * STEP_MS / 1000;
        if (allocator.getDelayMs(laneId + 1, nowMs) > 0) {
          deferralCounts[laneId]++;
        } else {
          allocator.chargeBatch(
              new LaneBatch(laneId + 1, count, 250 * count, count / 10, false), nowMs);
          backlogCount += count;
        }
      }
      backlogCount = Math.max(0, backlogCount - PEER_RATE * STEP_MS / 1000);
      long lagMs = backlogCount * 1000 / PEER_RATE;
      maxLagMs = Math.max(maxLagMs, lagMs);
      if (nowMs % 250 == 240) {
        allocator.updateLimits(GENESIS, new PeerProgress.Sample(lagMs, PEER_RATE), nowMs);
      }
    }
    return maxLagMs;
  }
}
