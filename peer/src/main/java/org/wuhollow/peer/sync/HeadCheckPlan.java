package org.wuhollow.peer.sync;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.wuhollow.protocol.NodeDefinition;

/** Whom a peer asks for their heads, and how often, under one configuration. */
final class HeadCheckPlan {
  /** How often each orderer should hear from each organization, whose peers share that work. */
  private static final long ORGANIZATION_REPORT_INTERVAL_MS = 500;

  private static final long MIN_ORDERER_INTERVAL_MS = 50;

  /** Beyond this many peers, each asks less often, so that the orderers' load stops growing. */
  private static final int FULL_RATE_PEER_COUNT = 256;

  /** Bounds the connections that exist only to compare commit hashes. */
  private static final int MAX_WITNESS_COUNT = 3;

  private final List<Integer> ordererIds;
  private final List<Integer> witnessIds = new ArrayList<>();
  private final Optional<Integer> parentId;
  private final Optional<Integer> standbyId;
  private final Duration ordererInterval;
  private long ordererTurn;
  private long witnessTurn;

  HeadCheckPlan(int peerId, List<NodeDefinition> orderers, List<NodeDefinition> peers) {
    NodeDefinition self = DeliveryTree.findPeer(peers, peerId);
    ordererIds = orderers.stream().map(NodeDefinition::getId).toList();
    ordererTurn = self.getId();
    long ownPeerCount =
        peers.stream().filter(peer -> peer.getOrganizationId() == self.getOrganizationId()).count();
    long intervalMs =
        Math.clamp(
            ORGANIZATION_REPORT_INTERVAL_MS * ownPeerCount / orderers.size(),
            MIN_ORDERER_INTERVAL_MS,
            ORGANIZATION_REPORT_INTERVAL_MS);
    var tree = new DeliveryTree(orderers, peers);
    parentId = tree.getAncestors(peerId).stream().findFirst().map(NodeDefinition::getId);
    standbyId = tree.findStandby(peerId).map(NodeDefinition::getId);
    boolean isFullRate = isFedByOrderer() || peers.size() <= FULL_RATE_PEER_COUNT;
    ordererInterval =
        Duration.ofMillis(
            isFullRate ? intervalMs : intervalMs * peers.size() / FULL_RATE_PEER_COUNT);
    selectWitnesses(self, peers);
  }

  /** Returns the interval between two requests to orderers while blocks arrive. */
  Duration getOrdererInterval() {
    return ordererInterval;
  }

  /** Returns whether the parent is an orderer, which makes every other orderer a standby too. */
  boolean isFedByOrderer() {
    return parentId.filter(ordererIds::contains).isPresent();
  }

  boolean isParent(int nodeId) {
    return parentId.equals(Optional.of(nodeId));
  }

  /** Returns the node to compare {@code sourceId} with: the standby, or the parent in its stead. */
  Optional<Integer> findStandbyId(int sourceId) {
    return standbyId.equals(Optional.of(sourceId)) ? parentId : standbyId;
  }

  int takeNextOrdererId() {
    return ordererIds.get(Math.floorMod(ordererTurn++, ordererIds.size()));
  }

  /** Returns a peer of another organization, if there is one. */
  OptionalInt takeNextWitnessId() {
    return witnessIds.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(witnessIds.get(Math.floorMod(witnessTurn++, witnessIds.size())));
  }

  private void selectWitnesses(NodeDefinition self, List<NodeDefinition> peers) {
    List<NodeDefinition> candidates = new ArrayList<>(peers);
    Collections.rotate(candidates, -candidates.indexOf(self));
    Set<Integer> organizationIds = new HashSet<>(Set.of(self.getOrganizationId()));
    for (NodeDefinition peer : candidates) {
      if (witnessIds.size() < MAX_WITNESS_COUNT && organizationIds.add(peer.getOrganizationId())) {
        witnessIds.add(peer.getId());
      }
    }
  }
}
