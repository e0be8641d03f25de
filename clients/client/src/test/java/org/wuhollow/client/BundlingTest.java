package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.Failure;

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

  @Test
  void submitsReservedDebitsAlthoughMostOfTheirBundleIsRefused() {
    ledger.hasDebitKeys = true;
    FakePeer bankPeer = network.getPeer(21);
    runExpecting(Outcome.Committed.class, FakeNetwork.createIncrement("first", "guard", "2"));
    bankPeer.proposalCount = 0;
    bankPeer.scriptedFailures.addAll(Collections.nCopies(195, Failure.Code.KEY_BUSY));

    var futures =
        IntStream.range(0, 200)
            .mapToObj(index -> FakeNetwork.createIncrement("k" + index, "guard", "2"))
            .map(operation -> network.submit(client, operation))
            .toList();

    assertAllCommitted(futures.stream().map(loop::await).toList(), 1_000);
    assertThat(bankPeer.proposalCount).isEqualTo(200 + 195);
  }
}
