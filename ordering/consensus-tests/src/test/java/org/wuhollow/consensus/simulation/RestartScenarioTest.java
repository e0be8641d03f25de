package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.orderer.catchup.DiscardedChain;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.testsupport.ExpectedFailure;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Scripted restarts and restores. */
class RestartScenarioTest extends ScriptedScenario {
  @ParameterizedTest
  @CsvSource({"1, NONE", "4, NONE", "1, TWO_LIMIT_UPDATES", "4, TWO_LIMIT_UPDATES"})
  void restoredOrderersContinueFromThePeers(int ordererCount, Topology.Change change) {
    startNetwork(ordererCount, change);
    machines.forEach(Machine::takeBackup);
    topology.updates().forEach(_ -> orderUpdate());
    orderBlocks(40);
    stopOrderers(machines);
    machines.forEach(Machine::restoreBackup);

    machines.forEach(Machine::start);
    if (ordererCount > 1 && !topology.updates().isEmpty()) {
      // No orderer has any state of the last epoch, which equals the loss of all disks.
      assertWaiting(Reason.OLD_DISK, List.of());
      continueFromPeers();
    }

    orderBlocks(3);
  }

  @Test
  void restoredOrderersVerifyThePeersHeadsWithTheirOwnUpdates() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    machines.forEach(Machine::takeBackup);
    topology.updates().forEach(_ -> orderUpdate());
    orderBlocks(5);
    NetworkConfiguration latest = topology.configurations().getLast();
    stopOrderers(machines);
    machines.forEach(Machine::restoreBackup);
    machines.forEach(machine -> machine.recordConfiguration(latest));
    peers.setWithholdsUpdates(true);

    machines.forEach(Machine::start);

