package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/** Finds the peers that can be sources. */
final class PeerSurvey {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final int MAX_OWN_PEERS = 4;
  private static final int MAX_PEERS_PER_FOREIGN_ORGANIZATION = 2;
  private static final int MAX_REPLAY_CANDIDATES = 24;

  /** Four fill a download's window and its link. The fifth allows for a failure. */
  private static final int REPLAY_SOURCE_COUNT = 5;

  /** Organizations that are asked beyond the required count, in case some are down. */
  private static final int SPARE_ORGANIZATION_COUNT = 4;

  /** A correct peer holds four at most. The choice among them takes quadratic time. */
  private static final int MAX_SNAPSHOT_COUNT = 64;

  private final int nodeId;
  private final Supplier<NetworkConfiguration> configuration;
  private final PeerConnections connections;
  private BooleanSupplier hasAdminApproval = () -> false;

  PeerSurvey(
      int nodeId, Supplier<NetworkConfiguration> configuration, PeerConnections connections) {
    this.nodeId = nodeId;
    this.configuration = configuration;
    this.connections = connections;
  }

  NetworkConfiguration getConfiguration() {
    return configuration.get();
  }

  /** Returns 0 while the known configuration does not have this peer. */
  int getOwnOrganizationId() {
    NodeDefinition self = configuration.get().findPeer(nodeId);
    return self == null ? 0 : self.getOrganizationId();
  }

  /** While it holds, blocks need no word of a peer of the own organization. */
  void setAdminApproval(BooleanSupplier isApproved) {
    hasAdminApproval = isApproved;
  }

  /** An organization's only peer has nobody of its own to ask about blocks that it has lost. */
  TrustRule createBlockRule() {
    int ownId = getOwnOrganizationId();
    NetworkConfiguration current = configuration.get();
    return new TrustRule(
        current.getActiveOrganizationIds(),
        ownId,
        ownId != 0 && current.getPeers(ownId).size() > 1 && !hasAdminApproval.getAsBoolean());
  }

  TrustRule createSnapshotRule(NetworkConfiguration snapshotConfiguration) {
    return new TrustRule(
        snapshotConfiguration.getActiveOrganizationIds(), getOwnOrganizationId(), true);
  }

  List<NodeDefinition> listOwnPeers() {
    int ownId = getOwnOrganizationId();
    return ownId == 0 ? List.of() : listPeers(ownId, MAX_OWN_PEERS);
  }

  /** Lists the own organization's peers first. Its peers all list the same organizations. */
  List<NodeDefinition> listCandidates() {
    int ownId = getOwnOrganizationId();
    List<NodeDefinition> candidates = new ArrayList<>(listOwnPeers());
    configuration.get().getActiveOrganizationIds().toList().stream()
        .filter(id -> id != ownId)
        .sorted(Comparator.comparing((Integer id) -> id < ownId))
        .map(id -> listPeers(id, MAX_PEERS_PER_FOREIGN_ORGANIZATION))
        .filter(peers -> !peers.isEmpty())
        .sorted(
            Comparator.comparing(peers -> peers.stream().allMatch(connections::hasFailedRecently)))
        .limit(createBlockRule().getMinOrganizationCount() + SPARE_ORGANIZATION_COUNT)
        .forEach(candidates::addAll);
    return candidates;
  }

  /** Lists the candidates, and then every other peer, for data that the candidates may lack. */
  List<NodeDefinition> listAllPeers() {
    return Stream.concat(
            listCandidates().stream(),
            configuration.get().getActiveOrganizationIds().toList().stream()
                .flatMap(id -> listPeers(id, Integer.MAX_VALUE).stream()))
        .distinct()
        .toList();
  }

  /** Replayed blocks authenticate themselves, so their sources need not grow with the network. */
  List<NodeDefinition> listReplayCandidates() {
    return listCandidates().stream().limit(MAX_REPLAY_CANDIDATES).toList();
  }

  /** Returns the answers in the order of {@code peers}. */
  Map<NodeDefinition, LedgerDescription> describeLedgers(
      List<NodeDefinition> peers, long committedHeight) throws InterruptedException {
    Map<NodeDefinition, LedgerDescription> answers =
        connections.callAll(peers, TIMEOUT, createDescribeCall(committedHeight), _ -> false);
    Map<NodeDefinition, LedgerDescription> ordered = new LinkedHashMap<>();
    peers.stream()
        .filter(answers::containsKey)
        .forEach(peer -> ordered.put(peer, answers.get(peer)));
    return ordered;
  }

  /** Returns what a ready peer of the same organization reports. */
  Optional<LedgerDescription> describeOwnOrganization(long committedHeight)
      throws InterruptedException {
    return describeLedgers(listOwnPeers(), committedHeight).values().stream()
        .filter(LedgerDescription::getIsReady)
        .min(Comparator.comparingLong(LedgerDescription::getMinBaseHeight));
  }

