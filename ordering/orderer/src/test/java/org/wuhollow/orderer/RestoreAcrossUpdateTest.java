package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * Three raft members with a peer each, and an update that adds the peers of two more. One orderer
 * holds the markers of another, and the test votes in place of their plugins.
 */
class RestoreAcrossUpdateTest {
  private static final int VOTER_ID = 1;
  private static final int HOLDER_ID = 3;
  private static final int HOLDER_PEER_ID = 103;
  private static final VoteMarker FIRST_EPOCH_VOTE = VoteMarkers.create(0, 1, 1, 1);
  private static final VoteMarker SECOND_EPOCH_START = VoteMarkers.create(1, 1, 0, 0);
  private static final VoteMarker SECOND_EPOCH_VOTE = VoteMarkers.create(1, 1, 1, 1);

  private record Link(int ordererId, int peerId) {}

  private final SimulatedCluster cluster = new SimulatedCluster(createGenesis(), 1);
  private final Map<Link, OptionalMarker> peerMarkers = new HashMap<>();
  private final Map<Integer, InMemoryFileSystem> backups = new HashMap<>();
  private Predicate<Link> isConnected = _ -> true;

  @BeforeEach
  void voteInFirstEpoch() {
    List.of(1, 2, 3).forEach(id -> startOrderer(id, FIRST_EPOCH_VOTE));
    cluster.assertConvergence();
    castVote(VOTER_ID, FIRST_EPOCH_VOTE);
    castVote(HOLDER_ID, FIRST_EPOCH_VOTE);
  }

  @Test
  void provisionalRequestDoesNotConfirmARestoredMarkerOfALaterEpoch() {
    takeBackup(VOTER_ID);
    enterSecondEpoch();
    takeBackup(HOLDER_ID);
    isConnected = link -> link.ordererId() != VOTER_ID;
    voteAndRestoreBackups();

    cluster.agreement.deafIds.add(VOTER_ID);
    cluster.filter =
        (_, _, message) -> message.hasSuspensionRequest() || message.hasSuspensionResponse();
    startOrderer(HOLDER_ID, SECOND_EPOCH_START);
    startOrderer(VOTER_ID, FIRST_EPOCH_VOTE);
    castVote(VOTER_ID, FIRST_EPOCH_VOTE);
    cluster.crash(VOTER_ID);
    cluster.agreement.deafIds.clear();
    cluster.filter = (_, _, _) -> true;
    startOrderer(VOTER_ID, FIRST_EPOCH_VOTE);
    waitForSecondEpoch(VOTER_ID);

    assertThat(isVoterDiskCurrent()).isFalse();
  }

  @Test
  void peersOfAnEndedEpochDoNotConfirmRestoredMarkersForTheNext() {
    Link ownPeer = new Link(HOLDER_ID, HOLDER_PEER_ID);
    OptionalMarker peerBackup = peerMarkers.get(ownPeer);
    takeBackup(HOLDER_ID);
    enterSecondEpoch();
    takeBackup(VOTER_ID);
    isConnected = link -> link.ordererId() == HOLDER_ID && link.peerId() >= HOLDER_PEER_ID;
    voteAndRestoreBackups();
    peerMarkers.put(ownPeer, peerBackup);

    startOrderer(HOLDER_ID, FIRST_EPOCH_VOTE);
    startOrderer(VOTER_ID, SECOND_EPOCH_START);

    assertThat(isVoterDiskCurrent()).isFalse();

    waitForSecondEpoch(HOLDER_ID);
    cluster.crash(HOLDER_ID);
    startOrderer(HOLDER_ID, SECOND_EPOCH_VOTE);
    assertThat(isVoterDiskCurrent()).as("after the holder has relearned its own vote").isFalse();
  }

  @Test
  void intactHolderConfirmsADiskInBothEpochsAfterARestartDuringTheUpdate() {
    List<Integer> restartedIds = List.of(VOTER_ID, HOLDER_ID);
    restartedIds.forEach(this::takeBackup);
    orderUpdate(List.of());
    restoreBackups();
    cluster.agreement.deafIds.addAll(restartedIds);
    restartedIds.forEach(id -> startOrderer(id, FIRST_EPOCH_VOTE));
    assertThat(isVoterDiskCurrent()).isTrue();
    restartedIds.forEach(id -> castVote(id, VoteMarkers.create(0, 3, 3, 2)));

    cluster.agreement.deafIds.clear();
    restartedIds.forEach(this::waitForSecondEpoch);

    assertThat(isVoterDiskCurrent()).isTrue();
  }

  /** No peer has a marker of the votes after the backups. */
  @Test
  void holderThatWasRestoredToBeforeAMissedAdditionOfItsPeerAbstains() {
    addHolderPeerDuringItsOutage(SECOND_EPOCH_START);
    isConnected = _ -> false;
    startOrderer(HOLDER_ID, FIRST_EPOCH_VOTE);
    waitForSecondEpoch(HOLDER_ID);
    castVote(HOLDER_ID, SECOND_EPOCH_START);
    voteAndRestoreBackups();

    startOrderer(HOLDER_ID, FIRST_EPOCH_VOTE);
    startOrderer(VOTER_ID, SECOND_EPOCH_START);

    assertThat(isVoterDiskCurrent()).isFalse();
  }

  /** The running nodes see the same as in the previous test, so intact disks must wait too. */
  @Test
  void intactHolderThatMissedTheAdditionOfItsPeerAbstainsUntilAFurtherOrdererRuns() {
    addHolderPeerDuringItsOutage(SECOND_EPOCH_START);
    waitForSecondEpoch(2);
    castVote(2, SECOND_EPOCH_START);
    restoreBackups();

    startOrderer(HOLDER_ID, FIRST_EPOCH_VOTE);
    startOrderer(VOTER_ID, SECOND_EPOCH_START);

    assertThat(isVoterDiskCurrent()).isFalse();
    startOrderer(2, SECOND_EPOCH_START);
    assertThat(isVoterDiskCurrent()).isTrue();
  }

