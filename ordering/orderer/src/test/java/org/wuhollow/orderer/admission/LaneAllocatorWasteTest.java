package org.wuhollow.orderer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.protocol.PayloadWaste;

/**
 * Lane 2 offers 500 batches of one transaction a second. Four of the six organizations are a
 * majority.
 */
class LaneAllocatorWasteTest {
  private static final NetworkConfiguration GENESIS =
      TestNetworks.createGenesis(NetworkConfiguration.BFT, 4, limits -> limits);
  private static final int LANE_ID = 2;
  private static final LaneBatch BATCH = new LaneBatch(LANE_ID, 1, 3, 1, false);

  private final LaneAllocator allocator =
      new LaneAllocator(1, new OrdererMetrics(new SimpleMeterRegistry()));
  private boolean isAcknowledgedHere = true;
  private long nowMs;
  private long height;

  @Test
  void tinyWastedBatchesAreLimitedAlsoIfOthersAcknowledgeThem() {
    measureBatchRate(4, 3);
    assertThat(measureBatchRate(4, 5)).isBetween(125, 140);
    isAcknowledgedHere = false;
    assertThat(measureBatchRate(4, 5)).isBetween(125, 140);
  }

  @Test
  void halfOfTheOrganizationsCannotLimitALane() {
    assertThat(measureBatchRate(3, 10)).isEqualTo(500);
  }

  @Test
  void limitEndsAfterTheFlood() {
    measureBatchRate(6, 60);
    measureBatchRate(0, 20);
    assertThat(measureBatchRate(0, 5)).isEqualTo(500);
  }

  @Test
  void reportWithAnImpossibleHeightDoesNotSilenceItsOrganization() {
    for (int organizationId = 1; organizationId <= 6; organizationId++) {
      allocator.recordReport(organizationId, Long.MAX_VALUE, List.of());
      allocator.recordReport(organizationId, Long.MIN_VALUE, List.of());
    }
    measureBatchRate(4, 3);
    assertThat(measureBatchRate(4, 5)).isBetween(125, 140);
  }

  @Test
  void copiesOfWhatWaitedForAStallLimitNoLane() {
    measureBatchRate(0, 3);
    nowMs += 6_000;

    assertThat(measureBatchRate(6, 5)).isEqualTo(500);
    measureBatchRate(6, 3);
    assertThat(measureBatchRate(6, 5)).isBetween(125, 140);
  }

  @Test
  void gapInAnIdleNetworkAllowsNoWaste() {
    orderBatch(0);
    nowMs += 30_000;

    measureBatchRate(6, 3);
    assertThat(measureBatchRate(6, 5)).isBetween(125, 140);
  }

  private int measureBatchRate(int wasteReporterCount, int durationS) {
    long startHeight = height;
    for (long endMs = nowMs + 1000L * durationS; nowMs < endMs; nowMs += 2) {
      if (allocator.getDelayMs(LANE_ID, nowMs) == 0) {
        orderBatch(wasteReporterCount);
      }
      if (nowMs % 250 == 0) {
        allocator.updateLimits(GENESIS, new PeerProgress.Sample(0, 0), nowMs);
      }
    }
    return (int) (height - startHeight) / durationS;
  }

  private void orderBatch(int wasteReporterCount) {
    if (isAcknowledgedHere) {
      allocator.chargeBatch(BATCH, nowMs);
    }
    allocator.recordFinalBlock(++height, List.of(BATCH), nowMs);
    PayloadWaste waste = PayloadWaste.newBuilder().setHeight(height).setTransactionCount(1).build();
    for (int id = 1; id <= TestNetworks.ORGANIZATION_COUNT; id++) {
      allocator.recordReport(id, height, id <= wasteReporterCount ? List.of(waste) : List.of());
    }
  }
}
