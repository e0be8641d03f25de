package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.SimulatedClientTest.assertAllCommitted;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AdvisedWindowTest {
  /** A window of 50 ms has 200 or 300 operations, and a bundle at most 250. */
  @ParameterizedTest
  @CsvSource({"4000, 20", "6000, 24"})
  void busyClientFollowsTheAdviceUntilABundleIsFull(int rate, int expectedBundleCount) {
    var network = new TimedNetwork(4, /* clientCount= */ 1, /* bundlingWindowMs= */ 50, 1);
    network.runLoad(rate, 1);
    int earlierBundleCount = network.network.ledger.orderedBundles.size();

    assertAllCommitted(network.runLoad(rate, 1), 1_000);

    assertThat(network.network.ledger.orderedBundles.size() - earlierBundleCount)
        .isBetween(expectedBundleCount, expectedBundleCount + 6);
  }
}
