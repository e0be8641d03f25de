package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    "14, 4, 7, 1, 2, 0",
    "14, 4, 7, 4, 3, 0",
    "14, 4, 1, 4, 4, 2",
    "250, 4, 7, 4, 5, 0",
    "250, 4, 7, 8, 5, 1",
    "1, 1000, 3, 1, 6, 0"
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
            assertThat(childCount).isLessThanOrEqualTo(orderers.contains(node) ? 3 : 12));
    assertThat(tree.listSources(peers.getLast().getId())).hasSize(ordererCount + peers.size() - 1);
  }
}
