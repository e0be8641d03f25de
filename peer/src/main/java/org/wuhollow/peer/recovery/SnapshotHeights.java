package org.wuhollow.peer.recovery;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Chooses a snapshot's height so that sources hash, and requesters download, as little as possible.
 */
final class SnapshotHeights {
  private SnapshotHeights() {}

  /**
   * Returns a height above {@code minHeight} whose holders satisfy {@code rule}, or 0. It prefers
   * the one that this organization requested, whose chunks it may have, and otherwise the highest.
   */
  static long findSharedHeight(
      Map<NodeDefinition, LedgerDescription> ledgers, TrustRule rule, long minHeight) {
    List<Long> requestedHeights =
        ledgers.entrySet().stream()
            .filter(entry -> entry.getKey().getOrganizationId() == rule.ownOrganizationId())
            .map(entry -> entry.getValue().getRequestedSnapshotHeight())
            .toList();
    return ledgers.values().stream()
        .flatMap(ledger -> ledger.getSnapshotHeightsList().stream())
        .filter(height -> height > minHeight && rule.isSatisfiedBy(listHolders(ledgers, height)))
        .max(
            Comparator.<Long, Boolean>comparing(requestedHeights::contains)
                .thenComparing(Comparator.naturalOrder()))
        .orElse(0L);
  }

  /**
   * Returns a height 1 to 2 times {@code leadBlocks} above {@code headHeight}. It is rounded, so
   * that simultaneous requesters usually choose the same one.
   */
  static long computeNewHeight(long headHeight, long leadBlocks) {
    long stepBlocks = Math.max(1, Long.highestOneBit(leadBlocks));
    return Math.ceilDiv(headHeight + leadBlocks, stepBlocks) * stepBlocks;
  }

  static List<NodeDefinition> listHolders(
      Map<NodeDefinition, LedgerDescription> ledgers, long height) {
    return ledgers.entrySet().stream()
        .filter(entry -> entry.getValue().getSnapshotHeightsList().contains(height))
        .map(Map.Entry::getKey)
        .toList();
  }
}
