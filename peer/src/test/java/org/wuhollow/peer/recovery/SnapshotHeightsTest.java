package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

class SnapshotHeightsTest {
  private final Map<NodeDefinition, LedgerDescription> ledgers = new HashMap<>();

  @Test
  void restartedRequesterPrefersItsOwnSnapshotToALaterOne() {
    var rule = new TrustRule(4, 1, true);
    addPeer(1, 500, 500L, 600L);
    addPeer(2, 600, 500L, 600L, 700L);
    addPeer(3, 0, 700L);

    assertThat(SnapshotHeights.findSharedHeight(ledgers, rule, 0)).isEqualTo(500);
    assertThat(SnapshotHeights.findSharedHeight(ledgers, rule, 500)).isEqualTo(600);
    assertThat(SnapshotHeights.findSharedHeight(ledgers, rule, 600)).isZero();
  }

  @Test
  void simultaneousRequestersChooseOneHeight() {
    assertThat(SnapshotHeights.computeNewHeight(1_020, 75)).isEqualTo(1_152);
    assertThat(SnapshotHeights.computeNewHeight(1_028, 86)).isEqualTo(1_152);
  }

  @Test
  void idleNetworkUsesItsHead() {
    assertThat(SnapshotHeights.computeNewHeight(1_021, 0)).isEqualTo(1_021);
  }

  private void addPeer(int organizationId, long requestedHeight, Long... heights) {
    ledgers.put(
        NodeDefinition.newBuilder().setOrganizationId(organizationId).build(),
        LedgerDescription.newBuilder()
            .setRequestedSnapshotHeight(requestedHeight)
            .addAllSnapshotHeights(List.of(heights))
            .build());
  }
}
