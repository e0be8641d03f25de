package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the peers can tell an orderer that its configuration has ended. */
class MissedUpdateScenarioTest extends ScriptedScenario {
  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "3, false", "3, true"})
  void remainingOrderersFetchTheRemovalOfTheOthers(int runningCount, boolean isRestarted) {
    startNetwork(Topology.createWithThreeOfSevenOrderersRemoved());
    List<Machine> remaining = machines.subList(0, 4);
    List<Machine> running = machines.subList(0, runningCount);
    network.addRule(
        (_, recipient, message, _) ->
            remaining.contains(recipient)
                    && (message.hasHeaderSignature() || message.hasChainStatus())
                ? SimulatedNetwork.Rule.DROP
                : 0,
        FOREVER_MS);
    workload.submitUpdate(machines.getLast());
    waitUntil(() -> machines.getLast().getEpoch() == 1);
    stopOrderers(machines.subList(runningCount, 7));
    events.runFor(1_000);
    assertThat(running).allMatch(machine -> machine.getEpoch() == 0);

    network.clearFaults();
    if (isRestarted) {
      stopOrderers(running);
      running.forEach(Machine::start);
    }

    waitUntil(() -> running.stream().allMatch(machine -> machine.getEpoch() == 1));
    orderBlocks(3);
  }

  /** The moved orderer still reaches the others, which therefore hear a quorum. */
  @Test
  void orderersLearnFromThePeersTheUpdateThatMovedItsOnlyHolder() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    stopOrderers(selectMachines(4));
    orderBlocks(1);
    Machine moved = machines.get(2);
    network.addRule(
        (sender, recipient, message, _) ->
            (sender.equals(moved) && message.hasHeaderSignature() && message.getEpoch() == 0)
                    || (recipient.equals(moved)
                        && sender.getTransportConfigurationNumber() < moved.getEpoch())
                ? SimulatedNetwork.Rule.DROP
                : 0,
        FOREVER_MS);
    workload.submitUpdate(moved);
    waitUntil(() -> moved.getEpoch() == 1);
    events.runFor(5_000);
    assertThat(selectMachines(1, 2)).allMatch(machine -> machine.getEpoch() == 0);

    waitUntil(() -> selectMachines(1, 2).stream().allMatch(machine -> machine.getEpoch() == 1));

    orderBlocks(3);
  }

  @Test
  void ordererThatMissedItsRemovalIsNotReadyAndSendsAtMostFourBlockRequestsPerSecond() {
    startNetwork(Topology.createWithThreeOfSevenOrderersRemoved());
    Machine removed = machines.getLast();
    network.addRule(
        (_, recipient, _, _) -> recipient.equals(removed) ? SimulatedNetwork.Rule.DROP : 0,
        FOREVER_MS);
    orderUpdate();
    orderBlocks(1);
    network.clearFaults();
    peers.setWithholdsBlocks(true);
    waitUntil(() -> removed.getTransportConfigurationNumber() == 1);
    orderBlocks(3);
    long requestCount = peers.getBlockRequestCount();

    events.runFor(60_000);

    assertThat(peers.getBlockRequestCount() - requestCount).isLessThanOrEqualTo(240);
    assertThat(removed.getStatus().isReady()).isFalse();
    orderBlocks(3);
  }

  @Test
  void isolatedOrdererLearnsUpdatesFromThePeers() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    Machine isolated = machines.getLast();
    network.addRule(
        (sender, recipient, _, _) ->
            (sender.equals(isolated) || recipient.equals(isolated))
                    && isolated.getTransportConfigurationNumber() < 2
                ? SimulatedNetwork.Rule.DROP
                : 0,
        FOREVER_MS);
    orderUpdate();
    orderUpdate();
    orderBlocks(3);

    waitUntil(() -> isolated.getHeight() == workload.getFinalHeight() && isolated.isCurrent());

    stopOrderers(selectMachines(3));
    orderBlocks(3);
  }
}
