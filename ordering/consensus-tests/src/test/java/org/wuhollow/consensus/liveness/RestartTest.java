package org.wuhollow.consensus.liveness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.consensus.liveness.ScriptedCluster.CORRECT_IDS;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.orderer.OrdererStatus;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.marker.MarkerState;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** The organization of orderer 1 has two peers, and that of orderer 3 has one. */
class RestartTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startLoad() {
    cluster.selectLeader(4);
    cluster.addLoad(CORRECT_IDS, 20, 60_000);
    cluster.events.runFor(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnUnderLoadChangesNoView(boolean isDiskEmpty) {
    long view = cluster.getView();
    cluster.filter = (senderId, recipientId, _) -> senderId != 1 && recipientId != 1;
    cluster.events.runFor(20_000);
    cluster.filter = (_, _, _) -> true;
    cluster.restartOrderer(1, isDiskEmpty ? new InMemoryFileSystem() : cluster.disks.get(1));

    assertThat(cluster.events.runUntil(() -> getStatus(1).isCurrent(), 3_000)).isTrue();
    assertThat(cluster.getMaxHeight() - cluster.orderers.get(1).getBlockSource().getHeight())
        .isLessThan(10);
    silenceTwoOrderers();
    assertThat(isOrdering()).isTrue();
    assertThat(cluster.getView()).isEqualTo(view);
  }

  @Test
  void laggingOrdererIsNotCurrent() {
    cluster.filter = (_, recipientId, message) -> recipientId != 1 || message.hasChainStatus();
    cluster.events.runFor(2_000);
    assertThat(getStatus(1).isCurrent()).isFalse();
    cluster.filter = (_, _, _) -> true;
    cluster.events.runFor(3_000);
    assertThat(getStatus(1).isCurrent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskDoesNotVouchForItself(boolean werePeersDown) {
    if (werePeersDown) {
      stopPeers(1);
    }
    cluster.events.runFor(3_000);
    InMemoryFileSystem backup = cluster.disks.get(1).copy();
    cluster.events.runFor(200);
    silenceTwoOrderers();
    cluster.restartOrderer(1, backup);
    cluster.events.runFor(10);
    cluster.peers.startAllPeers();
    cluster.events.runFor(20_000);
    assertThat(getStatus(1).consensus().role()).isEqualTo(ConsensusStatus.Role.REJOINING);
  }

  @Test
  void outageOfAllPeersDoesNotStopOrdering() {
    cluster.orderers.keySet().forEach(this::stopPeers);
    assertThat(isOrdering()).isTrue();
    assertThat(getStatus(1).markerState()).isEqualTo(MarkerState.SUSPENDED);
    cluster.peers.startAllPeers();
    cluster.events.runFor(3_000);

    silenceTwoOrderers();
    CORRECT_IDS.forEach(id -> cluster.restartOrderer(id, cluster.disks.get(id)));
    assertThat(isOrdering()).isTrue();
  }

  @Test
  void quorumOutlivesTheOwnPeersAndNeedsTheOperatorWithoutForeignPeers() {
    silenceTwoOrderers();
    stopPeers(3);
    assertThat(isOrdering()).isTrue();

    stopPeers(1);
    assertThat(isOrdering()).isTrue();
    assertThat(getStatus(1).markerState()).isEqualTo(MarkerState.SUSPENDED);

    stopPeers(6);
    assertThat(isOrdering()).isFalse();
    assertThat(CORRECT_IDS).allMatch(id -> getStatus(id).markerState() == MarkerState.BLOCKED);
    List.of(1, 2, 4, 5).forEach(id -> cluster.orderers.get(id).vouchForDisk());
    assertThat(isOrdering()).isFalse();
    assertThat(getStatus(1).markerState()).isNotEqualTo(MarkerState.BLOCKED);
    cluster.orderers.get(3).vouchForDisk();
    assertThat(isOrdering()).isTrue();
  }

  /** Each orderer's markers stay in force at all others, as they would at f liars. */
  @Test
  void foreignPeersExposeADiskThatLacksTheVotesWithoutOwnMarkers() {
    cluster.filter =
        (senderId, _, message) -> senderId <= 5 && !message.getSuspensionRequest().getSuspends();
    stopPeers(1);
    assertThat(isOrdering()).isTrue();
    InMemoryFileSystem backup = cluster.disks.get(1).copy();
    cluster.events.runFor(200);

    cluster.restartOrderer(1, backup);
    cluster.events.runFor(10);
    cluster.peers.startAllPeers();
    cluster.events.runFor(20_000);

    assertThat(getStatus(1).consensus().role()).isEqualTo(ConsensusStatus.Role.REJOINING);
  }

  private boolean isOrdering() {
    cluster.events.runFor(4_000);
    long height = cluster.getMaxHeight();
    cluster.events.runFor(1_000);
    return cluster.getMaxHeight() > height;
  }

  private void silenceTwoOrderers() {
    cluster.filter = (senderId, _, _) -> senderId <= 5;
  }

  private void stopPeers(int organizationId) {
    ScriptedCluster.GENESIS
        .getPeers(organizationId)
        .forEach(peer -> cluster.peers.stopPeer(peer.getId(), 600_000));
  }

  private OrdererStatus getStatus(int ordererId) {
    return cluster.orderers.get(ordererId).getStatus();
  }
}
