package org.wuhollow.core.config;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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

  /**
   * A peer keeps room for its children and the peers whose standby it is, within this many streams.
   */
  private static final int MAX_PEER_STREAM_COUNT = 6;

  private final int nodeId;
  private @Nullable DeliveryTree cachedTree;
  private long configurationNumber;

  /** The peers that even a full node admits. */
  private Set<Integer> reservedIds = Set.of();

  public StreamAdmission(int nodeId) {
    this.nodeId = nodeId;
  }

  /** A caller that is not a peer is always admitted, and does not count. */
  public boolean isAdmitted(
      NetworkConfiguration configuration, int callerId, List<Integer> subscriberIds) {
    NodeDefinition caller = configuration.findPeer(callerId);
    if (caller == null) {
      return true;
    }
    DeliveryTree tree = getTree(configuration);
    List<Integer> peerIds =
        subscriberIds.stream()
            .filter(id -> id != callerId && configuration.findPeer(id) != null)
            .distinct()
            .toList();
    boolean isFull =
        peerIds.size() >= FULL_STREAM_COUNT
            || (configuration.findPeer(nodeId) != null
                && reservedIds.size()
                        + peerIds.stream().filter(id -> !reservedIds.contains(id)).count()
                    >= MAX_PEER_STREAM_COUNT);
    if (hasReservation(configuration, tree, callerId, isFull ? 1 : 2)) {
      return true;
    }
    List<Integer> organizationIds =
        subscriberIds.stream()
            .filter(id -> id != callerId && !hasReservation(configuration, tree, id, 2))
            .distinct()
            .map(configuration::findPeer)
            .filter(Objects::nonNull)
            .map(NodeDefinition::getOrganizationId)
            .toList();
    return !isFull
        && organizationIds.size() < SPARE_STREAM_COUNT
        && !organizationIds.contains(caller.getOrganizationId());
  }

  private DeliveryTree getTree(NetworkConfiguration configuration) {
    if (cachedTree != null && configurationNumber == configuration.getNumber()) {
      return cachedTree;
    }
    DeliveryTree tree = new DeliveryTree(configuration.getOrderers(), configuration.getPeers());
    cachedTree = tree;
    configurationNumber = configuration.getNumber();
    reservedIds =
        configuration.getPeers().stream()
            .map(NodeDefinition::getId)
            .filter(id -> hasReservation(configuration, tree, id, 1))
            .collect(Collectors.toSet());
    return tree;
  }

  /**
   * A peer has one at its nearest ancestors and its standby; an orderer's child at all orderers.
   */
  private boolean hasReservation(
      NetworkConfiguration configuration, DeliveryTree tree, int peerId, int ancestorCount) {
    List<NodeDefinition> ancestors = tree.getAncestors(peerId);
    return ancestors.isEmpty()
        || (ancestors.size() == 1 && configuration.findOrderer(nodeId) != null)
        || ancestors.stream().limit(ancestorCount).anyMatch(node -> node.getId() == nodeId)
        || tree.findStandby(peerId).filter(node -> node.getId() == nodeId).isPresent();
  }
}
