package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import org.junit.jupiter.api.Test;

class BundlingTest extends SimulatedClientTest {
  private void runSmallLoad(long maxLatencyMs) {
    assertAllCommitted(
        network.runLoad(client, 200, 200, index -> createIncrement("k" + index)), maxLatencyMs);
  }

  @Test
  void followsTheOwnPeersAdviceUpToALimit() {
    network.getPeer(11).bundlingWindowMs = Integer.MAX_VALUE;
    runSmallLoad(400);
    assertThat(ledger.orderedBundles).hasSizeLessThan(10);
  }

  @Test
  void ignoresTheAdviceOfOtherOrganizations() {
    network.getPeer(31).bundlingWindowMs = 250;
    runSmallLoad(100);
    assertThat(ledger.orderedBundles).hasSizeGreaterThan(100);
  }

  @Test
  void neverDelaysACallerThatWaitsForEachResult() {
    network.getPeer(11).bundlingWindowMs = 250;
    for (int index = 0; index < 5; index++) {
      assertThat(network.run(client, createIncrement("k" + index)).latencyMs()).isLessThan(100);
    }
  }
}
