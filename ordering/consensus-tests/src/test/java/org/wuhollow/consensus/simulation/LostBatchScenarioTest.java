package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.orderer.OrdererWait;
import org.wuhollow.orderer.OrdererWait.Reason;

/** Orderers 1 to 3 prepare a batch that orderer 4 lacks, and then lose their disks. */
class LostBatchScenarioTest extends ScriptedScenario {
  private boolean areCommitsDropped = true;
  private int headerSignatureCount;

  @BeforeEach
  void prepareBatchWithoutOrderer4() {
    startNetwork(4, Topology.Change.NONE);
    network.addRule(
        (_, recipient, message, body) -> {
          headerSignatureCount += message.getHeaderSignature().getHeight() == 2 ? 1 : 0;
          boolean isCommit =
              body instanceof Message.Vote vote && vote.statement().phase() == Phase.COMMIT;
          boolean carriesBatch =
              message.hasPayloadResponse()
                  || (message.hasBlockResponse() && recipient.getHeight() > 0)
                  || message.getBlockResponse().getBlocksCount() > 1
                  || (message.hasBatch() && recipient.getOrdererId() == 4);
          return carriesBatch || (isCommit && areCommitsDropped) ? SimulatedNetwork.Rule.DROP : 0;
        },
        FOREVER_MS);
    workload.submitBundle(machines.getFirst(), () -> {});
    events.runFor(1_000);
  }

  @Test
  void replacedOrdererIsReadyOnlyWithThePreparedBatch() {
    listPeerIds().forEach(id -> peers.setMaxHeight(id, 1));
    replaceDisk(machines.getFirst());
    areCommitsDropped = false;

    assertThat(events.runUntil(machines.getFirst()::isCurrent, TIMEOUT_MS)).isFalse();

    network.clearFaults();
    waitUntil(machines.getFirst()::isCurrent);
    assertThat(machines.getFirst().getHeight()).isEqualTo(2);
  }

  @Test
  void batchWithoutAnyCopyIsReportedAndCanBeGivenUpWithoutASignedHeader() throws IOException {
    selectMachines(1, 2, 3).forEach(this::replaceDisk);
    areCommitsDropped = false;

    events.runFor(10 * TIMEOUT_MS);

    assertThat(headerSignatureCount).isZero();
    for (Machine machine : machines) {
      assertThat(machine.getStatus().currentWait())
          .isEqualTo(new OrdererWait(Reason.BATCH, List.of()));
      assertThat(machine.getStatus().isReady()).isFalse();
    }
    network.clearFaults();
    stopOrderers(machines);
    for (Machine machine : machines) {
      machine.getDisk().deleteRecursively(Path.of("/data/consensus"));
    }
    machines.forEach(Machine::start);
    continueFromPeers();
    orderBlocks(3);
  }

  @Test
  void continuationFromThePeersGivesUpTheBatchOnceEveryOperatorHasVouched() {
    loseBatch();

    continueFromPeers(selectMachines(1, 2, 3));
    events.runFor(TIMEOUT_MS);
    assertThat(machines).noneMatch(Machine::hasDiskLostMarker);
    assertThat(machines).allMatch(ScriptedScenario::isWaitingForBatch);

    continueFromPeers(selectMachines(4));
    waitUntil(() -> machines.stream().allMatch(machine -> machine.getStatus().isReady()));
    orderBlocks(3);
  }

  @Test
  void ordererThatMissesTheAgreementKeepsTheOthersFromVotingUntilTheNextVouch() {
    loseBatch();
    Machine partitioned = machines.getLast();
    network.addRule(
        (_, recipient, _, _) -> recipient.equals(partitioned) ? SimulatedNetwork.Rule.DROP : 0,
        FOREVER_MS);

    continueFromPeers();
    events.runFor(TIMEOUT_MS);

    assertThat(selectMachines(1, 2, 3)).allMatch(Machine::hasDiskLostMarker);
    stopOrderers(List.of(partitioned));
    partitioned.eraseDisk();
    network.clearFaults();
    partitioned.start();
    continueFromPeers();
    orderBlocks(3);
  }

  @Test
  void batchThatOnlyThePeersHoldIsFetchedFromThem() {
    areCommitsDropped = false;

    waitUntil(() -> workload.getFinalHeight() == 2);

    waitUntil(() -> machines.getLast().getHeight() == 2);
  }

  /** The operators give up a decision, but no block. */
  @Override
  List<Invariant> createInvariants() {
    return List.of(new BlockAgreement(), workload);
  }

  private void loseBatch() {
    selectMachines(1, 2, 3).forEach(this::replaceDisk);
    network.clearFaults();
    waitUntil(() -> machines.stream().allMatch(ScriptedScenario::isWaitingForBatch));
  }
}
