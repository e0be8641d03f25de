package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/** Asks other peers whether a block is on their chain. One thread uses it. */
final class BlockConfirmer {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final PeerConnections connections;
  private final PeerSurvey survey;
  private long firstHeight;

  /** The hashes of the blocks from {@link #firstHeight} on. */
  private Map<NodeDefinition, List<ByteString>> hashesByPeer = Map.of();

  private List<NodeDefinition> laggingPeers = List.of();

  BlockConfirmer(NodeContext context) {
    connections = new PeerConnections(context.getTransport());
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
  }

  /**
   * Returns true if enough peers have the block. Those below its height count too while none has
   * another one, since only the orderers may have it yet.
   */
  boolean confirmBlock(long height, Hash blockHash) throws InterruptedException {
    if (survey.getConfiguration().getPeers().size() < 2
        || isConfirmed(height, blockHash.toByteString())) {
      return true;
    }
    fetchHashes(height);
    return isConfirmed(height, blockHash.toByteString());
  }

  private boolean isConfirmed(long height, ByteString blockHash) {
    long index = height - firstHeight;
    if (index < 0) {
      return false;
    }
    List<NodeDefinition> peers = new ArrayList<>();
    hashesByPeer.forEach(
        (peer, hashes) -> {
          if (index < hashes.size() && hashes.get((int) index).equals(blockHash)) {
            peers.add(peer);
          }
        });
    if (peers.size() == hashesByPeer.size() && (index == 0 || !peers.isEmpty())) {
      peers.addAll(laggingPeers);
    }
    return survey.createBlockRule().confirmsCopy(peers);
  }

  private void fetchHashes(long height) throws InterruptedException {
    try (connections) {
      Map<NodeDefinition, LedgerDescription> ledgers =
          survey.describeLedgers(survey.listCandidates(), 0);
      List<NodeDefinition> holders =
          SnapshotHeights.listPeers(
              ledgers, ledger -> ledger.getFirstHeight() <= height && height <= ledger.getHeight());
      hashesByPeer =
          connections.callEach(
              holders,
              TIMEOUT,
              peer -> createCall(height, Objects.requireNonNull(ledgers.get(peer)).getHeight()),
              this::haveEnoughAgreed);
      laggingPeers = SnapshotHeights.listPeers(ledgers, ledger -> ledger.getHeight() < height);
      firstHeight = height;
    }
  }

  private static PeerConnections.Call<List<ByteString>> createCall(long height, long lastHeight) {
    return stub ->
        stub.summarizeBlocks(BlockDownload.createRange(height, lastHeight)).getBlockHashesList();
  }

  private boolean haveEnoughAgreed(Map<NodeDefinition, List<ByteString>> answers) {
    return answers.values().stream()
        .map(
            hashes ->
                answers.keySet().stream().filter(peer -> hashes.equals(answers.get(peer))).toList())
        .anyMatch(survey.createBlockRule()::confirmsCopy);
  }
}
