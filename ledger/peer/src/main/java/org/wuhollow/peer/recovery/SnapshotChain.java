package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.sync.ForkDetector;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/**
 * The block hashes of a staged snapshot's chain. Below its window they come from a ready peer of
 * the own organization, which has signed the snapshot, so that no other member can cause a halt.
 */
final class SnapshotChain implements ForkDetector.SnapshotHashes {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final StagedSnapshot staged;
  private final PeerSurvey survey;
  private final PeerConnections connections;
  private final Map<Long, Optional<Hash>> hashByHeight = new HashMap<>();
  private final Map<NodeDefinition, LedgerDescription> readyLedgers = new HashMap<>();

  SnapshotChain(StagedSnapshot staged, PeerSurvey survey, PeerConnections connections) {
    this.staged = staged;
    this.survey = survey;
    this.connections = connections;
  }

  @Override
  public Optional<Hash> findHash(long height)
      throws SourcesUnavailableException, InterruptedException {
    Optional<Hash> hash = hashByHeight.get(height);
    if (hash == null) {
      Optional<Hash> windowHash = staged.findBlockHash(height);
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
          .removeIf(
              ledger ->
                  !ledger.getIsReady() || ledger.getHeight() < staged.getManifest().getHeight());
    }
    List<NodeDefinition> holders = SnapshotHeights.listHolders(readyLedgers, height);
    // Any member can show an old head, so an offline block must not prevent the installation.
    if (holders.isEmpty() && !readyLedgers.isEmpty()) {
      return Optional.empty();
    }
    BlockRange range = BlockDownload.createRange(height, height);
    for (NodeDefinition holder : holders) {
      Optional<Hash> hash =
          connections
              .tryCall(holder, TIMEOUT, BlockConfirmer.createHashesCall(range))
              .flatMap(hashes -> hashes.stream().findFirst());
      if (hash.isPresent()) {
        return hash;
      }
    }
    throw new SourcesUnavailableException(
        "no ready peer of this organization supplies the hash of block " + height);
  }
}
