package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.orderer.catchup.DiscardedChain;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.UpdateAnnouncement;
import org.wuhollow.testsupport.ExpectedFailure;

/** All founding nodes are restored to before the update that added a peer. */
class AddedPeerRestoreScenarioTest extends ScriptedScenario {
  private static final long UPDATE_HEIGHT = 2;
  private static final int ADDING_ORGANIZATION_ID = 3;

  private NetworkConfiguration updatedConfiguration;
  private int addedPeerId;

  @BeforeEach
  void restoreFounders() {
    startNetwork(Topology.createWithAddedPeers(List.of(ADDING_ORGANIZATION_ID)));
    updatedConfiguration = topology.configurations().getLast();
    addedPeerId = updatedConfiguration.getPeers().getLast().getId();
    machines.forEach(Machine::takeBackup);
    orderUpdate();
    orderBlocks(3);
    stopOrderers(machines);
    events.runFor(1_000);
    machines.forEach(Machine::restoreBackup);
    for (int peerId : listPeerIds()) {
      peers.setMaxHeight(peerId, UPDATE_HEIGHT - 1);
      peers.eraseMarker(peerId);
    }
  }

  @Test
  void orderersThatKnowTheUpdateWaitForItsPeer() {
    machines.forEach(machine -> machine.recordConfiguration(updatedConfiguration));
    peers.stopPeer(addedPeerId, FOREVER_MS);

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(addedPeerId));
    peers.startAllPeers();
    assertChainIsContinued();
  }

  @Test
  void orderersThatKnowTheUpdateWaitForItsBlockAlthoughAllPeersAnswer() {
    machines.forEach(machine -> machine.recordConfiguration(updatedConfiguration));
    peers.setMaxHeight(addedPeerId, 0);

    machines.forEach(Machine::start);

    assertWaiting(Reason.UPDATE_BLOCK, List.of());
  }

  @Test
  void orderersWaitIfOnlyOnePeerKnowsTheUpdate() {
    int informedId = listPeerIds().getFirst();
    peers.setKnownConfigurationNumber(informedId, 1);
    peers.stopPeer(addedPeerId, FOREVER_MS);

    machines.forEach(Machine::start);

    assertWaiting(Reason.UPDATE_BLOCK, List.of(informedId));
  }

  @Test
  void orderersWaitIfOnlyTheLastOneToStartKnowsTheUpdate() {
    machines.getLast().recordConfiguration(updatedConfiguration);
    peers.stopPeer(addedPeerId, FOREVER_MS);
    startOrderers(1, 2, 3, 4, 5, 6);
    events.runFor(10_000);

    machines.getLast().start();

    assertWaiting(Reason.UPDATE_BLOCK, List.of());
    peers.startAllPeers();
    assertChainIsContinued();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesWaitForTheirOperatorsAlthoughAllKnownPeersAnswer(boolean isEmptied)
      throws IOException {
    for (Machine machine : machines) {
      machine.restoreBackupFiles();
      if (isEmptied) {
        machine.getDisk().deleteRecursively(Path.of("/data"));
      }
    }
    peers.stopPeer(addedPeerId, FOREVER_MS);

    machines.forEach(Machine::start);
    events.runFor(TIMEOUT_MS);

    assertThat(machines).noneMatch(Machine::isCurrent);
    assertThat(machines.getFirst().getStatus().currentWait().reason())
        .isEqualTo(Reason.COPIED_NETWORK);
    peers.startAllPeers();
    announceUpdate(ADDING_ORGANIZATION_ID, getHeader(UPDATE_HEIGHT));
    assertChainIsContinued();
  }

  /** No has-run file exists, and the fetched update begins an epoch without a decision. */
  @Test
  void emptyFoundersWaitForTheirOperatorsAlthoughThePeersEndWithAnUpdate() {
    ScriptedScenario restored = new ScriptedScenario() {};
    restored.startNetwork(4, Topology.Change.TWO_LIMIT_UPDATES);
    restored.orderUpdate();
    stopOrderers(restored.machines);
    restored.events.runFor(1_000);
    restored.machines.forEach(Machine::eraseDisk);
    restored.listPeerIds().forEach(restored.peers::eraseMarker);

    restored.machines.forEach(Machine::start);

    restored.assertWaiting(Reason.COPIED_NETWORK, List.of());
    restored.continueFromPeers();
    restored.orderBlocks(1);
  }

  /** As from a peer of a member that joined later, whose certificate the orderers refuse. */
  @ParameterizedTest
  @ValueSource(longs = {UPDATE_HEIGHT, UPDATE_HEIGHT + 3})
  void orderersWaitForTheBlocksOfAHeaderFromANonMember(long headerHeight) {
    machines.forEach(Machine::start);
    for (int count = 0; count < 10; count++) {
      events.runFor(1_000);
      if (count == 4) {
        continueFromPeers();
      }
      presentHeader(getHeader(headerHeight));
    }

    assertWaiting(Reason.PEER_BLOCKS, List.of());
    stopOrderers(machines);
    machines.forEach(machine -> machine.recordConfiguration(updatedConfiguration));
    machines.forEach(Machine::start);
    assertChainIsContinued();
  }

  @Test
  void vouchGivesANonMemberTimeToShowItsHeaderAgain() {
    machines.forEach(Machine::restoreBackupFiles);
    machines.forEach(Machine::start);
    presentHeader(getHeader(UPDATE_HEIGHT + 3));
    events.runFor(TIMEOUT_MS);
    Reason reasonBeforeVouch = machines.getFirst().getStatus().currentWait().reason();

    continueFromPeers();
    events.runFor(4_500);
    presentHeader(getHeader(UPDATE_HEIGHT + 3));

    assertWaiting(Reason.PEER_BLOCKS, List.of());
    assertThat(reasonBeforeVouch).isEqualTo(Reason.PEER_BLOCKS);
    continueFromPeers();
    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
  }

  @Test
  void headerFromANonMemberOutlastsAFetchedUpdate() {
    listPeerIds().forEach(id -> peers.setMaxHeight(id, UPDATE_HEIGHT));
    peers.stopPeer(addedPeerId, FOREVER_MS);
    machines.forEach(Machine::start);
    continueFromPeers();

    presentHeader(getHeader(UPDATE_HEIGHT + 3));

    assertWaiting(Reason.PEER_BLOCKS, List.of());
    assertThat(machines).allMatch(machine -> machine.getHeight() == UPDATE_HEIGHT);
    continueFromPeers();
    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
  }

  @Test
  void headerFromANonMemberWithOnlyTheLiarsSignaturesStopsNoOrderer() {
    SignedHeader header = getHeader(UPDATE_HEIGHT + 3);
    machines.forEach(Machine::start);

    for (List<Integer> indexes : List.of(List.of(0, 1), List.of(0, 1, 1))) {
      presentHeader(
          header.toBuilder()
              .clearSignatures()
              .addAllSignatures(indexes.stream().map(header::getSignatures).toList())
              .build());
      events.runFor(100);
    }
    presentHeader(SignedHeader.getDefaultInstance());

    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
  }

  private void presentHeader(SignedHeader header) {
    machines.forEach(
        machine -> machine.call(orderer -> orderer.acceptUnauthenticatedHeaders(List.of(header))));
  }

  /** The orderers see what intact ones see after the peers have lost their markers. */
  @Test
  @ExpectedFailure(
      "orderers from snapshots replace the blocks of a stopped peer that no node knows of")
  void orderersWaitAlthoughNoRunningNodeKnowsTheUpdate() {
    peers.stopPeer(addedPeerId, FOREVER_MS);

    machines.forEach(Machine::start);

    assertThat(events.runUntil(machines.getFirst()::isCurrent, TIMEOUT_MS)).isFalse();
  }

  /** The header is that of the update's block, or a later one of a peer that lacks that block. */
  @ParameterizedTest
  @ValueSource(longs = {UPDATE_HEIGHT, UPDATE_HEIGHT + 3})
  void orderersWaitForTheAnnouncementOfAnUnknownPeer(long headerHeight) {
    machines.forEach(Machine::start);
    events.runFor(4_500);
    assertThat(machines).noneMatch(Machine::isCurrent);

    announceUpdate(ADDING_ORGANIZATION_ID, getHeader(headerHeight));

    assertChainIsContinued();
  }

  @Test
  void announcementWithoutAFinalHeaderStopsNoOrderer() {
    machines.forEach(Machine::start);

    announceUpdate(1, getHeader(UPDATE_HEIGHT).toBuilder().clearSignatures().build());
    announceUpdate(2, getHeader(UPDATE_HEIGHT + 1).toBuilder().clearSignatures().build());
    announceUpdate(3, getHeader(UPDATE_HEIGHT - 1));
    announceUpdate(4, SignedHeader.getDefaultInstance());

    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
    assertThat(machines).allMatch(machine -> machine.getTransportConfigurationNumber() == 0);
  }

  @Test
  void recordedDiscardSilencesThePeerOfAnUpdateThatWasGivenUp() {
    events.runFor(60_000);
    var discarded =
        new DiscardedChain(UPDATE_HEIGHT - 1, Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs());
    machines.forEach(machine -> machine.recordDiscardedChain(discarded));
    machines.forEach(Machine::start);

    announceUpdate(ADDING_ORGANIZATION_ID, getHeader(UPDATE_HEIGHT));
    presentHeader(getHeader(UPDATE_HEIGHT + 3));

    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));
    assertThat(machines).allMatch(machine -> machine.getTransportConfigurationNumber() == 0);
  }

  @Test
  void invalidAnnouncementDelaysNoOtherMembersAnnouncement() {
    machines.forEach(Machine::start);
    announceUpdate(1, SignedHeader.getDefaultInstance());

    announceUpdate(ADDING_ORGANIZATION_ID, getHeader(UPDATE_HEIGHT));

    assertChainIsContinued();
  }

  @Test
  void currentOrdererAcceptsOnlyTheHeaderOfTheUpdatesOwnBlock() {
    machines.forEach(Machine::start);
    waitUntil(() -> machines.stream().allMatch(Machine::isCurrent));

    announceUpdate(ADDING_ORGANIZATION_ID, getHeader(UPDATE_HEIGHT + 1));
    assertThat(machines).allMatch(machine -> machine.getTransportConfigurationNumber() == 0);

    announceUpdate(ADDING_ORGANIZATION_ID, getHeader(UPDATE_HEIGHT));
    assertThat(machines).allMatch(machine -> machine.getTransportConfigurationNumber() == 1);
  }

  private SignedHeader getHeader(long height) {
    return peers.getBlock(height).getSignedHeader();
  }

  private void announceUpdate(int organizationId, SignedHeader header) {
    UpdateAnnouncement announcement =
        UpdateAnnouncement.newBuilder()
            .addUpdates(peers.getBlock(UPDATE_HEIGHT).getPayloads(0))
            .setHeader(header)
            .build();
    machines.forEach(
        machine ->
            machine.call(orderer -> orderer.acceptAnnouncement(organizationId, announcement)));
  }

  /** No orderer has any state of the last epoch, so the operators must decide. */
  private void assertChainIsContinued() {
    waitUntil(
        () ->
            machines.stream()
                .allMatch(machine -> machine.getHeight() == workload.getFinalHeight()));
    events.runFor(1_000);
    continueFromPeers();
    orderBlocks(3);
  }
}
