package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.sync.ForkDetector;
import org.wuhollow.protocol.NodeDefinition;

/**
 * The block hashes of a staged snapshot's chain. Below its window they come from peers that have
 * its last block: from a ready one of the own organization, or else from so many other members that
 * one is correct, so that no single member can cause a halt.
 */
final class SnapshotChain implements ForkDetector.SnapshotHashes {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LAST_SOURCES_TIMEOUT = Duration.ofSeconds(2);

  private final long snapshotHeight;
  private final LongFunction<Optional<Hash>> windowHashes;
  private final PeerSurvey survey;
  private final PeerConnections connections;
  private final Map<Long, Hash> hashByHeight = new HashMap<>();
  private List<NodeDefinition> lastSources = List.of();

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
  public Hash getHash(long height) throws SourcesUnavailableException, InterruptedException {
    Hash hash = hashByHeight.get(height);
    if (hash == null) {
      Optional<Hash> windowHash = windowHashes.apply(height);
      hash = windowHash.isPresent() ? windowHash.get() : fetchHash(height);
      hashByHeight.put(height, hash);
    }
    return hash;
  }

  /** Asks the sources of the last hash first, so that a paused peer delays only one height. */
  private Hash fetchHash(long height) throws SourcesUnavailableException, InterruptedException {
    Optional<Hash> hash = requestHash(lastSources, height, LAST_SOURCES_TIMEOUT);
    if (hash.isEmpty()) {
      List<NodeDefinition> readyPeers =
          SnapshotHeights.listPeers(
              survey.describeLedgers(survey.listOwnPeers(), 0),
              ledger -> ledger.getIsReady() && ledger.getHeight() >= snapshotHeight);
      hash = requestHash(readyPeers, height, TIMEOUT);
    }
    if (hash.isEmpty()) {
      List<NodeDefinition> foreignPeers =
          survey.listAllPeers().stream()
              .filter(peer -> peer.getOrganizationId() != survey.getOwnOrganizationId())
              .toList();
      hash = requestHash(foreignPeers, height, TIMEOUT);
    }
    return hash.orElseThrow(
        () ->
            new SourcesUnavailableException(
                "too few peers supply the hash of block "
                    + height
                    + "; start a peer of this organization, or return that block's archived segment to one"));
  }

  private Optional<Hash> requestHash(List<NodeDefinition> peers, long height, Duration timeout)
      throws InterruptedException {
    TrustRule rule = survey.createBlockRule();
    Hash anchorHash =
        hashByHeight.computeIfAbsent(
            snapshotHeight, _ -> windowHashes.apply(snapshotHeight).orElseThrow());
    Map<NodeDefinition, Map<Long, Hash>> hashesByPeer =
        connections.callAll(
            peers,
            timeout,
            HashAgreement.createAnchoredCall(height, height, snapshotHeight, anchorHash),
            answers ->
                HashAgreement.findAgreedHash(height, answers, rule::includesTrustedPeer)
                    .isPresent());
    lastSources = List.copyOf(hashesByPeer.keySet());
    return HashAgreement.findAgreedHash(height, hashesByPeer, rule::includesTrustedPeer);
  }
}
