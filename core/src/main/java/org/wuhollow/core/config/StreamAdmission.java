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

  private static final int SPARE_STREAM_COUNT = 2;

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
    if (caller == null || hasReservation(configuration, callerId)) {
      return true;
    }
    List<Integer> organizationIds =
        subscriberIds.stream()
            .filter(id -> id != callerId && !hasReservation(configuration, id))
            .distinct()
            .map(configuration::findPeer)
            .filter(Objects::nonNull)
            .map(NodeDefinition::getOrganizationId)
            .toList();
    return organizationIds.size() < SPARE_STREAM_COUNT
        && !organizationIds.contains(caller.getOrganizationId());
  }

  /** An orderer serves the top two levels; a peer its children and those whose standby it is. */
  private boolean hasReservation(NetworkConfiguration configuration, int peerId) {
    if (cachedTree == null || configurationNumber != configuration.getNumber()) {
      cachedTree = new DeliveryTree(configuration.getOrderers(), configuration.getPeers());
      configurationNumber = configuration.getNumber();
    }
    List<NodeDefinition> ancestors = cachedTree.getAncestors(peerId);
    if (ancestors.isEmpty() || configuration.findOrderer(nodeId) != null) {
      return ancestors.size() <= 2;
    }
    return ancestors.getFirst().getId() == nodeId
        || cachedTree.findStandby(peerId).filter(node -> node.getId() == nodeId).isPresent();
  }
}