    assertWaiting(Reason.OLD_DISK, List.of());
    continueFromPeers();
    orderBlocks(3);
  }

  @Test
  void restoredOrderersTakeUnknownUpdatesFromThePeersBlocks() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    restoreAllAfterUpdatesThatThePeersWithhold();

    machines.forEach(Machine::start);
    continueFromPeers();

    orderBlocks(3);
  }

  /** A single signature of the head is by a key that the restored orderers know. */
  @Test
  void continuationWaitsForARunningPeerWhoseHeadCannotBeVerified() {
    startNetwork(Topology.createWithTwoReplacedOrderers());
    restoreAllAfterUpdatesThatThePeersWithhold();
    SignedHeader head = peers.getBlock(workload.getFinalHeight()).getSignedHeader();
    SignedHeader unverifiable =
        head.toBuilder().clearSignatures().addSignatures(head.getSignatures(0)).build();
    listPeerIds().forEach(id -> peers.setFalseHead(id, unverifiable));
    peers.setWithholdsBlocks(true);

    machines.forEach(Machine::start);
    continueFromPeers();

    assertWaiting(Reason.PEER_BLOCKS, listPeerIds());
    peers.setWithholdsBlocks(false);
    waitUntil(() -> machines.getFirst().getHeight() == workload.getFinalHeight());
  }

  @Test
  void snapshotsSignNoBlockBelowAHeadOfAnUnknownConfiguration() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    restoreAllAfterUpdatesThatThePeersWithhold();
    listPeerIds().forEach(id -> peers.setFalseMarker(id, createMarker(0)));
    peers.setWithholdsBlocks(true);

    machines.forEach(Machine::start);

    assertWaiting(Reason.PEER_BLOCKS, listPeerIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inventedHeadOfALaterConfigurationDoesNotKeepIntactDisksWaiting(boolean isVouched) {
    ScriptedScenario other = new ScriptedScenario() {};
    other.startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    other.orderUpdate();
    other.orderBlocks(9);
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    SignedHeader head = other.peers.getBlock(11).getSignedHeader();
    peers.setFalseHead(listPeerIds().getLast(), head.toBuilder().clearSignatures().build());
    if (isVouched) {
      listPeerIds().forEach(peers::eraseMarker);
    }

    startOrderers(1, 2, 3);
    if (isVouched) {
      machines.forEach(machine -> machine.call(Orderer::vouchForDisk));
    }

    orderBlocks(3);
  }

  private void restoreAllAfterUpdatesThatThePeersWithhold() {
    machines.forEach(Machine::takeBackup);
    topology.updates().forEach(_ -> orderUpdate());
    orderBlocks(5);
    stopOrderers(machines);
    machines.forEach(Machine::restoreBackup);
    peers.setWithholdsUpdates(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void restoredOrderersWaitForTheOnlyPeerWithTheirBlocks(int ordererCount) {
    startNetwork(ordererCount, Topology.Change.NONE);
    int holderId = listPeerIds().getLast();
    listPeerIds().stream().filter(id -> id != holderId).forEach(id -> peers.setMaxHeight(id, 1));
    restoreAllAfterFurtherBlocks();
    peers.stopPeer(holderId, FOREVER_MS);

    machines.forEach(Machine::start);

    assertWaiting(Reason.OLD_DISK, List.of(holderId));
    machines.getFirst().call(orderer -> assertThat(orderer.vouchForDisk()).isFalse());
    peers.startAllPeers();
    orderBlocks(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void emptyDisksStartNoNewNetworkWithoutThePeers(int ordererCount) {
    startNetwork(ordererCount, Topology.Change.NONE);
    orderBlocks(40);
    stopOrderers(machines);
    machines.forEach(Machine::eraseDisk);
    listPeerIds().forEach(id -> peers.stopPeer(id, FOREVER_MS));

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, listPeerIds());
    peers.startAllPeers();
    peers.stopPeer(listPeerIds().getLast(), FOREVER_MS);
    assertWaiting(Reason.OLD_DISK, List.of(listPeerIds().getLast()));
    continueFromPeers();
    orderBlocks(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void emptyNodesStartNoSecondChainWithoutTheLastPeer(int ordererCount) {
    startNetwork(ordererCount, Topology.Change.NONE);
    int holderId = topology.getGenesis().getPeers(1).getLast().getId();
    stopOrderers(machines);
    events.runFor(1_000);
    machines.forEach(Machine::eraseDisk);
    for (int peerId : listPeerIds()) {
      if (peerId != holderId) {
        peers.setMaxHeight(peerId, 0);
        peers.eraseMarker(peerId);
      }
    }
    peers.stopPeer(holderId, FOREVER_MS);

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(holderId));
  }

  /** Only the other orderers had the markers of the forgotten votes. */
  @Test
  void orderersWithoutMarkersDoNotReplaceASilentPeer() throws IOException {
    startNetwork(4, Topology.Change.NONE);
    int holderId = topology.getGenesis().getPeers(2).getLast().getId();
    listPeerIds().stream().filter(id -> id != holderId).forEach(id -> peers.setMaxHeight(id, 1));
    listPeerIds().forEach(id -> peers.stopPeer(id, FOREVER_MS));
    restoreAllAfterFurtherBlocks();
    events.runFor(1_000);
    for (Machine machine : machines) {
      machine.getDisk().deleteIfExists(Path.of("/data/orderer_markers"));
    }
    peers.startAllPeers();
    peers.stopPeer(holderId, FOREVER_MS);

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(holderId));
    peers.startAllPeers();
    orderBlocks(3);
  }

  @Test
  void holdersWithoutMarkersDoNotReplaceASilentPeer() {
    startNetwork(4, Topology.Change.NONE);
    // Its organization has three peers, so every orderer reaches a read quorum without it.
    int silentId = topology.getGenesis().getPeers(2).getLast().getId();
    restoreAllAfterFurtherBlocks();
    for (int peerId : listPeerIds()) {
      if (peerId != silentId) {
        peers.setMaxHeight(peerId, 1);
        peers.eraseMarker(peerId);
      }
    }
    peers.stopPeer(silentId, FOREVER_MS);

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(silentId));
    peers.startAllPeers();
    orderBlocks(3);
  }

  /** Organization 1 has two peers, and organization 3 one. */
  @ParameterizedTest
  @CsvSource({"1, 500", "3, 4500"})
  void restoredMarkersLoseNoBlockOfALatePeer(int organizationId, long delayMs) {
    startNetwork(4, Topology.Change.NONE);
    int holderId = listOwnPeerIds(organizationId).getLast();
    listPeerIds().stream().filter(id -> id != holderId).forEach(id -> peers.setMaxHeight(id, 1));
    restoreAllAfterFurtherBlocks();
    listPeerIds().forEach(id -> peers.setFalseMarker(id, createMarker(0)));
    listPeerIds().forEach(id -> peers.stopPeer(id, id == holderId ? 8_000 + delayMs : 8_000));

    machines.forEach(Machine::start);

    orderBlocks(3);
  }

  @Test
  void continuationFromThePeersOutlastsAFetchedUpdate() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    machines.forEach(Machine::takeBackup);
    orderUpdate();
    orderBlocks(3);
    stopOrderers(machines);
    machines.forEach(Machine::restoreBackup);
    startOrderers(1, 2, 3);

    continueFromPeers();

    orderBlocks(3);
  }

  @Test
  void continuationGivesUpTheBlocksOfAPeerThatAnsweredAndIsLost() {
    startNetwork(4, Topology.Change.NONE);
    int lostId = listPeerIds().getLast();
    listPeerIds().stream().filter(id -> id != lostId).forEach(id -> peers.setMaxHeight(id, 1));
    restoreAllAfterFurtherBlocks();
    startOrderers(1, 2);
    events.runFor(5_000);
    peers.stopPeer(lostId, FOREVER_MS);
    startOrderers(3, 4);

    continueFromPeers();

    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
  }

  @Test
  void orderersWhoseDecisionsDoNotReachAWithheldBlockNameItsPeer() {
    startNetwork(4, Topology.Change.NONE);
    int holderId = listPeerIds().getLast();
    listPeerIds().stream().filter(id -> id != holderId).forEach(id -> peers.setMaxHeight(id, 1));
    restoreAllAfterFurtherBlocks();
    listPeerIds().forEach(id -> peers.setFalseMarker(id, createMarker(0)));
    peers.setWithholdsBlocks(true);

    machines.forEach(Machine::start);

    assertWaiting(Reason.PEER_BLOCKS, List.of(holderId));
    peers.setWithholdsBlocks(false);
    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
    orderBlocks(3);
  }

  /** The orderers see what they see if that peer shows a discarded chain. */
  @Test
  void continuationKeepsTheBlocksOfARunningPeerThatCannotServeThemYet() {
    startNetwork(4, Topology.Change.NONE);
    int holderId = listPeerIds().getLast();
    listPeerIds().stream().filter(id -> id != holderId).forEach(id -> peers.setMaxHeight(id, 1));
    restoreAllAfterFurtherBlocks();
    listPeerIds().forEach(id -> peers.setFalseMarker(id, createMarker(0)));
    peers.setWithholdsBlocks(true);
    machines.forEach(Machine::start);

    continueFromPeers();

    assertWaiting(Reason.PEER_BLOCKS, List.of(holderId));
    peers.setWithholdsBlocks(false);
    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
    orderBlocks(3);
  }

  @Test
  void vouchedOrderersWithoutMarkersFirstFetchThePeersBlocks() {
    startNetwork(4, Topology.Change.NONE);
    restoreAllAfterFurtherBlocks();
    listPeerIds().forEach(peers::eraseMarker);

    startOrderers(1, 2, 3);
    machines.forEach(machine -> machine.call(Orderer::vouchForDisk));

    orderBlocks(3);
  }

  @Test
  void peerThatAnswersLateStillPreventsASecondBlock() {
    startNetwork(1, Topology.Change.NONE);
    restoreAllAfterFurtherBlocks();
    listPeerIds().forEach(peers::eraseMarker);
    peers.setMaxHeight(listPeerIds().getFirst(), 1);
    peers.stopPeer(listPeerIds().getLast(), FOREVER_MS);
    startOrderers(1);
    machines.getFirst().call(Orderer::vouchForDisk);
    waitUntil(machines.getFirst()::isCurrent);

    peers.startAllPeers();

    waitUntil(() -> machines.getFirst().getHeight() == workload.getFinalHeight());
    events.runFor(1_000);
    orderBlocks(3);
  }

  @Test
  void intactDisksRebuildBlocksThatThePeersWithhold() throws IOException {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    for (Machine machine : machines) {
      machine.getDisk().deleteRecursively(Path.of("/data/headers"));
      machine.getDisk().deleteRecursively(Path.of("/data/consensus/epoch-0/decisions"));
    }
    peers.setWithholdsBlocks(true);

    machines.forEach(Machine::start);

    orderBlocks(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"configurations", "payloads", "headers", "consensus/epoch-1/wal"})
  void singleOrdererContinuesAfterAFlippedBit(String logName) throws IOException {
    startNetwork(1, Topology.Change.TWO_LIMIT_UPDATES);
    orderUpdate();
    orderBlocks(40);
    stopOrderers(machines);
    startOrderers(1);
    stopOrderers(machines);
    InMemoryFileSystem disk = machines.getFirst().getDisk();
    Path directory = Path.of("/data", logName);
    disk.flipBit(directory.resolve(disk.listNames(directory).getFirst()), 60);

    startOrderers(1);

    orderBlocks(3);
  }

  @ParameterizedTest
  @CsvSource({"REPLACE_PEERS", "ADD_ORDERER", "REPLACE_ORDERER"})
  void selfVouchedOrdererEntersAnEpochWithANewPeer(Topology.Change change) {
    startNetwork(4, change);
    stopOrderers(selectMachines(1, 4));
    startOrderers(1);
    orderBlocks(1);

    orderUpdate();

    orderBlocks(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void quorumResumesWithAnOrdererThatMissedAnUpdate(int startCountWithoutPeers) {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    stopOrderers(selectMachines(4));
    orderUpdate();
    orderBlocks(1);
    listPeerIds().forEach(id -> peers.stopPeer(id, FOREVER_MS));
    for (int count = 0; count < startCountWithoutPeers; count++) {
      stopOrderers(machines);
      startOrderers(1, 2, 4);
      events.runFor(5_000);
    }

    peers.startAllPeers();

    orderBlocks(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quorumResumesAfterASuspension(boolean hasSuspensionEnded) {
    startNetwork(4, Topology.Change.NONE);
    stopOwnPeers(2);
    orderBlocks(3);
    stopOrderers(selectMachines(4));
    if (hasSuspensionEnded) {
      peers.startAllPeers();
      orderBlocks(1);
    }
    stopOrderers(machines);
    peers.startAllPeers();

    startOrderers(1, 2, 4);

    orderBlocks(3);
  }

  @Test
  void quorumResumesWithAnOrdererThatWasCutOffDuringTwoUpdates() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    Machine isolated = machines.getLast();
    network.addRule(
        (sender, recipient, _, _) ->
            List.of(sender, recipient).contains(isolated) ? SimulatedNetwork.Rule.DROP : 0,
        FOREVER_MS);
    topology.updates().forEach(_ -> orderUpdate());
    orderBlocks(1);
    stopOrderers(selectMachines(3));

    network.clearFaults();

    orderBlocks(3);
  }

  @Test
  void missedUpdateDuringASuspensionAndALostDiskNeedNoOperator() {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    stopOwnPeers(4);
    orderBlocks(3);
    stopOrderers(selectMachines(4));
    orderUpdate();
    orderBlocks(1);
    stopOrderers(selectMachines(1));
    machines.getFirst().eraseDisk();
    peers.startAllPeers();

    startOrderers(1, 4);

    orderBlocks(3);
  }

  @Test
  void otherOrderersExposeADiskThatLacksTheVotesWithoutAnyPeer() {
    startNetwork(4, Topology.Change.NONE);
    listPeerIds().forEach(id -> peers.stopPeer(id, FOREVER_MS));
    listPeerIds().forEach(id -> peers.setMaxHeight(id, 1));
    orderBlocks(3);
    machines.getFirst().takeBackup();
    orderBlocks(3);
    stopOrderers(machines);
    machines.getFirst().restoreBackup();
    peers.startAllPeers();

    startOrderers(1, 2, 3);

    assertWaiting(Reason.OLD_DISK, List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ordererThatReachesOnlyPeersLearnsTheLatestConfiguration(int laterBlockCount) {
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    stopOrderers(selectMachines(4));
    topology.updates().forEach(_ -> orderUpdate());
    orderBlocks(laterBlockCount);
    stopOrderers(machines);

    startOrderers(4);

    waitUntil(() -> machines.getLast().getTransportConfigurationNumber() == 2);
  }

  @Test
  void quorumResumesWithAnOrdererThatMissedTheReplacementOfItsPeers() {
    startNetwork(4, Topology.Change.REPLACE_PEERS);
    stopOrderers(selectMachines(1));
    events.runFor(3_000);
    workload.submitUpdate(machines.getLast());
    events.runFor(3_000);
    stopOrderers(selectMachines(4));

    startOrderers(1);

    orderBlocks(1);
  }

  @Test
  void restartedQuorumResumesAlthoughOneOrdererMissedTheReplacementOfItsPeers() {
    startNetwork(4, Topology.Change.REPLACE_PEERS);
    stopOrderers(selectMachines(1));
    events.runFor(3_000);
    workload.submitUpdate(machines.getLast());
    events.runFor(6_000);
    workload.submitBundle(machines.getLast(), () -> {});
    events.runFor(6_000);
    assertThat(selectMachines(2, 3, 4)).allMatch(machine -> machine.getEpoch() == 1);
    stopOrderers(selectMachines(2, 3, 4));
    stopOwnPeers(1);

    startOrderers(1, 2, 3);

    orderBlocks(1);
  }

  @Test
  void restartedQuorumResumesAlthoughTwoOrderersMissedTheAdditionOfAPeer() {
    restartQuorumAfterTwoOrderersMissedAddedPeers(List.of(3));

    orderBlocks(1);
  }

  @Test
  void restartedQuorumResumesAlthoughTwoOrderersEachMissedTheAdditionOfAnOwnPeer() {
    restartQuorumAfterTwoOrderersMissedAddedPeers(List.of(3, 6));

    orderBlocks(1);
  }

  /** Members 3 and 6 have one peer each, so a read quorum needs an added one too. */
  private void restartQuorumAfterTwoOrderersMissedAddedPeers(List<Integer> organizationIds) {
    startNetwork(Topology.createWithAddedPeers(organizationIds));
    List<Machine> updated = selectMachines(1, 2, 4, 5, 7);
    stopOrderers(selectMachines(3, 6));
    events.runFor(6_000);
    workload.submitUpdate(machines.getLast());
    events.runFor(6_000);
    workload.submitBundle(machines.getLast(), () -> {});
    events.runFor(6_000);
    assertThat(updated).allMatch(machine -> machine.getEpoch() == 1);
    stopOrderers(updated);
    startOrderers(1, 2, 3, 4, 6);
  }

  @Test
  void peersHeadOfAnEndedEpochDoesNotKeepAnEmptyOrdererWaiting() {
    ScriptedScenario forgery = new ScriptedScenario() {};
    forgery.startNetwork(4, Topology.Change.NONE);
    forgery.orderBlocks(9);
    startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    orderUpdate();
    forgery
        .machines
        .getFirst()
        .call(
            orderer ->
                peers.setFalseHead(
                    listPeerIds().getLast(),
                    orderer.getBlockSource().readBlock(10).getSignedHeader()));
    stopOrderers(selectMachines(1));
    machines.getFirst().eraseDisk();

    startOrderers(1);

    orderBlocks(1);
  }

  @Test
  void emptyOrderersFetchTheBlocksOfARemovedOrdererFromThePeers() {
    startNetwork(Topology.createWithTwoReplacedOrderers());
    // Only one signer of these blocks remains, so each needs a peer as a second witness.
    network.addRule(
        (sender, recipient, message, _) ->
            message.hasHeaderSignature()
                    && !selectMachines(1, 3, 4).containsAll(List.of(sender, recipient))
                ? SimulatedNetwork.Rule.DROP
                : 0,
        FOREVER_MS);
    orderBlocks(5);
    network.clearFaults();
    for (int count = 0; count < 2; count++) {
      orderUpdate();
      orderBlocks(1);
    }
    stopOrderers(machines);
    machines.forEach(Machine::eraseDisk);
    startOrderers(1, 2, 5);
    // The added orderer learns from the peers that it is one.
    events.runFor(1_000);

    continueFromPeers();

    orderBlocks(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyOrderersFetchBlocksWithTooFewSignersFromEnoughMembersOrAfterAVouch(boolean isVouched) {
    startNetwork(Topology.createWithFourOwnersOfSevenOrderers());
    orderBlocks(300);
    stopOrderers(machines);
    machines.forEach(Machine::eraseDisk);
    peers.truncateSignatures(3);
    List.of(1, 2, 3, 4).forEach(this::stopOwnPeers);
    peers.stopPeer(listOwnPeerIds(4).getFirst(), 0);
    machines.forEach(Machine::start);
    events.runFor(TIMEOUT_MS);
    assertThat(machines).allMatch(machine -> machine.getHeight() < workload.getFinalHeight());

    if (isVouched) {
      continueFromPeers();
    } else {
      peers.startAllPeers();
    }

    waitUntil(
        () ->
            machines.stream()
                .allMatch(machine -> machine.getHeight() == workload.getFinalHeight()));
    peers.startAllPeers();
    continueFromPeers();
    orderBlocks(3);
  }

  @Test
  void updateOfEarlierRulesAfterADiscardedChainIsKeptDespiteItsTime() {
    startNetwork(Topology.createWithUpdateOfRulesVersion4());
    events.runFor(60_000);
    var discarded = new DiscardedChain(1, Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs());
    stopOrderers(machines);
    machines.forEach(machine -> machine.recordDiscardedChain(discarded));
    machines.forEach(Machine::start);
    machines.forEach(Machine::takeBackup);
    orderUpdate();
    events.runFor(3_000);
    stopOrderers(machines);
    machines.getFirst().start();
    stopOrderers(machines);
    machines.forEach(Machine::restoreBackup);

    machines.forEach(Machine::start);
    continueFromPeers();

    orderBlocks(1);
    assertThat(machines).allMatch(machine -> machine.getEpoch() == 1);
  }

  @Test
  void emptiedOrderersOfAnUpgradedNetworkIgnoreADiscardedUpdate() {
    long keptHeight = 3;
    startNetwork(Topology.createWithUpdateAfterAnActivation());
    topology.updates().forEach(_ -> orderUpdate());
    stopOrderers(machines);
    events.runFor(60_000);
    var discarded =
        new DiscardedChain(keptHeight, Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs());
    listPeerIds().stream().skip(1).forEach(id -> peers.setMaxHeight(id, keptHeight));
    for (Machine machine : machines) {
      machine.eraseDisk();
      machine.recordConfiguration(topology.configurations().get(2));
      machine.recordDiscardedChain(discarded);
    }

    machines.forEach(Machine::start);

    events.runFor(TIMEOUT_MS);
    assertThat(machines).allMatch(machine -> machine.getHeight() == keptHeight);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedOrderersThatKnowNoActivationFetchNoDiscardedBlock(boolean areUpdatesWithheld) {
    startNetwork(Topology.createWithUpdateAfterAnActivation());
    topology.updates().forEach(_ -> orderUpdate());
    peers.setWithholdsUpdates(areUpdatesWithheld);

    startEmptiedOrderersAfterAFork(/* keptHeight= */ 3);

    assertThat(machines).allMatch(machine -> machine.getHeight() == 3);
    assertThat(machines).allMatch(machine -> machine.getTransportConfigurationNumber() == 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peerWithAnEarlyUpdateOfEarlierRulesSuppliesNoTransaction(boolean isKeptChainServed) {
    startNetwork(Topology.createWithUpdateOfRulesVersion4());
    orderBlocks(3);
    orderUpdate();
    if (!isKeptChainServed) {
      listPeerIds().stream().skip(1).forEach(id -> peers.stopPeer(id, FOREVER_MS));
    }

    startEmptiedOrderersAfterAFork(/* keptHeight= */ 2);

    assertThat(machines).allMatch(machine -> machine.getHeight() == (isKeptChainServed ? 2 : 0));
    assertThat(machines).noneMatch(Machine::isCurrent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderersAdoptADiscardedChainOnlyOnceMostMembersHaveCommittedIt(boolean isAdoptedByAll) {
    startNetwork(4, Topology.Change.NONE);
    restoreAllAfterFurtherBlocks();
    events.runFor(60_000);
    var discarded = new DiscardedChain(1, Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs());
    machines.forEach(machine -> machine.recordDiscardedChain(discarded));
    listPeerIds().forEach(id -> peers.setMaxHeight(id, 1));
    machines.forEach(Machine::start);
    int returningId = listPeerIds().getLast();
    peers.stopPeer(returningId, FOREVER_MS);
    continueFromPeers();
    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));

    peers.setMaxHeight(returningId, Long.MAX_VALUE);
    peers.startAllPeers();
    events.runFor(2_000);
    if (isAdoptedByAll) {
      listPeerIds().forEach(id -> peers.setMaxHeight(id, Long.MAX_VALUE));
    }
    events.runFor(5_000);

    long expectedHeight = isAdoptedByAll ? workload.getFinalHeight() : 1;
    assertThat(machines).allMatch(machine -> machine.getHeight() == expectedHeight);
  }

  @Test
  @ExpectedFailure("orderers fetch the discarded chain from an orderer that returns with it")
  void returningOrdererSuppliesNoDiscardedBlock() {
    startNetwork(4, Topology.Change.NONE);
    List<Machine> restored = machines.subList(0, 3);
    restored.forEach(Machine::takeBackup);
    orderBlocks(5);
    stopOrderers(machines);
    restored.forEach(Machine::restoreBackup);
    events.runFor(60_000);
    var discarded = new DiscardedChain(1, Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs());
    restored.forEach(machine -> machine.recordDiscardedChain(discarded));
    listPeerIds().forEach(id -> peers.setMaxHeight(id, 1));
    restored.forEach(Machine::start);
    continueFromPeers(restored);
    waitUntil(() -> restored.stream().allMatch(Machine::isCurrent));

    machines.getLast().start();
    events.runFor(30_000);

    assertThat(restored).extracting(Machine::getHeight).containsOnly(1L);
  }

  /** Only the first peer has the blocks above {@code keptHeight}. All updates.bin are deleted. */
  private void startEmptiedOrderersAfterAFork(long keptHeight) {
    stopOrderers(machines);
    events.runFor(60_000);
    var discarded =
        new DiscardedChain(keptHeight, Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs());
    listPeerIds().stream().skip(1).forEach(id -> peers.setMaxHeight(id, keptHeight));
    for (Machine machine : machines) {
      machine.eraseDisk();
      machine.recordConfiguration(topology.getGenesis());
      machine.recordDiscardedChain(discarded);
    }
    machines.forEach(Machine::start);
    events.runFor(TIMEOUT_MS);
  }

  @Test
  void viewsOutlastSlowDisks() {
    startNetwork(4, Topology.Change.NONE);
    machines.forEach(machine -> machine.delayDisk(12_000, FOREVER_MS));
    int leaderId = machines.getFirst().getLeaderId();
    stopOrderers(selectMachines(leaderId));

    workload.submitBundle(machines.get(leaderId % machines.size()), () -> {});

    assertThat(events.runUntil(() -> workload.getFinalHeight() > 1, 400_000)).isTrue();
  }
}
