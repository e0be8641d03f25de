package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.marker.DiskVerdict;
import org.wuhollow.orderer.marker.MarkerProtocol;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * Three raft members with three peers each. Orderers 1 and 3 hold each other's markers, and the
 * test votes in place of their plugins.
 */
class RestoredMarkerHoldersTest {
  private static final List<Integer> VOTER_IDS = List.of(1, 3);

  /** For each voter, a read quorum of its own peers and one of its two foreign peers. */
  private static final Set<Integer> PAUSED_PEER_IDS = Set.of(110, 111, 130, 131);

  private static final VoteMarker FIRST_VOTE = VoteMarkers.create(0, 1, 1, 1);
  private static final VoteMarker SECOND_VOTE = VoteMarkers.create(0, 1, 1, 2);

  private final SimulatedCluster cluster = new SimulatedCluster(createGenesis(), 1);
  private final Map<Integer, Map<Integer, OptionalMarker>> peerMarkersByOrderer = new HashMap<>();
  private IntPredicate isPeerReachable = _ -> true;

  @Test
  void restoredOrderersDoNotConfirmEachOtherThroughPeersThatMissedAVote() {
    castFirstVotes();
    Map<Integer, InMemoryFileSystem> backups = new HashMap<>();
    VOTER_IDS.forEach(id -> backups.put(id, cluster.disks.get(id).copy()));
    isPeerReachable = id -> !PAUSED_PEER_IDS.contains(id);
    castVotes(VOTER_IDS, SECOND_VOTE);

    List.of(1, 2, 3).forEach(cluster::crash);
    // The requests in flight fail before the paused peers resume.
    cluster.events.runFor(1_000);
    cluster.disks.putAll(backups);
    isPeerReachable = PAUSED_PEER_IDS::contains;
    VOTER_IDS.forEach(this::startOrderer);

    assertThat(cluster.events.runUntil(this::isAnyDiskAccepted, 10_000))
        .as("a disk without SECOND_VOTE is accepted")
        .isFalse();

    isPeerReachable = _ -> true;
    for (int id : VOTER_IDS) {
      cluster.waitUntil(() -> !getMarkers(id).checkDisk().refutingHolderIds().isEmpty());
    }
  }

  @Test
  void oneForeignPeerReleasesAVoteWithoutAnOrdererAndMostOwnPeers() {
    castFirstVotes();
    cluster.crash(3);
    isPeerReachable = id -> !Set.of(110, 111, 121).contains(id);

    castVotes(List.of(1), SECOND_VOTE);
  }

  private void castFirstVotes() {
    List.of(1, 2, 3).forEach(this::startOrderer);
    cluster.assertConvergence();
    castVotes(VOTER_IDS, FIRST_VOTE);
  }

  private void startOrderer(int ordererId) {
    cluster.markerClient =
        (peerId, request, callback) ->
            cluster.events.schedule(
                1, () -> callback.accept(exchangeMarker(ordererId, peerId, request)));
    cluster.start(ordererId);
    getMarkers(ordererId).reportRecoveredState(FIRST_VOTE);
  }

  private void castVotes(List<Integer> ordererIds, VoteMarker state) {
    Set<Integer> releasedIds = new HashSet<>();
    ordererIds.forEach(
        id -> getMarkers(id).runWhenRecorded(state, state, () -> releasedIds.add(id)));
    cluster.events.runFor(5_000);
    assertThat(releasedIds).as("orderers with a released vote").hasSameElementsAs(ordererIds);
  }

  private boolean isAnyDiskAccepted() {
    List<DiskVerdict> verdicts = VOTER_IDS.stream().map(id -> getMarkers(id).checkDisk()).toList();
    return verdicts.stream().anyMatch(verdict -> verdict.isCurrent() || verdict.isUnrefuted());
  }

  private MarkerProtocol getMarkers(int ordererId) {
    return (MarkerProtocol)
        cluster.agreement.instances.get(ordererId).application.getDiskAttestor();
  }

  private OptionalMarker exchangeMarker(int ordererId, int peerId, OptionalMarker request) {
    if (!isPeerReachable.test(peerId)) {
      return null;
    }
    Map<Integer, OptionalMarker> markersByPeer =
        peerMarkersByOrderer.computeIfAbsent(ordererId, _ -> new HashMap<>());
    markersByPeer.putIfAbsent(peerId, OptionalMarker.getDefaultInstance());
    return markersByPeer.merge(peerId, request, VoteMarkers::applyRequest);
  }

  private static NetworkConfiguration createGenesis() {
    Genesis.Builder genesis =
        TestNetworks.createGenesis("raft", 3, limits -> limits).getGenesis().toBuilder();
    genesis.getConfigurationBuilder().clearPeers();
    for (int memberId = 1; memberId <= 3; memberId++) {
      for (int index = 0; index < 3; index++) {
        genesis
            .getConfigurationBuilder()
            .addPeers(TestNetworks.createNode(100 + 10 * memberId + index, memberId));
      }
    }
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }
}
