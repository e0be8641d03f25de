package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SnapshotRange;

class SnapshotHeightsTest {
  private final Map<NodeDefinition, LedgerDescription> ledgers = new HashMap<>();

  @Test
  void restartedRequesterPrefersItsOwnSnapshotToALaterOne() {
    var rule = new TrustRule(OrganizationSet.of(1, 2, 3, 4), 1, true);
    addPeer(1, 500, 500L, 600L);
    addPeer(2, 600, 500L, 600L, 700L);
    addPeer(3, 0, 700L);

    assertThat(findSharedHeight(rule, 0, 0)).isEqualTo(500);
    assertThat(findSharedHeight(rule, 0, 500)).isEqualTo(600);
    assertThat(findSharedHeight(rule, 0, 600)).isZero();
  }

  @Test
  void requesterOfChangesSharesAWholeStateOnlyWithItsOwnOrganization() {
    var rule = new TrustRule(OrganizationSet.of(1, 2, 3, 4), 1, true);
    addPeer(1, 500, 500L, 600L);
    addPeer(2, 600, 500L, 600L);

    assertThat(findSharedHeight(rule, 101, 100)).isEqualTo(500);
    assertThat(findSharedHeight(rule, 501, 500)).isZero();
  }

  @Test
  void twoPeersOfOneMemberCannotChooseTheHeight() {
    Map.of(
            TestChain.createNode(1, 1),
            50L,
            TestChain.createNode(2, 2),
            50L,
            TestChain.createNode(3, 3),
            9_000L,
            TestChain.createNode(4, 3),
            9_000L)
        .forEach(
            (peer, height) ->
                ledgers.put(peer, LedgerDescription.newBuilder().setHeight(height).build()));

    assertThat(SnapshotHeights.computeMedian(ledgers, LedgerDescription::getHeight)).isEqualTo(50);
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

  private long findSharedHeight(TrustRule rule, long firstHeight, long minHeight) {
    return SnapshotHeights.findSharedSnapshot(
            ledgers, rule, firstHeight, range -> range.getHeight() > minHeight)
        .map(SnapshotRange::getHeight)
        .orElse(0L);
  }

  private void addPeer(int organizationId, long requestedHeight, Long... heights) {
    ledgers.put(
        NodeDefinition.newBuilder().setOrganizationId(organizationId).build(),
        LedgerDescription.newBuilder()
            .setRequestedSnapshot(SnapshotHeights.createRange(0, requestedHeight))
            .addAllSnapshots(
                Stream.of(heights).map(height -> SnapshotHeights.createRange(0, height)).toList())
            .build());
  }
}