  @Test
  void holderThatMissedTheAdditionOfItsPeerAbstainsIfItsDiskIsOlderThanItsLastVote() {
    addHolderPeerDuringItsOutage(SECOND_EPOCH_VOTE);
    restoreBackups();

    startOrderer(HOLDER_ID, VoteMarkers.create(0, 1, 0, 0));
    startOrderer(VOTER_ID, SECOND_EPOCH_VOTE);

    assertThat(isVoterDiskCurrent()).isFalse();
  }

  /** Only the other orderers have the holder's marker of the second epoch. */
  @Test
  void holderThatWasRestoredAcrossTheAdditionOfItsPeerAbstains() {
    takeBackup(HOLDER_ID);
    isConnected = link -> link.ordererId() != HOLDER_ID;
    orderUpdate(List.of(TestNetworks.createNode(200, HOLDER_ID)));
    List.of(VOTER_ID, HOLDER_ID).forEach(this::waitForSecondEpoch);
    List.of(VOTER_ID, HOLDER_ID).forEach(id -> castVote(id, SECOND_EPOCH_START));
    takeBackup(VOTER_ID);
    isConnected = _ -> false;
    voteAndRestoreBackups();

    startOrderer(HOLDER_ID, FIRST_EPOCH_VOTE);
    startOrderer(VOTER_ID, SECOND_EPOCH_START);

    assertThat(isVoterDiskCurrent()).isFalse();
  }

  /** The backups are the current disks. */
  private void addHolderPeerDuringItsOutage(VoteMarker voterState) {
    takeBackup(HOLDER_ID);
    cluster.crash(HOLDER_ID);
    orderUpdate(List.of(TestNetworks.createNode(200, HOLDER_ID)));
    waitForSecondEpoch(VOTER_ID);
    castVote(VOTER_ID, voterState);
    takeBackup(VOTER_ID);
  }

  private void takeBackup(int ordererId) {
    backups.put(ordererId, cluster.disks.get(ordererId).copy());
  }

  private void voteAndRestoreBackups() {
    castVote(VOTER_ID, SECOND_EPOCH_VOTE);
    castVote(HOLDER_ID, SECOND_EPOCH_VOTE);
    restoreBackups();
  }

  private void restoreBackups() {
    List.of(1, 2, 3).forEach(cluster::crash);
    // The requests in flight fail before the peers are reconnected.
    cluster.events.runFor(1_000);
    cluster.disks.putAll(backups);
    cluster.agreement.rejoiningIds.addAll(backups.keySet());
    isConnected = _ -> true;
  }

  private void enterSecondEpoch() {
    orderUpdate(List.of(TestNetworks.createNode(200, 4), TestNetworks.createNode(201, 5)));
    List.of(VOTER_ID, HOLDER_ID).forEach(this::waitForSecondEpoch);
    castVote(VOTER_ID, SECOND_EPOCH_START);
  }

  private void orderUpdate(List<NodeDefinition> addedPeers) {
    cluster
        .orderers
        .get(2)
        .submitConfigurationUpdate(
            1,
            TestNetworks.createUpdate(
                cluster.genesis, next -> next.addAllPeers(addedPeers).setNextNodeId(202)),
            _ -> {});
    cluster.assertConvergence();
  }

  private void waitForSecondEpoch(int ordererId) {
    cluster.waitUntil(
        () -> {
          var instance = cluster.agreement.instances.get(ordererId);
          return instance != null && instance.context.epoch() == 1;
        });
    getMarkers(ordererId).reportRecoveredState(SECOND_EPOCH_START);
  }

  private void startOrderer(int ordererId, VoteMarker recoveredState) {
    cluster.markerClient =
        (peerId, request, callback) ->
            cluster.events.schedule(
                1, () -> callback.accept(exchangeMarker(new Link(ordererId, peerId), request)));
    cluster.start(ordererId);
    assertThat(cluster.agreement.instances.get(ordererId).context.epoch())
        .isEqualTo(recoveredState.getEpoch());
    getMarkers(ordererId).reportRecoveredState(recoveredState);
  }

  private void castVote(int ordererId, VoteMarker state) {
    AtomicBoolean isReleased = new AtomicBoolean();
    getMarkers(ordererId).runWhenRecorded(state, state, () -> isReleased.set(true));
    cluster.events.runFor(5_000);
    assertThat(isReleased).isTrue();
  }

  private boolean isVoterDiskCurrent() {
    return cluster.events.runUntil(() -> getMarkers(VOTER_ID).checkDisk().isCurrent(), 10_000);
  }

  private MarkerProtocol getMarkers(int ordererId) {
    return (MarkerProtocol)
        cluster.agreement.instances.get(ordererId).application.getDiskAttestor();
  }

  private OptionalMarker exchangeMarker(Link link, OptionalMarker request) {
    if (!isConnected.test(link)) {
      return null;
    }
    peerMarkers.putIfAbsent(link, OptionalMarker.getDefaultInstance());
    return peerMarkers.merge(link, request, VoteMarkers::applyRequest);
  }

  private static NetworkConfiguration createGenesis() {
    Genesis.Builder genesis =
        TestNetworks.createGenesis("raft", 3, limits -> limits).getGenesis().toBuilder();
    genesis.getConfigurationBuilder().removePeers(5).removePeers(4).removePeers(3);
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }
}
