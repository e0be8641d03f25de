package org.wuhollow.peer.sync;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.wuhollow.core.config.DeliveryTree;
import org.wuhollow.protocol.NodeDefinition;

/**
 * The nodes from which one peer can stream blocks.
 *
 * @param rankedIds all of them, the most preferred first: ancestors, orderers, other peers
 * @param fallbackIds peers to ask when no neighbor helps: the standby's parent. A further ancestor
 *     would get a connection from each of up to 16 more descendants at every stall.
 * @param depth the number of peers between this one and its orderer
 */
record Sources(
    List<Integer> rankedIds,
    List<Integer> ordererIds,
    Optional<Integer> standbyId,
    List<Integer> fallbackIds,
    int depth) {
  /** With two children each, a peer is then the neighbor of at most 14 descendants. */
  private static final int NEIGHBOR_ANCESTOR_COUNT = 3;

  static Sources forPeer(int peerId, List<NodeDefinition> orderers, List<NodeDefinition> peers) {
    var tree = new DeliveryTree(orderers, peers);
    Optional<Integer> standbyId = tree.findStandby(peerId).map(NodeDefinition::getId);
    return new Sources(
        tree.listSources(peerId).stream().map(NodeDefinition::getId).toList(),
        orderers.stream().map(NodeDefinition::getId).toList(),
        standbyId,
        standbyId.stream()
            .flatMap(id -> tree.getAncestors(id).stream().limit(1))
            .filter(node -> !orderers.contains(node))
            .map(NodeDefinition::getId)
            .toList(),
        Math.max(0, tree.getAncestors(peerId).size() - 1));
  }

  int getParentId() {
    return rankedIds.getFirst();
  }

  boolean isStandby(int nodeId) {
    return standbyId.equals(Optional.of(nodeId));
  }

  /** Returns the standby and the nearest ancestors, with which a peer compares its source. */
  List<Integer> listNeighborIds() {
    int ancestorCount = Math.min(NEIGHBOR_ANCESTOR_COUNT, depth + 1);
    return Stream.concat(standbyId.stream(), rankedIds.subList(0, ancestorCount).stream()).toList();
  }

  /**
   * Returns the nodes that should replace {@code sourceId} once they are level with it. They are
   * ancestors and orderers, because any other peer may be level by streaming from this one.
   */
  List<Integer> listPreferredIds(int sourceId) {
    if (isStandby(sourceId)) {
      return List.of(getParentId());
    }
    return rankedIds.subList(0, depth + ordererIds.size()).stream()
        .takeWhile(nodeId -> nodeId != sourceId)
        .toList();
  }
}
