package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Phase;

/** The operator vouches at an orderer that has not yet fetched the update which added it. */
class AddedOrdererVouchScenarioTest extends ScriptedScenario {
  @Test
  void vouchBeforeTheCatchUpCountsForALostBatch() {
    startNetwork(4, Topology.Change.REPLACE_ORDERER);
    orderUpdate();
    orderBlocks(1);
    Machine added = machines.getLast();
    List<Machine> members = selectMachines(1, 2, 3, 5);
    loseBatch();
    waitUntil(() -> members.stream().allMatch(ScriptedScenario::isWaitingForBatch));
    stopOrderers(List.of(added));
    added.eraseDisk();
    network.addRule(
        (_, _, message, _) -> message.hasBlockResponse() ? SimulatedNetwork.Rule.DROP : 0,
        FOREVER_MS);
    added.start();
    waitUntil(() -> added.getTransportConfigurationNumber() == 1);
    assertThat(added.getEpoch()).isZero();

    continueFromPeers(members);
    network.clearFaults();

    waitUntil(() -> members.stream().allMatch(machine -> machine.getStatus().isReady()));
    orderBlocks(3);
  }

  /** The operators give up a decision, but no block. */
  @Override
  List<Invariant> createInvariants() {
    return List.of(new BlockAgreement(), workload);
  }

  /** Only one follower, which lacks the prepared batch, keeps its disk. */
  private void loseBatch() {
    int followerId = machines.getFirst().getLeaderId() == 3 ? 2 : 3;
    network.addRule(
        (_, recipient, message, body) ->
            message.hasPayloadResponse()
                    || (message.hasBatch() && recipient.getOrdererId() == followerId)
                    || (body instanceof Message.Vote vote
                        && vote.statement().phase() == Phase.COMMIT)
                ? SimulatedNetwork.Rule.DROP
                : 0,
        FOREVER_MS);
    workload.submitBundle(machines.getFirst(), () -> {});
    events.runFor(1_000);
    selectMachines(1, 2, 3, 5).stream()
        .filter(machine -> machine.getOrdererId() != followerId)
        .forEach(this::replaceDisk);
    network.clearFaults();
  }
}
