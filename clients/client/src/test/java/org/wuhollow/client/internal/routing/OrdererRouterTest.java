package org.wuhollow.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.SimulatedEventLoop;
import org.wuhollow.client.TestConfigurations;

class OrdererRouterTest {
  @Test
  void oneOrdererCannotReportAQueueForTheNetwork() {
    var loop = new SimulatedEventLoop();
    var router = new OrdererRouter(loop, /* connector= */ null, new SplittableRandom(1));
    router.updateOrderers(TestConfigurations.GENESIS.getOrderers(), "", 0);

    router.getOrderers().get(0).recordQueueTime(60_000);
    assertThat(router.getReportedQueueMs(/* maxFaultyCount= */ 1)).isZero();

    router.getOrderers().get(1).recordQueueTime(400);
    assertThat(router.getReportedQueueMs(/* maxFaultyCount= */ 1)).isEqualTo(400);

    loop.advanceTime(2_000);
    assertThat(router.getReportedQueueMs(/* maxFaultyCount= */ 1)).isZero();
  }
}
