package org.wuhollow.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.protocol.NodeDefinition;

class DeliveryTreeTest {
  private static NodeDefinition createNode(int id, int organizationId, int site) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setOrganizationId(organizationId)
        .setSite("site" + site)
        .build();
  }

  @ParameterizedTest
  @CsvSource({
    // organizations, peers each, orderers, sites, max hops, max hops across sites
    "1, 1, 1, 1, 1, 0",
    "14, 4, 7, 1, 4, 0",
    "14, 4, 7, 4, 6, 0",
    "14, 4, 1, 4, 10, 2",
    "250, 4, 7, 4, 12, 0",
    "250, 4, 7, 8, 12, 1",
    "1, 1000, 3, 1, 14, 0"
  })
  void treeIsShallowAndItsFanOutIsFixed(
      int organizationCount,
      int peersEach,
      int ordererCount,
      int siteCount,
      int maxHops,
      int maxCrossSiteHops) {
    List<NodeDefinition> orderers = new ArrayList<>();
    for (int i = 0; i < ordererCount; i++) {
      orderers.add(createNode(i + 1, i + 1, i % siteCount));
    }
    List<NodeDefinition> peers = new ArrayList<>();
    for (int i = 0; i < organizationCount * peersEach; i++) {
      peers.add(createNode(100 + i, i / peersEach + 1, i / peersEach % siteCount));
    }
    var tree = new DeliveryTree(orderers, peers);
    var treeOfReorderedNodes = new DeliveryTree(orderers.reversed(), peers.reversed());

    Map<NodeDefinition, Integer> childCountByNode = new HashMap<>();
    for (NodeDefinition peer : peers) {
      List<NodeDefinition> ancestors = tree.getAncestors(peer.getId());
      childCountByNode.merge(ancestors.getFirst(), 1, Integer::sum);
      assertThat(ancestors)
          .hasSizeLessThanOrEqualTo(maxHops)
          .isEqualTo(treeOfReorderedNodes.getAncestors(peer.getId()));
      assertThat(ancestors.getLast()).isIn(orderers);
      assertThat(
              ancestors.stream()
                  .map(NodeDefinition::getSite)
                  .filter(site -> !site.equals(peer.getSite()))
                  .distinct())
          .hasSizeLessThanOrEqualTo(maxCrossSiteHops);
    }
    childCountByNode.forEach(
        (node, childCount) ->
            assertThat(childCount)
                .isLessThanOrEqualTo(orderers.contains(node) ? 3 : maxCrossSiteHops > 1 ? 3 : 2));
    assertThat(tree.listSources(peers.getLast().getId())).hasSize(ordererCount + peers.size() - 1);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, 2", "5, 2", "15, 2", "60, 1", "61, 2"})
  void standbySharesNoRelayAndServesAtMostTwoPeers(int organizationCount, int ordererCount) {
    List<NodeDefinition> orderers =
        IntStream.range(0, ordererCount).mapToObj(i -> createNode(i + 1, i + 1, 0)).toList();
    List<NodeDefinition> peers =
        IntStream.range(0, organizationCount * 4)
            .mapToObj(i -> createNode(100 + i, i / 4 + 1, 0))
            .toList();
    var tree = new DeliveryTree(orderers, peers);

    Map<NodeDefinition, Integer> peerCountByStandby = new HashMap<>();
    for (NodeDefinition peer : peers) {
      NodeDefinition standby = tree.findStandby(peer.getId()).orElseThrow();
      peerCountByStandby.merge(standby, 1, Integer::sum);
      List<NodeDefinition> bothPaths = new ArrayList<>(List.of(peer, standby));
      bothPaths.addAll(tree.getAncestors(peer.getId()));
      bothPaths.addAll(tree.getAncestors(standby.getId()));
      if (ordererCount == 1) {
        bothPaths.removeAll(orderers);
      }
      assertThat(bothPaths).doesNotHaveDuplicates();
    }
    assertThat(peerCountByStandby.values()).allMatch(peerCount -> peerCount <= 2);
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 2", "6, 1, 3", "8, 1, 4", "8, 3, 4", "14, 4, 7", "5, 1, 5", "6, 1, 5"})
  void standbyIsNeitherAncestorNorDescendant(
      int organizationCount, int ordererCount, int siteCount) {
    List<NodeDefinition> orderers =
        IntStream.range(0, ordererCount).mapToObj(i -> createNode(i + 1, i + 1, i)).toList();
    List<NodeDefinition> peers =
        IntStream.range(0, organizationCount * 2)
            .mapToObj(i -> createNode(100 + i, i / 2 + 1, i / 2 % siteCount))
            .toList();
    var tree = new DeliveryTree(orderers, peers);

    // The root of a site without orderers and its child can be each other's only candidates.
    List<NodeDefinition> pairedPeers =
        peers.stream().filter(peer -> tree.findStandby(peer.getId()).isPresent()).toList();
    assertThat(pairedPeers).hasSizeGreaterThanOrEqualTo(peers.size() - 2);
    for (NodeDefinition peer : pairedPeers) {
      NodeDefinition standby = tree.findStandby(peer.getId()).orElseThrow();
      assertThat(tree.getAncestors(peer.getId())).doesNotContain(standby);
      assertThat(tree.getAncestors(standby.getId())).doesNotContain(peer);
    }
  }

  @Test
  void referenceFirstPeersSendNothingAndFollowNoKeeperOfTheirMember() {
    List<NodeDefinition> orderers =
        IntStream.range(0, 7).mapToObj(i -> createNode(i + 1, i + 1, i % 4)).toList();
    List<NodeDefinition> peers =
        IntStream.range(0, 56).mapToObj(i -> createNode(100 + i, i / 4 + 1, i / 4 % 4)).toList();
    var tree = new DeliveryTree(orderers, peers);

    List<NodeDefinition> parents =
        peers.stream()
            .map(peer -> tree.getAncestors(peer.getId()).getFirst())
            .filter(peers::contains)
            .toList();
    assertThat(parents).noneMatch(parent -> parent.getId() % 4 == 0);
    // Each head has two children. The site with one orderer has three organizations, so one further
    // peer feeds a second chain.
    assertThat(parents.stream().distinct()).hasSize(parents.size() - 14 - 1);
    for (int index = 0; index < peers.size(); index += 4) {
      List<NodeDefinition> memberPeers = peers.subList(index, index + 4);
      assertThat(tree.getAncestors(memberPeers.getFirst().getId()))
          .startsWith(memberPeers.getLast())
          .noneMatch(node -> HistoryKeepers.isDefaultKeeper(memberPeers, node.getId()));
    }
  }

  @Test
  void organizationsWithTheirOwnSitesArePairedAcrossSites() {
    List<NodeDefinition> orderers =
        IntStream.range(0, 7).mapToObj(i -> createNode(i + 1, i + 1, 10 + i)).toList();
    List<NodeDefinition> peers =
        IntStream.range(0, 56).mapToObj(i -> createNode(100 + i, i / 4 + 1, 10 + i / 4)).toList();
    var tree = new DeliveryTree(orderers, peers);

    for (NodeDefinition peer : peers) {
      NodeDefinition standby = tree.findStandby(peer.getId()).orElseThrow();
      assertThat(tree.getAncestors(standby.getId()))
          .doesNotContainAnyElementsOf(tree.getAncestors(peer.getId()));
    }
  }
}
