package org.wuhollow.orderer.marker;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Who holds one orderer's markers in one configuration, and how many of them must answer.
 *
 * @param ownPeers peers of the orderer's organization
 * @param foreignPeers peers of other organizations, which are not restored together with it
 * @param requiresForeignMarkers whether a vote waits for {@code foreignPeers} while {@code
 *     ownPeers} answer
 * @param recorderCount other orderers that record a suspension before a vote leaves without marker
 * @param readerCount other orderers that deny a suspension before the orderer vouches for itself
 */
record MarkerQuorums(
    HolderGroup ownPeers,
    HolderGroup foreignPeers,
    boolean requiresForeignMarkers,
    List<Integer> otherOrdererIds,
    int recorderCount,
    int readerCount) {
  static final MarkerQuorums NONE =
      new MarkerQuorums(HolderGroup.EMPTY, HolderGroup.EMPTY, false, List.of(), 0, 0);

  private static final int MAX_PEERS_PER_ORGANIZATION = 4;

  static MarkerQuorums of(NetworkConfiguration configuration, int selfId) {
    NodeDefinition self = configuration.findOrderer(selfId);
    List<Integer> otherIds =
        configuration.getOrderers().stream()
            .map(NodeDefinition::getId)
            .filter(id -> id != selfId)
            .sorted()
            .toList();
    if (self == null
        || otherIds.isEmpty()
        || configuration.getPeers(self.getOrganizationId()).isEmpty()) {
      return NONE;
    }
    List<Integer> ownPeerIds = listEligiblePeerIds(configuration, self.getOrganizationId());
    HolderGroup foreignPeers = selectForeignPeers(configuration, self);
    int restOfQuorum = configuration.getOrdererQuorum() - 1;
    // Shares a correct orderer with the rest of any quorum.
    int intersectingCount =
        otherIds.size() - restOfQuorum + configuration.getHeaderSignatureThreshold();
    // The failure of a single peer must not stop a quorum of orderers.
    boolean hasSinglePeer = ownPeerIds.size() == 1;
    return new MarkerQuorums(
        HolderGroup.create(ownPeerIds, (ownPeerIds.size() - 1) / 2, 0),
        foreignPeers,
        // Under bft, an orderer that is restored together with its peers is one of the f liars.
        !configuration.isByzantine() && !foreignPeers.equals(HolderGroup.EMPTY),
        otherIds,
        hasSinglePeer ? restOfQuorum : intersectingCount,
        hasSinglePeer && !configuration.isByzantine() ? intersectingCount : restOfQuorum);
  }

  /** Takes one peer of each organization after that of {@code orderer}, in cyclic order of IDs. */
  private static HolderGroup selectForeignPeers(
      NetworkConfiguration configuration, NodeDefinition orderer) {
    int faultyCount = configuration.getMaxFaultyOrderers();
    int liarCount = configuration.getHeaderSignatureThreshold() - 1;
    int ownId = orderer.getOrganizationId();
    List<List<Integer>> candidates =
        configuration.getPeers().stream()
            .map(NodeDefinition::getOrganizationId)
            .distinct()
            .filter(id -> id != ownId)
            .sorted(Comparator.comparing((Integer id) -> id < ownId).thenComparingInt(id -> id))
            .limit(2L * faultyCount + liarCount + 2)
            .map(id -> listEligiblePeerIds(configuration, id))
            .toList();
    List<Integer> peerIds =
        candidates.size() == 1
            ? candidates.getFirst()
            : candidates.stream().map(ids -> ids.get(orderer.getId() % ids.size())).toList();
    if (peerIds.size() < 2 || candidates.size() <= liarCount) {
      return HolderGroup.EMPTY;
    }
    // Under raft every vote needs a write quorum, which therefore is at most half, rounded up.
    int absentCount =
        configuration.isByzantine() ? faultyCount : Math.min(faultyCount, (peerIds.size() - 1) / 2);
    return HolderGroup.create(peerIds, absentCount, liarCount);
  }

  private static List<Integer> listEligiblePeerIds(
      NetworkConfiguration configuration, int organizationId) {
    return configuration.getPeers(organizationId).stream()
        .map(NodeDefinition::getId)
        .sorted()
        .limit(MAX_PEERS_PER_ORGANIZATION)
        .toList();
  }

  boolean hasHolders() {
    return !ownPeers.peerIds().isEmpty();
  }

  List<Integer> listHolderIds() {
    return Stream.concat(ownPeers.peerIds().stream(), foreignPeers.peerIds().stream()).toList();
  }

  /** Returns whether the given peers release a vote while no suspension is requested. */
  boolean hasWriteQuorum(Predicate<Integer> containsPeerId) {
    return ownPeers.hasWriteQuorum(containsPeerId)
        && (!requiresForeignMarkers || foreignPeers.hasWriteQuorum(containsPeerId));
  }
}
