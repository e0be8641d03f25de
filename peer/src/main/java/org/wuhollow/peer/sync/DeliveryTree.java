package org.wuhollow.peer.sync;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 *
 * <p>Organizations at the same depth of different branches are paired, and their peers are each
 * other's standbys. A peer and its standby thus share no ancestor below the roots of their site,
 * and a stalled branch adds one stream to each peer of the other. Organizations that have no
 * partner in their site are paired across sites.
 */
final class DeliveryTree {
  /** Local children per orderer. Sending blocks competes with ordering for an orderer's CPU. */
  static final int ORDERER_FAN_OUT = 2;

  /** Children per peer within its site. A peer with one core cannot send many more streams. */
  static final int PEER_FAN_OUT = 3;

  /** The part of {@link #PEER_FAN_OUT} that a relay gives to other organizations. */
  private static final int RELAY_FAN_OUT = 2;

  private final List<NodeDefinition> orderers;
  private final List<NodeDefinition> peers;
  private final Map<Integer, NodeDefinition> parentByPeerId = new HashMap<>();
  private final Map<Integer, NodeDefinition> standbyByPeerId = new HashMap<>();
  private final Map<Integer, Integer> childCountByNodeId = new HashMap<>();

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
    List<List<NodeDefinition>> unpairedOrganizations = new ArrayList<>();
    peersBySiteAndOrganization.forEach(
        (site, peersByOrganization) -> {
          List<List<NodeDefinition>> organizations =
              peersByOrganization.values().stream().map(List::reversed).toList();
          List<NodeDefinition> localOrderers =
              this.orderers.stream().filter(orderer -> orderer.getSite().equals(site)).toList();
          if (localOrderers.isEmpty()) {
            NodeDefinition root = organizations.getFirst().getFirst();
            remoteSiteRoots.add(root);
            attachRelays(List.of(root), RELAY_FAN_OUT, skipFirst(organizations));
          } else {
            attachRelays(localOrderers, ORDERER_FAN_OUT, organizations);
          }
          organizations.forEach(this::attachMembers);
          organizations.stream()
              .filter(members -> findStandby(members.getFirst().getId()).isEmpty())
              .forEach(unpairedOrganizations::add);
        });
    attachHeap(this.orderers, 1, remoteSiteRoots, RELAY_FAN_OUT);
    pairOrganizations(unpairedOrganizations);
  }

  /** Returns nothing if no organization was left to pair the peer's with. */
  Optional<NodeDefinition> findStandby(int peerId) {
    return Optional.ofNullable(standbyByPeerId.get(peerId));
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

  /** Each organization is a list of its peers that begins with its relay. */
  private void attachRelays(
      List<NodeDefinition> roots, int rootFanOut, List<List<NodeDefinition>> organizations) {
    List<NodeDefinition> relays = organizations.stream().map(List::getFirst).toList();
    attachHeap(roots, rootFanOut, relays, RELAY_FAN_OUT);
    pairOrganizations(organizations);
  }

  private void pairOrganizations(List<List<NodeDefinition>> organizations) {
    for (int i = 0; organizations.size() > 1 && i < organizations.size(); i++) {
      int partnerIndex = i % 2 == 0 && i + 1 < organizations.size() ? i + 1 : i - 1;
      List<NodeDefinition> members = organizations.get(i);
      for (int j = 0; j < members.size(); j++) {
        for (int offset = 0; offset < organizations.size(); offset++) {
          List<NodeDefinition> standbys =
              organizations.get((partnerIndex + offset) % organizations.size());
          NodeDefinition standby = standbys.get(j % standbys.size());
          if (!areOnOnePath(members.get(j), standby)) {
            standbyByPeerId.put(members.get(j).getId(), standby);
            break;
          }
        }
      }
    }
  }

  /** Such peers stall together, and as standbys they could stream from each other. */
  private boolean areOnOnePath(NodeDefinition first, NodeDefinition second) {
    return first.equals(second)
        || getAncestors(first.getId()).contains(second)
        || getAncestors(second.getId()).contains(first);
  }

  private void attachMembers(List<NodeDefinition> members) {
    NodeDefinition relay = members.getFirst();
    int freeSlotCount = PEER_FAN_OUT - childCountByNodeId.getOrDefault(relay.getId(), 0);
    attachHeap(List.of(relay), freeSlotCount, skipFirst(members), PEER_FAN_OUT);
  }

  /** Fills one level at a time, and gives consecutive nodes to consecutive parents. */
  private void attachHeap(
      List<NodeDefinition> roots, int rootFanOut, List<NodeDefinition> nodes, int fanOut) {
    List<NodeDefinition> level =
        nodes.subList(0, Math.min(nodes.size(), roots.size() * rootFanOut));
    for (int i = 0; i < level.size(); i++) {
      NodeDefinition parent = roots.get(i % roots.size());
      parentByPeerId.put(level.get(i).getId(), parent);
      childCountByNodeId.merge(parent.getId(), 1, Integer::sum);
    }
    if (!level.isEmpty()) {
      attachHeap(level, fanOut, nodes.subList(level.size(), nodes.size()), fanOut);
    }
  }

  private static <T> List<T> skipFirst(List<T> items) {
    return items.subList(1, items.size());
  }
}
