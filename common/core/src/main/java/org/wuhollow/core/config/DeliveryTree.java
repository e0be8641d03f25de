package org.wuhollow.core.config;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Assigns every peer the node that it normally receives blocks from. All peers compute the same
 * tree from the configuration, and no node's child count grows with the network.
 *
 * <p>An organization's peers in a site form a chain from the highest-numbered to the lowest, which
 * gets most of the clients' work and so sends nothing. It follows the chain's head directly where
 * that has a stream to spare, since the peers in between {@link HistoryKeepers keep the history}.
 * Chains form a binary heap under the site's orderers, in which no peer has more than two children.
 * Only a site without orderers is fed across sites, through one link.
 *
 * <p>Chains at the same depth of different branches are paired, and their peers are each other's
 * standbys. A peer and its standby thus share no ancestor below the roots of their site, and a
 * stalled branch adds at most one stream to each peer of the other. Chains that have no partner in
 * their site are paired across sites.
 */
public final class DeliveryTree {
  /** More peers of one organization form several chains, which keeps the depth logarithmic. */
  private static final int MAX_CHAIN_LENGTH = 4;

  private final List<NodeDefinition> orderers;
  private final List<NodeDefinition> peers;
  private final Map<Integer, NodeDefinition> parentByPeerId = new HashMap<>();
  private final Map<Integer, NodeDefinition> standbyByPeerId = new HashMap<>();

  public DeliveryTree(List<NodeDefinition> orderers, List<NodeDefinition> peers) {
    this.orderers = orderers.stream().sorted(comparingInt(NodeDefinition::getId)).toList();
    this.peers = peers.stream().sorted(comparingInt(NodeDefinition::getId)).toList();
    Map<String, Map<Integer, List<NodeDefinition>>> peersBySiteAndOrganization = new TreeMap<>();
    for (NodeDefinition peer : this.peers) {
      peersBySiteAndOrganization
          .computeIfAbsent(peer.getSite(), key -> new TreeMap<>())
          .computeIfAbsent(peer.getOrganizationId(), key -> new ArrayList<>())
          .add(peer);
    }
    List<List<NodeDefinition>> remoteSiteRoots = new ArrayList<>();
    List<List<NodeDefinition>> unpairedChains = new ArrayList<>();
    peersBySiteAndOrganization.forEach(
        (site, peersByOrganization) -> {
          List<List<NodeDefinition>> chains = new ArrayList<>();
          peersByOrganization.values().forEach(members -> chains.addAll(linkChains(members)));
          List<NodeDefinition> localOrderers =
              this.orderers.stream().filter(orderer -> orderer.getSite().equals(site)).toList();
          if (localOrderers.isEmpty()) {
            remoteSiteRoots.add(chains.getFirst());
            attachChains(listParents(chains.subList(0, 1)), chains.subList(1, chains.size()));
          } else {
            attachChains(
                Collections.nCopies(2, localOrderers).stream().flatMap(List::stream).toList(),
                chains);
          }
          attachFirstPeersToHeads(chains);
          pairChains(chains);
          chains.stream()
              .filter(chain -> findStandby(chain.getFirst().getId()).isEmpty())
              .forEach(unpairedChains::add);
        });
    attachChains(this.orderers, remoteSiteRoots);
    pairChains(unpairedChains);
  }

  /** Returns nothing if no chain was left to pair the peer's with. */
  public Optional<NodeDefinition> findStandby(int peerId) {
    return Optional.ofNullable(standbyByPeerId.get(peerId));
  }

  /** Returns the parent first and an orderer last, or nothing for a peer outside the tree. */
  public List<NodeDefinition> getAncestors(int peerId) {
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
  public List<NodeDefinition> listSources(int peerId) {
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
  public static NodeDefinition findPeer(List<NodeDefinition> peers, int peerId) {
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

  /**
   * Release 0.3.0 leaves each first peer at the end of its chain. Only leaves move here, so nodes
   * of both releases form no cycle, and serve each other through {@link StreamAdmission}'s spares.
   */
  private void attachFirstPeersToHeads(List<List<NodeDefinition>> chains) {
    Set<Integer> relayIds = new HashSet<>();
    for (List<NodeDefinition> chain : chains) {
      Optional.ofNullable(parentByPeerId.get(chain.getFirst().getId()))
          .ifPresent(parent -> relayIds.add(parent.getId()));
    }
    for (List<NodeDefinition> chain : chains) {
      if (chain.size() > 2 && !relayIds.contains(chain.getFirst().getId())) {
        parentByPeerId.put(chain.getLast().getId(), chain.getFirst());
      }
    }
  }

  private void pairChains(List<List<NodeDefinition>> chains) {
    for (int i = 0; chains.size() > 1 && i < chains.size(); i++) {
      int partnerIndex = i % 2 == 0 && i + 1 < chains.size() ? i + 1 : i - 1;
      List<NodeDefinition> members = chains.get(i);
      for (int j = 0; j < members.size(); j++) {
        for (int offset = 0; offset < chains.size(); offset++) {
          List<NodeDefinition> standbys = chains.get((partnerIndex + offset) % chains.size());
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

  /** Returns chains that end in the lowest-numbered of {@code members}. */
  private List<List<NodeDefinition>> linkChains(List<NodeDefinition> members) {
    int chainCount = Math.ceilDiv(members.size(), MAX_CHAIN_LENGTH);
    List<List<NodeDefinition>> chains =
        Stream.<List<NodeDefinition>>generate(ArrayList::new).limit(chainCount).toList();
    for (int i = members.size() - 1; i >= 0; i--) {
      List<NodeDefinition> chain = chains.get(i % chainCount);
      if (!chain.isEmpty()) {
        parentByPeerId.put(members.get(i).getId(), chain.getLast());
      }
      chain.add(members.get(i));
    }
    return chains;
  }

  /** Gives each of {@code parents} one chain, and fills the levels below with the rest. */
  private void attachChains(List<NodeDefinition> parents, List<List<NodeDefinition>> chains) {
    int count = Math.min(parents.size(), chains.size());
    for (int i = 0; i < count; i++) {
      parentByPeerId.put(chains.get(i).getFirst().getId(), parents.get(i));
    }
    if (count > 0) {
      attachChains(listParents(chains.subList(0, count)), chains.subList(count, chains.size()));
    }
  }

  /**
   * Returns two parents from each chain. The head of a long chain is used last, because it
   * otherwise feeds the organization's first peer.
   */
  private static List<NodeDefinition> listParents(List<List<NodeDefinition>> chains) {
    return Stream.concat(
            chains.stream().map(chain -> chain.get(chain.size() > 2 ? 1 : 0)),
            chains.stream().map(chain -> chain.get(chain.size() == 2 ? 1 : 0)))
        .toList();
  }
}
