package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.recovery.HeaderReader.Link;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Follows the hash chain down from a confirmed block, so that one untrusted copy of the earlier
 * blocks suffices. It keeps one hash per range. One thread uses it.
 */
final class HashChainWalker {
  private static final Duration RANGE_TIMEOUT = Duration.ofMinutes(2);

  /** Between two calls, the caller retries the cheaper confirmations. */
  private static final int MAX_RANGES_PER_CALL = 64;

  private final PeerConnections connections;
  private final NavigableMap<Long, Hash> confirmedHashByHeight = new TreeMap<>();

  HashChainWalker(PeerConnections connections) {
    this.connections = connections;
  }

  boolean hasConfirmedHashFrom(long height) {
    return confirmedHashByHeight.ceilingKey(height) != null;
  }

  void addConfirmedHash(long height, Hash blockHash) {
    confirmedHashByHeight.put(height, blockHash);
  }

  /** Returns the hashes from {@code height} on, or none if a later call must continue the walk. */
  List<Hash> fetchHashes(long height, Map<NodeDefinition, LedgerDescription> ledgers)
      throws InterruptedException {
    confirmedHashByHeight.headMap(height).clear();
    for (int i = 0; i < MAX_RANGES_PER_CALL && hasConfirmedHashFrom(height); i++) {
      Map.Entry<Long, Hash> last = confirmedHashByHeight.firstEntry();
      List<Link> links = readRange(height, last.getKey(), last.getValue(), ledgers);
      long previousHeight = last.getKey() - links.size();
      if (links.isEmpty() || previousHeight < height) {
        return HeaderReader.listBlockHashes(links);
      }
      addConfirmedHash(previousHeight, links.getFirst().previousHash());
    }
    return List.of();
  }

  /** Returns verified links that end at {@code lastHeight}, or none if no node supplies them. */
  private List<Link> readRange(
      long minHeight,
      long lastHeight,
      Hash lastHash,
      Map<NodeDefinition, LedgerDescription> ledgers) {
    List<NodeDefinition> holders =
        SnapshotHeights.listHolders(ledgers, lastHeight).stream()
            .sorted(Comparator.comparing(connections::hasFailedRecently))
            .toList();
    for (NodeDefinition holder : holders) {
      long firstHeight =
          Math.max(
              Math.max(minHeight, lastHeight - HeaderReader.MAX_RANGE_BLOCKS + 1),
              Objects.requireNonNull(ledgers.get(holder)).getFirstHeight());
      List<Link> links =
          connections
              .tryCall(holder, RANGE_TIMEOUT, HeaderReader.createRangeCall(firstHeight, lastHeight))
              .orElse(List.of());
      if (links.size() == lastHeight - firstHeight + 1 && isLinkedTo(links, lastHash)) {
        return links;
      }
      connections.recordFailure(holder, "its blocks do not link to confirmed block " + lastHeight);
    }
    return List.of();
  }

  private static boolean isLinkedTo(List<Link> links, Hash lastHash) {
    Hash expectedHash = lastHash;
    for (Link link : links.reversed()) {
      if (!link.blockHash().equals(expectedHash)) {
        return false;
      }
      expectedHash = link.previousHash();
    }
    return true;
  }
}
