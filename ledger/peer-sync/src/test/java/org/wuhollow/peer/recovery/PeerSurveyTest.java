package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

class PeerSurveyTest {
  private final Map<NodeDefinition, LedgerDescription> ledgers = new LinkedHashMap<>();

  @Test
  void newSnapshotAvoidsPeersThatHoldAnother() {
    addPeer(3, 31, 500L);
    addPeer(3, 32);
    addPeer(3, 33);
    addPeer(4, 41);
    addPeer(4, 42);
    addPeer(1, 11, 500L, 600L);
    addPeer(1, 12, 500L);
    addPeer(2, 21, 500L);

    assertThat(PeerSurvey.listLeastBusyPeers(ledgers, _ -> false))
        .extracting(NodeDefinition::getId)
        .containsExactly(32, 41, 12, 21);
  }

  @Test
  void newSnapshotAvoidsAnIdlePeerThatHasFailed() {
    addPeer(3, 31);
    addPeer(3, 32, 500L);
    addPeer(4, 41);

    assertThat(PeerSurvey.listLeastBusyPeers(ledgers, peer -> peer.getId() != 32))
        .extracting(NodeDefinition::getId)
        .containsExactly(32, 41);
  }

  @Test
  void replayInALargeNetworkAsksFewPeersAndItsOwnFirst() {
    var genesis = TestChain.createGenesis();
    var builder = genesis.getConfigurationBuilder().setNextOrganizationId(100).setNextNodeId(100);
    for (int id = 20; id < 100; id++) {
      builder
          .addOrganizationsBuilder()
          .setId(id)
          .setName("member" + id)
          .addAdminKeys(TestChain.getAdminKey(id).getVerifyingKey().getBytes());
      builder
          .addPeersBuilder()
          .setId(id)
          .setName("node" + id)
          .setOrganizationId(id)
          .setSigningKey(TestChain.getKey(id).getVerifyingKey().getBytes());
    }
    var configuration = NetworkConfiguration.fromGenesis(genesis.build().toByteString());
    try (var connections = new PeerConnections(/* transport= */ null)) {
      var survey = new PeerSurvey(1, () -> configuration, connections);

      assertThat(survey.listCandidates()).hasSizeGreaterThan(30);
      assertThat(survey.listReplayCandidates())
          .extracting(NodeDefinition::getId)
          .hasSize(24)
          .startsWith(5, 6);
    }
  }

  private void addPeer(int organizationId, int peerId, Long... snapshotHeights) {
    ledgers.put(
        NodeDefinition.newBuilder().setId(peerId).setOrganizationId(organizationId).build(),
        LedgerDescription.newBuilder()
            .addAllSnapshots(
                Stream.of(snapshotHeights)
                    .map(height -> SnapshotHeights.createRange(0, height))
                    .toList())
            .build());
  }
}
