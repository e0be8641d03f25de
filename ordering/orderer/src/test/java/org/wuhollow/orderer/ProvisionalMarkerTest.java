package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * The counterexamples of rejoin-epochs.pml. The test votes in place of orderer 1's plugin. Members
 * 1 to 4 have a peer each, and the update adds one for member 5.
 */
class ProvisionalMarkerTest {
  private static final int OWN_PEER_ID = 101;
  private static final int ERASED_PEER_ID = 102;
  private static final int ADDED_PEER_ID = 200;
  private static final VoteMarker FIRST_EPOCH_VOTE = VoteMarkers.create(0, 1, 1, 1);
  private static final VoteMarker SECOND_EPOCH_START = VoteMarkers.create(1, 1, 0, 0);
  private static final VoteMarker SECOND_EPOCH_VOTE = VoteMarkers.create(1, 1, 1, 1);

  private final SimulatedCluster cluster = new SimulatedCluster(createGenesis(), 1);
  private final Map<Integer, OptionalMarker> markersByPeer = new HashMap<>();
  private Set<Integer> stoppedPeerIds = Set.of();

  @BeforeEach
  void voteInFirstEpoch() {
    cluster.markerClient =
        (peerId, request, callback) ->
            cluster.events.schedule(1, () -> callback.accept(exchangeMarker(peerId, request)));
    cluster.startAll();
    getMarkers().reportRecoveredState(FIRST_EPOCH_VOTE);
    castVote(FIRST_EPOCH_VOTE);
  }

  @Test
  void markerWrittenInAnEndedEpochDoesNotHideAVoteOfTheNext() {
    forgetVoteAndResumeInEndedEpoch();

    restartIntoSecondEpoch();

    assertThat(isDiskCurrent(SECOND_EPOCH_START)).isFalse();
  }

  @Test
  void catchUpInTheNextEpochReplacesThatMarkerByTheLearnedState() {
    forgetVoteAndResumeInEndedEpoch();
    restartIntoSecondEpoch();
    getMarkers().reportRecoveredState(SECOND_EPOCH_START);
    getMarkers().reportLearnedState(SECOND_EPOCH_VOTE);
    castVote(SECOND_EPOCH_START);

    restartIntoSecondEpoch();

    assertThat(isDiskCurrent(SECOND_EPOCH_START)).isFalse();
  }

  @Test
  void markerCountsAfterAMissedUpdateIfItsOrdererHadCaughtUp() {
    cluster.crash(1);
    markersByPeer.remove(ERASED_PEER_ID);
    resumeWithoutCatchUp();
    allowCatchUp();
    cluster.assertConvergence();
    addPeer();
    stoppedPeerIds = Set.of(ADDED_PEER_ID);

    restartIntoSecondEpoch();

    assertThat(isDiskCurrent(SECOND_EPOCH_START)).isTrue();
  }

  /** The vote has its foreign markers at one peer that then stops, and one that loses its disk. */
  private void forgetVoteAndResumeInEndedEpoch() {
    InMemoryFileSystem ordererImage = cluster.disks.get(1).copy();
    OptionalMarker peerImage = markersByPeer.get(OWN_PEER_ID);
    addPeer();
    stoppedPeerIds = Set.of(103, 104);
    cluster.filter = (_, _, message) -> !message.hasSuspensionRequest();
    getMarkers().reportRecoveredState(SECOND_EPOCH_START);
    castVote(SECOND_EPOCH_VOTE);

    cluster.crash(1);
    cluster.disks.put(1, ordererImage);
    markersByPeer.put(OWN_PEER_ID, peerImage);
    markersByPeer.remove(ERASED_PEER_ID);
    stoppedPeerIds = Set.of(ADDED_PEER_ID);
    resumeWithoutCatchUp();
  }

  private void resumeWithoutCatchUp() {
    cluster.agreement.deafIds.add(1);
    cluster.filter =
        (_, recipientId, message) -> recipientId != 1 || message.hasSuspensionResponse();
    cluster.start(1);
    assertThat(isDiskCurrent(FIRST_EPOCH_VOTE)).isTrue();
    castVote(FIRST_EPOCH_VOTE);
    assertThat(markersByPeer.get(ERASED_PEER_ID).hasMarker()).isTrue();
  }

  private void allowCatchUp() {
    cluster.agreement.deafIds.clear();
    cluster.filter = (_, _, _) -> true;
  }

  private void restartIntoSecondEpoch() {
    cluster.crash(1);
    allowCatchUp();
    cluster.start(1);
    waitForSecondEpoch();
  }

  private void addPeer() {
    cluster
        .orderers
        .get(2)
        .submitConfigurationUpdate(
            1,
            TestNetworks.createUpdate(
                cluster.genesis,
                next ->
                    next.addPeers(TestNetworks.createNode(ADDED_PEER_ID, 5))
                        .setNextNodeId(ADDED_PEER_ID + 1)),
            _ -> {});
    waitForSecondEpoch();
  }

  private void waitForSecondEpoch() {
    cluster.assertConvergence();
    assertThat(cluster.agreement.instances.get(1).context.epoch()).isOne();
  }

  private void castVote(VoteMarker state) {
    AtomicBoolean isReleased = new AtomicBoolean();
    getMarkers().runWhenRecorded(state, state, () -> isReleased.set(true));
    cluster.events.runFor(1_050);
    assertThat(isReleased).isTrue();
  }

  private boolean isDiskCurrent(VoteMarker recoveredState) {
    getMarkers().reportRecoveredState(recoveredState);
    return cluster.events.runUntil(() -> getMarkers().checkDisk().isCurrent(), 5_000);
  }

  private MarkerProtocol getMarkers() {
    return (MarkerProtocol) cluster.agreement.instances.get(1).application.getDiskAttestor();
  }

  private OptionalMarker exchangeMarker(int peerId, OptionalMarker request) {
    if (stoppedPeerIds.contains(peerId)) {
      return null;
    }
    markersByPeer.putIfAbsent(peerId, OptionalMarker.getDefaultInstance());
    return markersByPeer.merge(peerId, request, VoteMarkers::applyRequest);
  }

  private static NetworkConfiguration createGenesis() {
    Genesis.Builder genesis =
        TestNetworks.createGenesis("raft", 3, limits -> limits).getGenesis().toBuilder();
    genesis.getConfigurationBuilder().removePeers(5).removePeers(4);
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }
}
