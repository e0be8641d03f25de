package org.wuhollow.core.config;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Bounds the peers that follow one node's blocks, so that peers that lag cannot pile onto the nodes
 * that do not. The {@link DeliveryTree} reserves a stream for some peers. All others share a few
 * spare streams, of which an organization gets one. Not thread-safe.
 */
public final class StreamAdmission {
  public static final String REFUSAL =
      "this node has no spare block stream for the calling peer; use another source";

  /** A node has one open-ended stream and one range at a source, so that it gets a block once. */
  public static final String REPLACEMENT = "the calling node has opened another block stream";

  private static final int SPARE_STREAM_COUNT = 2;

  /** With this many streams, a node has none for grandchildren and no spare ones. */
  private static final int FULL_STREAM_COUNT = 5;

  private final int nodeId;
  private @Nullable DeliveryTree cachedTree;
  private long configurationNumber;

  public StreamAdmission(int nodeId) {
    this.nodeId = nodeId;
  }

  /** A caller that is not a peer is always admitted, and does not count. */
  public boolean isAdmitted(
      NetworkConfiguration configuration, int callerId, List<Integer> subscriberIds) {
    NodeDefinition caller = configuration.findPeer(callerId);
    boolean isFull =
        subscriberIds.stream()
                .filter(id -> id != callerId && configuration.findPeer(id) != null)
                .distinct()
                .count()
            >= FULL_STREAM_COUNT;
    if (caller == null || hasReservation(configuration, callerId, isFull ? 1 : 2)) {
      return true;
    }
    List<Integer> organizationIds =
        subscriberIds.stream()
            .filter(id -> id != callerId && !hasReservation(configuration, id, 2))
            .distinct()
            .map(configuration::findPeer)
            .filter(Objects::nonNull)
            .map(NodeDefinition::getOrganizationId)
            .toList();
    return !isFull
        && organizationIds.size() < SPARE_STREAM_COUNT
        && !organizationIds.contains(caller.getOrganizationId());
  }

  /**
   * A peer has one at its nearest ancestors and its standby; an orderer's child at all orderers.
   */
  private boolean hasReservation(
      NetworkConfiguration configuration, int peerId, int ancestorCount) {
    if (cachedTree == null || configurationNumber != configuration.getNumber()) {
      cachedTree = new DeliveryTree(configuration.getOrderers(), configuration.getPeers());
      configurationNumber = configuration.getNumber();
    }
    List<NodeDefinition> ancestors = cachedTree.getAncestors(peerId);
    return ancestors.isEmpty()
        || (ancestors.size() == 1 && configuration.findOrderer(nodeId) != null)
        || ancestors.stream().limit(ancestorCount).anyMatch(node -> node.getId() == nodeId)
        || cachedTree.findStandby(peerId).filter(node -> node.getId() == nodeId).isPresent();
  }
}
