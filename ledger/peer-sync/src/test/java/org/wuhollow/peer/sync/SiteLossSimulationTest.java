package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.peer.sync.DeliverySimulation.Measurement;
import org.wuhollow.peer.sync.DeliverySimulation.Placement;

/** Ordering continues in this model, so each delay is that of delivery alone. */
class SiteLossSimulationTest {
  @ParameterizedTest
  @CsvSource({
    "14, 4, 0, 100",
    "14, 6, 1, 500",
    "14, 12, 3, 500",
    "60, 4, 2, 100",
    "60, 24, 2, 500"
  })
  void otherSitesKeepTheirBlocksWhileOneIsLostAndReturns(
      int organizationCount, int siteCount, int lostSite, long maxDelayMs) {
    var network =
        new DeliverySimulation(organizationCount, lostSite, Placement.spreadOver(siteCount, 4));
    network.runIdleStart();
    network.events.runFor(3_000);

    network.cutPower("site" + lostSite);
    Measurement loss = network.measureFor(20_000);
    network.restorePower();
    Measurement recovery = network.measureFor(60_000);

    assertThat(loss.deliveryMaxMs()).isLessThan(maxDelayMs);
    assertThat(loss.maxOrdererStreamCount()).isLessThanOrEqualTo(3);
    assertThat(loss.unreadyPeerCount()).isZero();
    assertThat(recovery.deliveryMaxMs()).isLessThan(1_000);
    assertThat(recovery.unreadyPeerCount()).isZero();
  }
}
