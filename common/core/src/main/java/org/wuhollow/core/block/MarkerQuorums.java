package org.wuhollow.core.block;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Who holds one orderer's markers in one configuration, and how many of them must answer.
 *
 * @param ownPeers peers of the orderer's organization; for a single orderer, of any organization
 * @param foreignPeers peers of other organizations, which are not restored together with it
 * @param requiresForeignMarkers whether a vote waits for {@code foreignPeers} while {@code
 *     ownPeers} answer
 * @param foreignMembers the members of {@code foreignPeers}, if a bft vote waits for them
 * @param recorderCount other orderers whose markers release a vote during a suspension
 * @param readerCount other orderers whose markers the disk covers before it vouches for itself
 */
public record MarkerQuorums(
    HolderGroup ownPeers,
    HolderGroup foreignPeers,
    boolean requiresForeignMarkers,
    MemberGroup foreignMembers,
    List<Integer> otherOrdererIds,
    int recorderCount,
    int readerCount) {
  public static final MarkerQuorums NONE =
      new MarkerQuorums(
          HolderGroup.EMPTY, HolderGroup.EMPTY, false, MemberGroup.NONE, List.of(), 0, 0);

  private static final int MAX_PEERS_PER_ORGANIZATION = 4;
  private static final int MAX_SINGLE_ORDERER_HOLDERS = 8;

  /**
   * The foreign peers without which a bare quorum of three raft orderers with one peer each votes.
   */
  private static final int TOLERATED_SINGLE_PEER_FAILURES = 3;

  public static MarkerQuorums of(NetworkConfiguration configuration, int selfId) {
    NodeDefinition self = configuration.findOrderer(selfId);
    List<Integer> otherIds =
        configuration.getOrderers().stream()
            .map(NodeDefinition::getId)
            .filter(id -> id != selfId)
            .sorted()
            .toList();
    if (otherIds.isEmpty()) {
      return new MarkerQuorums(
          selectSingleOrdererHolders(configuration),
          HolderGroup.EMPTY,
          false,
          MemberGroup.NONE,
          otherIds,
          0,
          0);
    }
    if (self == null || configuration.getPeers().isEmpty()) {
      return NONE;
    }
    List<Integer> ownPeerIds =
        listEligiblePeers(configuration, self.getOrganizationId()).stream()
            .map(NodeDefinition::getId)
            .toList();
    HolderGroup foreignPeers = selectForeignPeers(configuration, self);
    boolean hasForeignPeers = !foreignPeers.equals(HolderGroup.EMPTY);
    int restOfQuorum = configuration.getOrdererQuorum() - 1;
    // Shares a correct orderer with the rest of any quorum.
    int intersectingCount =
        otherIds.size() - restOfQuorum + configuration.getHeaderSignatureThreshold();
    if (ownPeerIds.isEmpty()) {
      return new MarkerQuorums(
          HolderGroup.UNUSED,
          hasForeignPeers
              ? foreignPeers.minimizeWriteCount()
              : selectSingleOrdererHolders(configuration),
          true,
          MemberGroup.NONE,
          otherIds,
          intersectingCount,
          restOfQuorum);
    }
    return new MarkerQuorums(
        HolderGroup.create(ownPeerIds, (ownPeerIds.size() - 1) / 2, 0),
        foreignPeers,
        !configuration.isByzantine() && hasForeignPeers,
        selectForeignMembers(configuration, foreignPeers),
        otherIds,
        intersectingCount,
        restOfQuorum);
  }

  /**
   * Adds a second peer to each of {@code foreignPeers}. A write needs no more members than the rest
   * of a quorum has, and succeeds without any f of them.
   */
  private static MemberGroup selectForeignMembers(
      NetworkConfiguration configuration, HolderGroup foreignPeers) {
    int liarCount = configuration.getHeaderSignatureThreshold() - 1;
    if (liarCount == 0
        || foreignPeers.peerIds().isEmpty()
        || !configuration.hasFeature(RulesFeature.FOREIGN_BFT_MARKERS)) {
      return MemberGroup.NONE;
    }
    int memberCount = foreignPeers.peerIds().size();
    int writeCount = Math.min(2 * liarCount, memberCount - liarCount);
    return new MemberGroup(
        foreignPeers.peerIds().stream().map(id -> listWithSiblingId(configuration, id)).toList(),
        writeCount,
        /* readCount= */ memberCount - writeCount + liarCount + 1);
  }

  private static List<Integer> listWithSiblingId(NetworkConfiguration configuration, int peerId) {
    int organizationId = Objects.requireNonNull(configuration.findPeer(peerId)).getOrganizationId();
    return Stream.concat(
            Stream.of(peerId),
            listEligiblePeers(configuration, organizationId).stream().map(NodeDefinition::getId))
        .distinct()
        .limit(2)
        .toList();
  }

  /** Takes up to two peers of each organization, so that no member's outage stops the orderer. */
  private static HolderGroup selectSingleOrdererHolders(NetworkConfiguration configuration) {
    List<Integer> peerIds =
        Stream.of(0, 1)
            .flatMap(
                rank ->
                    configuration.getOrganizations().stream()
                        .flatMap(
                            organization ->
                                listEligiblePeers(configuration, organization.getId()).stream()
                                    .skip(rank)
                                    .limit(1)))
            .limit(MAX_SINGLE_ORDERER_HOLDERS)
            .map(NodeDefinition::getId)
            .toList();
    return HolderGroup.create(peerIds, (peerIds.size() - 1) / 2, 0);
  }

  /**
   * Takes the nearest candidates, and under raft a write quorum that fits into the site if it can.
   */
  private static HolderGroup selectForeignPeers(
      NetworkConfiguration configuration, NodeDefinition orderer) {
    List<NodeDefinition> candidates = listCandidates(configuration, orderer);
    if (candidates.size() < 2) {
      return HolderGroup.EMPTY;
    }
    if (!configuration.isByzantine()
        && configuration.getOrderers().size() == 3
        && configuration.getPeers(orderer.getOrganizationId()).size() == 1
        && candidates.size() >= TOLERATED_SINGLE_PEER_FAILURES + 2) {
      List<Integer> peerIds =
          candidates.stream()
              .limit(2L * TOLERATED_SINGLE_PEER_FAILURES)
              .map(NodeDefinition::getId)
              .toList();
      return HolderGroup.create(peerIds, peerIds.size() - TOLERATED_SINGLE_PEER_FAILURES - 1, 0);
    }
    int liarCount = configuration.getHeaderSignatureThreshold() - 1;
    int absentCount = configuration.getMaxFaultyOrderers();
    if (!configuration.isByzantine()) {
      // Every vote needs a write quorum, which therefore is at most half, rounded up.
      absentCount = Math.min(absentCount, (candidates.size() - 1) / 2);
      int sameSiteCount =
          (int) candidates.stream().filter(peer -> isInSameSite(peer, orderer)).count();
      absentCount = sameSiteCount < 2 ? absentCount : Math.min(absentCount, sameSiteCount - 1);
    }
    if (!configuration.isByzantine() && candidates.size() == 2 * absentCount + 1) {
      List<Integer> pairedIds = listPairedPeerIds(configuration, candidates);
      // A vote then survives the loss of one more peer than those of absentCount organizations.
      if (pairedIds.size() == 2 * candidates.size()) {
        return HolderGroup.create(pairedIds, 2 * absentCount, 0);
      }
    }
    List<Integer> peerIds =
        candidates.stream()
            .limit(2L * absentCount + liarCount + 2)
            .map(NodeDefinition::getId)
            .toList();
    return HolderGroup.create(peerIds, absentCount, liarCount);
  }

  /**
   * Returns each of {@code peers}, and a second peer of its organization and site if there is one.
   */
  private static List<Integer> listPairedPeerIds(
      NetworkConfiguration configuration, List<NodeDefinition> peers) {
    return peers.stream()
        .flatMap(
            peer ->
                Stream.concat(
                        Stream.of(peer),
                        listEligiblePeers(configuration, peer.getOrganizationId()).stream())
                    .filter(sibling -> isInSameSite(sibling, peer))
                    .distinct()
                    .limit(2))
        .map(NodeDefinition::getId)
        .distinct()
        .toList();
  }

  /** Returns one peer of each other organization, by site and then in cyclic order of IDs. */
  private static List<NodeDefinition> listCandidates(
      NetworkConfiguration configuration, NodeDefinition orderer) {
    int ownId = orderer.getOrganizationId();
    List<List<NodeDefinition>> peersByOrganization =
        configuration.getPeers().stream()
            .map(NodeDefinition::getOrganizationId)
            .distinct()
            .filter(id -> id != ownId)
            .sorted(Comparator.comparing((Integer id) -> id < ownId).thenComparingInt(id -> id))
            .map(id -> listEligiblePeers(configuration, id))
            .toList();
    if (peersByOrganization.size() == 1 && !configuration.isByzantine()) {
      return peersByOrganization.getFirst();
    }
    List<NodeDefinition> candidates =
        peersByOrganization.stream()
            .map(peers -> selectPeer(configuration, peers, orderer))
            .toList();
    return sortBySite(candidates, orderer);
  }

  /** Puts the site of {@code orderer} first. The others alternate, so that each has few holders. */
  private static List<NodeDefinition> sortBySite(
      List<NodeDefinition> peers, NodeDefinition orderer) {
    Map<String, Integer> countsBySite = new HashMap<>();
    Map<Integer, List<NodeDefinition>> peersByRank = new TreeMap<>();
    for (NodeDefinition peer : peers) {
      int rank =
          isInSameSite(peer, orderer) ? 0 : countsBySite.merge(peer.getSite(), 1, Integer::sum);
      peersByRank.computeIfAbsent(rank, unused -> new ArrayList<>()).add(peer);
    }
    return peersByRank.values().stream().flatMap(List::stream).toList();
  }

  private static NodeDefinition selectPeer(
      NetworkConfiguration configuration, List<NodeDefinition> peers, NodeDefinition orderer) {
    List<NodeDefinition> sameSitePeers =
        peers.stream().filter(peer -> isInSameSite(peer, orderer)).toList();
    List<NodeDefinition> preferred = sameSitePeers.isEmpty() ? peers : sameSitePeers;
    if (!configuration.hasFeature(RulesFeature.STABLE_MARKER_PEERS)) {
      return preferred.get(orderer.getId() % preferred.size());
    }
    // An added peer does not run yet, so it must not replace one that does. IDs only rise.
    int firstLaterId =
        Math.max(orderer.getId(), configuration.getGenesis().getConfiguration().getNextNodeId());
    long earlierCount = preferred.stream().filter(peer -> peer.getId() < firstLaterId).count();
    return preferred.get(orderer.getId() % Math.max(1, (int) earlierCount));
  }

  private static boolean isInSameSite(NodeDefinition peer, NodeDefinition orderer) {
    return peer.getSite().equals(orderer.getSite());
  }

  private static List<NodeDefinition> listEligiblePeers(
      NetworkConfiguration configuration, int organizationId) {
    return configuration.getPeers(organizationId).stream()
        .sorted(Comparator.comparingInt(NodeDefinition::getId))
        .limit(MAX_PEERS_PER_ORGANIZATION)
        .toList();
  }

  public boolean hasHolders() {
    return !ownPeers.peerIds().isEmpty() || !foreignPeers.peerIds().isEmpty();
  }

  public HolderGroup getOtherOrderers() {
    return otherOrdererIds.isEmpty()
        ? HolderGroup.EMPTY
        : new HolderGroup(otherOrdererIds, recorderCount, readerCount);
  }

  public List<Integer> listPeerIds() {
    return Stream.of(ownPeers.peerIds(), foreignPeers.peerIds(), foreignMembers.listPeerIds())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  public List<Integer> listHolderIds() {
    return Stream.concat(listPeerIds().stream(), otherOrdererIds.stream()).toList();
  }

  /** Returns whether the given holders include one of every set that can release a vote. */
  public boolean hasReadQuorum(Predicate<Integer> containsHolderId) {
    return hasPeerReadQuorum(containsHolderId)
        && getOtherOrderers().hasReadQuorum(containsHolderId);
  }

  public boolean hasPeerReadQuorum(Predicate<Integer> containsPeerId) {
    return (ownPeers.hasReadQuorum(containsPeerId) && foreignPeers.hasReadQuorum(containsPeerId))
        || foreignMembers.hasReadQuorum(containsPeerId);
  }

  /**
   * Returns whether the given holders release the first vote of an epoch. With other own peers than
   * in the previous epoch, the holders of other members must first learn of that change.
   */
  public boolean canReleaseFirstVote(Predicate<Integer> containsHolderId, MarkerQuorums previous) {
    boolean isOwnPeerChangeRecorded =
        ownPeers.equals(previous.ownPeers)
            || foreignPeers.peerIds().isEmpty()
            || foreignPeers.minimizeWriteCount().hasWriteQuorum(containsHolderId);
    return !hasHolders()
        || (hasWriteQuorum(containsHolderId) && isOwnPeerChangeRecorded)
        || hasFallbackWriteQuorum(containsHolderId);
  }

  /** Returns whether the given holders release a vote during a suspension. */
  public boolean hasFallbackWriteQuorum(Predicate<Integer> containsHolderId) {
    return foreignPeers.hasWriteQuorum(containsHolderId)
        || getOtherOrderers().hasWriteQuorum(containsHolderId);
  }

  /** Returns whether the given peers release a vote while no suspension is requested. */
  public boolean hasWriteQuorum(Predicate<Integer> containsPeerId) {
    return ownPeers.hasWriteQuorum(containsPeerId)
        && (!requiresForeignMarkers || foreignPeers.hasWriteQuorum(containsPeerId))
        && foreignMembers.hasWriteQuorum(containsPeerId);
  }
}
