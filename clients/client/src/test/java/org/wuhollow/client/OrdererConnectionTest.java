package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import org.junit.jupiter.api.Test;

class OrdererConnectionTest extends SimulatedClientTest {
  @Test
  void keepsOnlyTheConnectionInUseAndReopensAnotherForAFailover() {
    FakeOrderer preferred = network.getOrderer(101);
    preferred.kill();
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    preferred.restart();

    assertAllCommitted(
        network.runLoad(client, 900, 10, index -> createIncrement("b" + index)), 100);
    assertThat(network.getOrderers())
        .map(FakeNode::countOpenSessions)
        .containsExactly(1L, 0L, 0L, 0L);

    preferred.kill();
    runExpecting(Outcome.Committed.class, createIncrement("c"));
    assertThat(network.getOrderer(103).countOpenSessions()).isOne();
  }
}
