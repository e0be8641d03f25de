package org.wuhollow.peer.sync;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Assigns every peer the node that it normally receives blocks from. All peers compute the same
 * tree from the configuration, and no node's child count grows with the network.
 *
 * <p>Within a site, the highest-numbered peer of each organization is its relay, since clients send
 * their work to the lowest-numbered. Relays form a heap under the site's orderers, and an
 * organization's other peers form a heap under its relay. Only a site without orderers is fed
 * across sites, through one link.
 */
final class DeliveryTree {
  /** Local children per orderer. Sending blocks competes with ordering for an orderer's CPU. */
  static final int ORDERER_FAN_OUT = 2;

  /** Children per peer in each of the heaps: relays, own organization, and other sites. */
  static final int PEER_FAN_OUT = 4;

  private final List<NodeDefinition> orderers;
  private final List<NodeDefinition> peers;
  private final Map<Integer, NodeDefinition> parentByPeerId = new HashMap<>();

  DeliveryTree(List<NodeDefinition> orderers, List<NodeDefinition> peers) {
    this.orderers = orderers.stream().sorted(comparingInt(NodeDefinition::getId)).toList();
    this.peers = peers.stream().sorted(comparingInt(NodeDefinition::getId)).toList();
    Map<String, Map<Integer, List<NodeDefinition>>> peersBySiteAndOrganization = new TreeMap<>();
    for (NodeDefinition peer : this.peers) {
      peersBySiteAndOrganization
          .computeIfAbsent(peer.getSite(), _ -> new TreeMap<>())
          .computeIfAbsent(peer.getOrganizationId(), _ -> new ArrayList<>())
          .add(peer);
    }
    List<NodeDefinition> remoteSiteRoots = new ArrayList<>();
    peersBySiteAndOrganization.forEach(
        (site, peersByOrganization) -> {
          List<NodeDefinition> relays = new ArrayList<>();
          for (List<NodeDefinition> members : peersByOrganization.values()) {
            relays.add(members.getLast());
            attachHeap(
                List.of(members.getLast()), PEER_FAN_OUT, members.subList(0, members.size() - 1));
          }
          List<NodeDefinition> localOrderers =
              this.orderers.stream().filter(orderer -> orderer.getSite().equals(site)).toList();
          if (localOrderers.isEmpty()) {
            remoteSiteRoots.add(relays.getFirst());
            attachHeap(relays.subList(0, 1), PEER_FAN_OUT, relays.subList(1, relays.size()));
          } else {
            attachHeap(localOrderers, ORDERER_FAN_OUT, relays);
          }
        });
    attachHeap(this.orderers, 1, remoteSiteRoots);
  }

  /** Returns the parent first and an orderer last, or nothing for a peer outside the tree. */
  List<NodeDefinition> getAncestors(int peerId) {
    List<NodeDefinition> ancestors = new ArrayList<>();
    for (NodeDefinition parent = parentByPeerId.get(peerId);
        parent != null;
        parent = parentByPeerId.get(parent.getId())) {
      ancestors.add(parent);
    }
    return ancestors;
  }

  /**
   * Returns every other node in the order in which the peer tries it as a source: ancestors,
   * orderers, and then peers, which matter once the orderers have pruned. Nearer nodes come first,
   * and different peers start at different nodes so that a failure spreads its load.
   */
  List<NodeDefinition> listSources(int peerId) {
    NodeDefinition self = findPeer(peers, peerId);
    Set<NodeDefinition> sources = new LinkedHashSet<>(getAncestors(self.getId()));
    sources.addAll(sortByProximity(orderers, self));
    sources.addAll(sortByProximity(peers, self));
    sources.removeIf(source -> source.getId() == self.getId());
    return List.copyOf(sources);
  }

  /**
   * A peer that joins later is not in the configurations that it replays first, and has no site.
   */
  static NodeDefinition findPeer(List<NodeDefinition> peers, int peerId) {
    return peers.stream()
        .filter(peer -> peer.getId() == peerId)
        .findAny()
        .orElseGet(() -> NodeDefinition.newBuilder().setId(peerId).build());
  }

  private static List<NodeDefinition> sortByProximity(
      List<NodeDefinition> nodes, NodeDefinition self) {
    List<NodeDefinition> sorted = new ArrayList<>(nodes);
    Collections.rotate(sorted, -self.getId());
    sorted.sort(comparingInt(node -> node.getSite().equals(self.getSite()) ? 0 : 1));
    return sorted;
  }

  /** Fills the roots' slots evenly, and then each attached node's in breadth-first order. */
  private void attachHeap(List<NodeDefinition> roots, int rootFanOut, List<NodeDefinition> nodes) {
    int rootSlotCount = roots.size() * rootFanOut;
    for (int i = 0; i < nodes.size(); i++) {
      NodeDefinition parent =
          i < rootSlotCount
              ? roots.get(i % roots.size())
              : nodes.get((i - rootSlotCount) / PEER_FAN_OUT);
      parentByPeerId.put(nodes.get(i).getId(), parent);
    }
  }
}