  /** Returns the peers that hold all blocks of a range. */
  List<NodeDefinition> findHolders(long firstHeight, long lastHeight) throws InterruptedException {
    return findHolders(listAllPeers(), firstHeight, lastHeight);
  }

  List<NodeDefinition> findHolders(
      List<NodeDefinition> candidates, long firstHeight, long lastHeight)
      throws InterruptedException {
    return listHolders(describeLedgers(candidates, 0), firstHeight, lastHeight);
  }

  /** Returns a few peers that hold all blocks of a range, and asks no more than that needs. */
  List<NodeDefinition> findReplaySources(long firstHeight, long lastHeight)
      throws InterruptedException {
    Map<NodeDefinition, LedgerDescription> ledgers =
        connections.callInOrder(
            moveOnePerOrganizationFirst(listReplayCandidates()),
            TIMEOUT,
            createDescribeCall(0),
            answers -> REPLAY_SOURCE_COUNT - listHolders(answers, firstHeight, lastHeight).size());
    return listHolders(ledgers, firstHeight, lastHeight);
  }

  /** Returns the first peer of each organization, and then the rest. */
  static List<NodeDefinition> moveOnePerOrganizationFirst(List<NodeDefinition> peers) {
    return Stream.concat(selectOnePerOrganization(peers, peers.size()).stream(), peers.stream())
        .distinct()
        .toList();
  }

  /** Returns the first peer of each organization, up to {@code maxCount}. */
  static List<NodeDefinition> selectOnePerOrganization(
      Collection<NodeDefinition> peers, int maxCount) {
    Map<Integer, NodeDefinition> peerByOrganization = new LinkedHashMap<>();
    peers.forEach(peer -> peerByOrganization.putIfAbsent(peer.getOrganizationId(), peer));
    return peerByOrganization.values().stream().limit(maxCount).toList();
  }

  /**
   * Returns each organization's first peer among those with the fewest snapshots, in the order of
   * {@code ledgers}. A source that hashes two snapshots takes twice as long for both. A peer that
   * {@code hasFailed} is chosen only if its organization has no other.
   */
  static List<NodeDefinition> listLeastBusyPeers(
      Map<NodeDefinition, LedgerDescription> ledgers, Predicate<NodeDefinition> hasFailed) {
    Comparator<Map.Entry<NodeDefinition, LedgerDescription>> byFailure =
        Comparator.comparing(ledger -> hasFailed.test(ledger.getKey()));
    Map<Integer, Map.Entry<NodeDefinition, LedgerDescription>> entryByOrganization =
        new LinkedHashMap<>();
    for (Map.Entry<NodeDefinition, LedgerDescription> entry : ledgers.entrySet()) {
      entryByOrganization.merge(
          entry.getKey().getOrganizationId(),
          entry,
          BinaryOperator.minBy(
              byFailure.thenComparingInt(ledger -> ledger.getValue().getSnapshotsCount())));
    }
    return entryByOrganization.values().stream().map(Map.Entry::getKey).toList();
  }

  private PeerConnections.Call<LedgerDescription> createDescribeCall(long committedHeight) {
    DescribeLedgerRequest request =
        DescribeLedgerRequest.newBuilder()
            .setKnownConfigurationNumber(configuration.get().getNumber())
            .setCommittedHeight(committedHeight)
            .build();
    return stub -> checkDescription(stub.describeLedger(request));
  }

  private static List<NodeDefinition> listHolders(
      Map<NodeDefinition, LedgerDescription> ledgers, long firstHeight, long lastHeight) {
    return SnapshotHeights.listPeers(
        ledgers,
        ledger -> ledger.getFirstHeight() <= firstHeight && ledger.getHeight() >= lastHeight);
  }

  private static LedgerDescription checkDescription(LedgerDescription ledger) {
    if (ledger.getSnapshotsCount() > MAX_SNAPSHOT_COUNT) {
      throw new MalformedDataException("it lists " + ledger.getSnapshotsCount() + " snapshots");
    }
    return ledger;
  }

  /** The highest ID relays blocks and the lowest takes most endorsements, so they come last. */
  private List<NodeDefinition> listPeers(int organizationId, int maxCount) {
    List<NodeDefinition> peers = new ArrayList<>(configuration.get().getPeers(organizationId));
    if (peers.size() > 2) {
      peers.add(1, peers.removeLast());
    }
    return peers.reversed().stream()
        .filter(peer -> peer.getId() != nodeId && !connections.hasLied(peer))
        .sorted(Comparator.comparing(connections::hasFailedRecently))
        .limit(maxCount)
        .toList();
  }
}
