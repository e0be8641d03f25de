package org.wuhollow.orderer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.replication.BatchDescriptor;

/**
 * Lane 2 offers 500 batches of one transaction a second. Four of the six organizations are a
 * majority.
 */
class WasteThrottleTest {
  private static final NetworkConfiguration GENESIS =
      TestNetworks.createGenesis(NetworkConfiguration.BFT, 4, limits -> limits);
  private static final int LANE_ID = 2;
  private static final BatchDescriptor BATCH =
      BatchDescriptor.newBuilder()
          .setLaneId(LANE_ID)
          .setTransactionCount(1)
          .setSizeBytes(3)
          .build();

  private final WasteThrottle throttle = new WasteThrottle(1);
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
      throttle.recordReport(organizationId, Long.MAX_VALUE, List.of());
      throttle.recordReport(organizationId, Long.MIN_VALUE, List.of());
    }
    measureBatchRate(4, 3);
    assertThat(measureBatchRate(4, 5)).isBetween(125, 140);
  }

  private int measureBatchRate(int wasteReporterCount, int durationS) {
    long startHeight = height;
    for (long endMs = nowMs + 1000L * durationS; nowMs < endMs; nowMs += 2) {
      if (throttle.getDelayMs(LANE_ID, nowMs) == 0) {
        orderBatch(wasteReporterCount);
      }
      if (nowMs % 250 == 0) {
        throttle.updateLimits(GENESIS, nowMs);
      }
    }
    return (int) (height - startHeight) / durationS;
  }

  private void orderBatch(int wasteReporterCount) {
    if (isAcknowledgedHere) {
      throttle.chargeBatch(BATCH, nowMs);
    }
    throttle.recordFinalBlock(++height, List.of(BATCH), nowMs);
    PayloadWaste waste = PayloadWaste.newBuilder().setHeight(height).setTransactionCount(1).build();
    for (int id = 1; id <= TestNetworks.ORGANIZATION_COUNT; id++) {
      throttle.recordReport(id, height, id <= wasteReporterCount ? List.of(waste) : List.of());
    }
  }
}
