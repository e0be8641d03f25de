package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.orderer.OrdererWait.Reason;

class IsolationScenarioTest extends ScriptedScenario {
  @Test
  void ordererIsNotReadyWhileItHearsNoOtherOrderer() {
    startNetwork(4, Topology.Change.NONE);
    Machine isolated = machines.getLast();
    network.addRule(
        (_, recipient, _, _) -> recipient.equals(isolated) ? SimulatedNetwork.Rule.DROP : 0,
        FOREVER_MS);

    events.runFor(TIMEOUT_MS);

    assertThat(machines)
        .filteredOn(machine -> !machine.getStatus().isReady())
        .containsExactly(isolated);
    assertThat(isolated.getStatus().currentWait().reason()).isEqualTo(Reason.ISOLATED);
    assertThat(isolated.getStatus().awaitedOrdererIds()).containsExactly(1, 2, 3);
    network.clearFaults();
    waitUntil(() -> isolated.getStatus().isReady());
  }

  @Test
  void reconnectedOrdererFetchesFromThePeersWhatNoOrdererSupplies() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    Machine isolated = machines.getLast();
    network.addRule(
        (_, recipient, _, _) -> recipient.equals(isolated) ? SimulatedNetwork.Rule.DROP : 0,
        FOREVER_MS);
    // The others then no longer have the decisions of its epoch.
    orderUpdate();
    orderBlocks(3);

    network.clearFaults();
    network.addRule(
        (_, _, message, _) -> message.hasBlockResponse() ? SimulatedNetwork.Rule.DROP : 0,
        FOREVER_MS);

    waitUntil(() -> isolated.getHeight() == workload.getFinalHeight());
    stopOrderers(selectMachines(3));
    orderBlocks(3);
  }
}
