package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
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

  private void addPeer(int organizationId, int peerId, Long... snapshotHeights) {
    ledgers.put(
        NodeDefinition.newBuilder().setId(peerId).setOrganizationId(organizationId).build(),
        LedgerDescription.newBuilder().addAllSnapshotHeights(List.of(snapshotHeights)).build());
  }
}
