package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererWait;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.orderer.VouchOutcome;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VouchRequest;

/** Orderers whose marker holders are absent, replaced or lying. */
class MarkerHolderScenarioTest extends ScriptedScenario {
  @Test
  void restoredOrderersWithoutOwnPeersWaitForTheOnlyPeerWithTheirBlocks() {
    startNetwork(Topology.createWithoutOwnPeers());
    int holderId = listPeerIds().getLast();
    listPeerIds().stream().filter(id -> id != holderId).forEach(id -> peers.setMaxHeight(id, 1));
    restoreAllAfterFurtherBlocks();
    peers.stopPeer(holderId, FOREVER_MS);

    machines.forEach(Machine::start);
    events.runFor(TIMEOUT_MS);
    workload.submitBundle(machines.getFirst(), () -> {});

    assertWaiting(Reason.OLD_DISK, List.of(holderId));
    peers.startAllPeers();
    orderBlocks(3);
  }

  @Test
  void bareQuorumWithoutOwnPeersResumesAndOrdersWithoutOneMembersPeers() {
    startNetwork(Topology.createWithoutOwnPeers());
    stopOrderers(machines);
    stopOwnPeers(5);

    startOrderers(1, 2, 3);

    orderBlocks(3);
  }

  /**
   * Member 2 lies, orderer 3 has one peer and is restored, and members 4 and 1 are down in turn.
   */
  @Test
  void memberThatDeniesMarkersHidesNoVoteOfAnOrdererWithOnePeer() {
    startNetwork(4, Topology.Change.NONE);
    reportFalseMarkers(2, 0);
    List.of(2, 3, 4)
        .forEach(member -> listOwnPeerIds(member).forEach(id -> peers.setMaxHeight(id, 1)));
    selectMachines(2, 3).forEach(Machine::takeBackup);
    stopMember(4);
    stopOwnPeers(3);
    workload.submitBundle(machines.getFirst(), () -> {});
    events.runFor(TIMEOUT_MS);
    stopOrderers(machines);
    selectMachines(2, 3).forEach(Machine::restoreBackup);
    peers.startAllPeers();
    stopMember(1);

    startOrderers(2, 3, 4);

    waitUntil(machines.getLast()::isCurrent);
    workload.submitBundle(machines.getLast(), () -> {});
    waitUntil(() -> machines.getLast().getHeight() == 2);
  }

  @Test
  void memberThatInventsMarkersDoesNotKeepAQuorumWaiting() {
    startNetwork(4, Topology.Change.NONE);
    reportFalseMarkers(4, Long.MAX_VALUE);
    Machine liar = machines.getLast();
    network.addRule(
        (sender, _, message, _) ->
            sender.equals(liar) && !message.hasSuspensionResponse()
                ? SimulatedNetwork.Rule.DROP
                : 0,
        FOREVER_MS);
    stopOrderers(machines);

    machines.forEach(Machine::start);

    orderBlocks(3);
    assertThat(selectMachines(1, 2, 3)).allMatch(Machine::hasActiveMarkers);
  }

  @Test
  void memberThatInventsMarkersDoesNotPreventAVouch() {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(selectMachines(4));
    stopMember(1);
    reportFalseMarkers(2, 7);
    startOrderers(1);
    events.runFor(TIMEOUT_MS);

    assertThat(machines.getFirst().getStatus().currentWait().reason())
        .isEqualTo(Reason.MARKER_PEERS);
    assertThat(vouchForOrderer1()).isEqualTo(new VouchOutcome.Accepted());
    orderBlocks(3);
  }

  @Test
  void oneForeignHolderOfAnAuthenticMarkerRefutesAVouch() {
    startNetwork(4, Topology.Change.NONE);
    restoreAllAfterFurtherBlocks();
    int holderId = MarkerProtocol.listHolderPeerIds(topology.getGenesis(), 1).getLast();
    listPeerIds().stream()
        .filter(id -> id != holderId)
        .forEach(id -> peers.stopPeer(id, FOREVER_MS));
    startOrderers(1);
    events.runFor(TIMEOUT_MS);

    assertThat(vouchForOrderer1()).isEqualTo(new VouchOutcome.OldDisk(List.of("peer" + holderId)));
  }

