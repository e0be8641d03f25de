package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.sync.ForkDetector;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/**
 * The block hashes of a staged snapshot's chain. Below its window they come from a ready peer of
 * the own organization, which has signed the snapshot. If none has the block online, they come from
 * so many other members that one is correct, so that no single member can cause a halt.
 */
final class SnapshotChain implements ForkDetector.SnapshotHashes {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LAST_SOURCES_TIMEOUT = Duration.ofSeconds(2);

  private final long snapshotHeight;
  private final LongFunction<Optional<Hash>> windowHashes;
  private final PeerSurvey survey;
  private final PeerConnections connections;
  private final Map<Long, Optional<Hash>> hashByHeight = new HashMap<>();
  private final Map<NodeDefinition, LedgerDescription> readyLedgers = new HashMap<>();
  private Set<NodeDefinition> lastSources = Set.of();
  private @Nullable Map<NodeDefinition, LedgerDescription> foreignLedgers;
  private long foreignDeadlineNanos;

  SnapshotChain(
      long snapshotHeight,
      LongFunction<Optional<Hash>> windowHashes,
      PeerSurvey survey,
      PeerConnections connections) {
    this.snapshotHeight = snapshotHeight;
    this.windowHashes = windowHashes;
    this.survey = survey;
    this.connections = connections;
  }

  @Override
  public Optional<Hash> findHash(long height)
      throws SourcesUnavailableException, InterruptedException {
    Optional<Hash> hash = hashByHeight.get(height);
    if (hash == null) {
      Optional<Hash> windowHash = windowHashes.apply(height);
      hash = windowHash.isPresent() ? windowHash : fetchHash(height);
      hashByHeight.put(height, hash);
    }
    return hash;
  }

  private Optional<Hash> fetchHash(long height)
      throws SourcesUnavailableException, InterruptedException {
    if (readyLedgers.isEmpty()) {
      readyLedgers.putAll(survey.describeLedgers(survey.listOwnPeers(), 0));
      readyLedgers
          .values()
          .removeIf(ledger -> !ledger.getIsReady() || ledger.getHeight() < snapshotHeight);
    }
    List<NodeDefinition> holders = SnapshotHeights.listHolders(readyLedgers, height);
    if (holders.isEmpty() && !readyLedgers.isEmpty()) {
      return fetchHashOfOtherMembers(height);
    }
    Optional<Hash> hash = fetchAgreedHash(holders, height, TIMEOUT);
    if (hash.isEmpty()) {
      throw new SourcesUnavailableException(
          "no ready peer of this organization supplies the hash of block " + height);
    }
    return hash;
  }

  /**
   * Returns no hash without agreement, or {@link #TIMEOUT} after the first call. Any member can
   * show an old head and withhold its block, which must not prevent the installation.
   */
  private Optional<Hash> fetchHashOfOtherMembers(long height) throws InterruptedException {
    List<NodeDefinition> peers = new ArrayList<>(survey.listAllPeers());
    peers.removeIf(peer -> peer.getOrganizationId() == survey.getOwnOrganizationId());
    if (foreignLedgers == null) {
      foreignLedgers = survey.describeLedgers(peers, 0);
      foreignDeadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    }
    // A peer that has missed the survey's short timeout may still hold the block.
    peers.removeAll(
        SnapshotHeights.listPeers(
            foreignLedgers,
            ledger -> height < ledger.getFirstHeight() || height > ledger.getHeight()));
    Duration timeout = Duration.ofNanos(foreignDeadlineNanos - System.nanoTime());
    return timeout.isPositive() && survey.createBlockRule().includesTrustedPeer(peers)
        ? fetchAgreedHash(peers, height, timeout)
        : Optional.empty();
  }

  /** Asks the sources of the last hash first, so that a paused peer delays only one height. */
  private Optional<Hash> fetchAgreedHash(
      List<NodeDefinition> holders, long height, Duration timeout) throws InterruptedException {
    List<NodeDefinition> preferredHolders = holders.stream().filter(lastSources::contains).toList();
    Optional<Hash> hash = requestHash(preferredHolders, height, LAST_SOURCES_TIMEOUT);
    return hash.isPresent() ? hash : requestHash(holders, height, timeout);
  }

  private Optional<Hash> requestHash(List<NodeDefinition> peers, long height, Duration timeout)
      throws InterruptedException {
    TrustRule rule = survey.createBlockRule();
    Map<NodeDefinition, List<Hash>> hashesByPeer =
        connections.callAll(
            peers,
            timeout,
            BlockConfirmer.createHashesCall(BlockDownload.createRange(height, height)),
            answers -> findAgreedHash(answers, rule).isPresent());
    lastSources = Set.copyOf(hashesByPeer.keySet());
    return findAgreedHash(hashesByPeer, rule);
  }

  private static Optional<Hash> findAgreedHash(
      Map<NodeDefinition, List<Hash>> hashesByPeer, TrustRule rule) {
    Map<NodeDefinition, List<Hash>> answers = new HashMap<>(hashesByPeer);
    answers.values().removeIf(List::isEmpty);
    return BlockConfirmer.findAgreedValue(answers, rule::includesTrustedPeer).map(List::getFirst);
  }
}