  @Test
  void vouchOutlastsAFetchedUpdate() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    orderUpdateWithoutOrderer1();
    stopOrderers(selectMachines(4));
    listPeerIds().forEach(peers::eraseMarker);

    startOrderers(1);
    machines.getFirst().call(Orderer::vouchForDisk);

    orderBlocks(1);
  }

  /** rejoin-epochs.pml forks if a provisional marker counts in a later epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordererWithProvisionalMarkersAtAMissedUpdateNeedsAFurtherOrdererOrAVouch(boolean isVouched) {
    missUpdateWithProvisionalMarkers();
    stopOrderers(selectMachines(4));

    startOrderers(1);

    events.runFor(TIMEOUT_MS);
    assertThat(machines.getFirst().getStatus().currentWait().reason()).isEqualTo(Reason.ORDERERS);
    assertThat(machines.getFirst().getStatus().awaitedOrdererIds()).containsExactly(4);
    if (isVouched) {
      assertThat(vouchForOrderer1()).isEqualTo(new VouchOutcome.Accepted());
    } else {
      startOrderers(4);
    }
    orderBlocks(1);
  }

  @Test
  void ordererThatNoStoppedPeerCanConfirmAsksForAVouch() {
    missUpdateWithProvisionalMarkers();
    workload.submitBundle(machines.getLast(), () -> {});
    events.runFor(3_000);
    stopOrderers(selectMachines(4));
    machines.getLast().eraseDisk();
    int stoppedPeerId = listOwnPeerIds(4).getFirst();
    peers.stopPeer(stoppedPeerId, FOREVER_MS);

    startOrderers(1, 4);

    events.runFor(TIMEOUT_MS);
    assertThat(machines.getFirst().getStatus().currentWait())
        .isEqualTo(new OrdererWait(Reason.LOST_STATE, List.of(stoppedPeerId)));
    peers.startAllPeers();
    events.runFor(TIMEOUT_MS);
    assertThat(machines.getFirst().getStatus().currentWait())
        .isEqualTo(new OrdererWait(Reason.LOST_STATE, List.of()));
    assertThat(vouchForOrderer1()).isEqualTo(new VouchOutcome.Accepted());
    orderBlocks(1);
  }

  private void missUpdateWithProvisionalMarkers() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    orderUpdateWithoutOrderer1();
    OptionalMarker.Builder provisional = createMarker(0).toBuilder();
    provisional.getMarkerBuilder().setIsProvisional(true);
    listPeerIds().forEach(id -> peers.setFalseMarker(id, provisional.build()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
  void quorumResumesWithoutTwoOrderersAndThePeersOfAnyMember(int organizationId) {
    startNetwork(7, Topology.Change.NONE);
    stopOrderers(machines);
    stopOwnPeers(organizationId);

    startOrderers(1, 2, 3, 4, 5);

    orderBlocks(1);
  }

  /** Members 2 and 1 lie, and 3 and 4 miss the vote. No periodic write follows it. */
  @Test
  void snapshotWithoutItsOwnPeersIsExposedDespiteTwoLiars() {
    startNetwork(7, Topology.Change.NONE);
    List.of(1, 2).forEach(member -> reportFalseMarkers(member, 0));
    List.of(3, 4).forEach(this::stopMember);
    Machine restored = machines.get(4);
    orderBlocks(1);
    restored.takeBackup();
    restored.runAfterNextCommitVote(() -> stopOrderers(machines));
    workload.submitBundle(machines.getFirst(), () -> {});
    waitUntil(() -> !restored.isCurrent());
    events.runFor(1_000);
    restored.restoreBackup();
    peers.startAllPeers();
    stopOwnPeers(5);

    startOrderers(1, 2, 3, 4, 5);

    events.runFor(TIMEOUT_MS);
    assertThat(restored.getStatus().currentWait())
        .isEqualTo(new OrdererWait(Reason.OLD_DISK, listOwnPeerIds(5)));
  }

  @Test
  void bareQuorumOrdersWithoutAnyFurtherPeerOfAMemberWithSeveral() {
    startNetwork(4, Topology.Change.NONE);
    stopMember(3);

    for (int organizationId : List.of(1, 2, 4)) {
      for (int peerId : listOwnPeerIds(organizationId)) {
        peers.stopPeer(peerId, FOREVER_MS);
        orderBlocks(1);
        assertThat(selectMachines(1, 2, 4)).allMatch(Machine::hasActiveMarkers);
        peers.stopPeer(peerId, 0);
      }
    }
  }

  /** Its only marker of the new epoch would be at the new peer, which then loses it. */
  @Test
  void ordererWithNewPeersVotesOnlyOnceOtherMembersKnowThat() {
    startNetwork(4, Topology.Change.REPLACE_PEERS);
    stopMember(4);
    int foreignHolderId =
        MarkerProtocol.listHolderPeerIds(topology.getGenesis(), 1).stream()
            .filter(listOwnPeerIds(2)::contains)
            .findFirst()
            .orElseThrow();
    peers.stopPeer(foreignHolderId, FOREVER_MS);
    orderUpdate();

    assertNothingIsOrdered();

    assertThat(machines.getFirst().getStatus().currentWait().peerIds()).contains(foreignHolderId);
    peers.stopPeer(foreignHolderId, 0);
    orderBlocks(1);
  }

  @Test
  void restoredOrdererThatVotedWithItsNewPeersDoesNotPassForOneThatMissedThem() {
    startNetwork(4, Topology.Change.REPLACE_PEERS);
    machines.getFirst().takeBackup();
    stopOrderers(selectMachines(4));
    orderUpdate();
    workload.submitBundle(machines.getFirst(), () -> {});
    waitUntil(() -> workload.getFinalHeight() == 3);
    stopOrderers(selectMachines(1));
    machines.getFirst().restoreBackup();
    peers.eraseMarker(topology.configurations().getLast().getPeers(1).getFirst().getId());

    startOrderers(1);

    assertThat(events.runUntil(machines.getFirst()::isCurrent, TIMEOUT_MS)).isFalse();
    assertThat(machines.getFirst().getStatus().awaitedOrdererIds()).containsExactly(4);
  }

  /** marker-limits.pml shows that a vote in this state would allow a fork. */
  @ParameterizedTest
  @ValueSource(strings = {"peers", "orderer", "vouch"})
  void bareQuorumWithoutThePeersOfTwoMembersWaitsForTheRemedy(String remedy) {
    startNetwork(4, Topology.Change.NONE);
    stopMember(4);
    stopOwnPeers(2);

    assertNothingIsOrdered();

    OrdererWait wait = machines.get(1).getStatus().currentWait();
    assertThat(wait.reason()).isEqualTo(Reason.MARKER_WRITES);
    assertThat(wait.peerIds())
        .containsAll(listOwnPeerIds(2))
        .containsAll(listOwnPeerIds(4))
        .hasSize(listOwnPeerIds(2).size() + listOwnPeerIds(4).size());
    assertThat(machines.get(1).getStatus().isReady()).isFalse();
    switch (remedy) {
      case "peers" -> peers.startAllPeers();
      case "orderer" -> startOrderers(4);
      default -> machines.forEach(machine -> machine.call(Orderer::vouchForDisk));
    }
    orderBlocks(3);
  }

  private VouchOutcome vouchForOrderer1() {
    List<VouchOutcome> outcomes = new ArrayList<>();
    machines
        .getFirst()
        .call(orderer -> outcomes.add(orderer.acceptVouch(VouchRequest.getDefaultInstance())));
    return outcomes.getFirst();
  }

  private void assertNothingIsOrdered() {
    long height = workload.getFinalHeight();
    workload.submitBundle(machines.getFirst(), () -> {});
    events.runFor(TIMEOUT_MS);
    assertThat(workload.getFinalHeight()).isEqualTo(height);
  }

  private void orderUpdateWithoutOrderer1() {
    stopOrderers(selectMachines(1));
    events.runFor(3_000);
    workload.submitUpdate(machines.getLast());
    events.runFor(3_000);
    assertThat(machines.getLast().getEpoch()).isOne();
  }

  private void stopMember(int organizationId) {
    stopOrderers(selectMachines(organizationId));
    stopOwnPeers(organizationId);
  }

  private void reportFalseMarkers(int organizationId, long epoch) {
    OptionalMarker marker = createMarker(epoch);
    machines.get(organizationId - 1).setFalseMarker(marker);
    listOwnPeerIds(organizationId).forEach(id -> peers.setFalseMarker(id, marker));
  }
}
