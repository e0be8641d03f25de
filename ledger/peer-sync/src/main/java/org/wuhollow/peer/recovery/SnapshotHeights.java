package org.wuhollow.peer.recovery;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.SnapshotRange;

/**
 * Chooses a snapshot's heights so that sources hash, and requesters download, as little as
 * possible.
 */
final class SnapshotHeights {
  private SnapshotHeights() {}

  /**
   * Returns a snapshot that {@code isUsable} and whose holders satisfy {@code rule}. It prefers the
   * one that this organization requested, whose chunks it may have and which a new request would
   * replace, even if that one starts below {@code firstHeight}. Otherwise it takes the highest.
   */
  static Optional<SnapshotRange> findSharedSnapshot(
      Map<NodeDefinition, LedgerDescription> ledgers,
      TrustRule rule,
      long firstHeight,
      Predicate<SnapshotRange> isUsable) {
    List<SnapshotRange> requested =
        ledgers.entrySet().stream()
            .filter(entry -> entry.getKey().getOrganizationId() == rule.ownOrganizationId())
            .map(entry -> entry.getValue().getRequestedSnapshot())
            .filter(range -> range.getFirstHeight() <= firstHeight)
            .toList();
    return ledgers.values().stream()
        .flatMap(ledger -> ledger.getSnapshotsList().stream())
        .filter(range -> range.getFirstHeight() == firstHeight || requested.contains(range))
        .filter(range -> isUsable.test(range) && rule.isSatisfiedBy(listHolders(ledgers, range)))
        .max(
            Comparator.<SnapshotRange, Boolean>comparing(requested::contains)
                .thenComparingLong(SnapshotRange::getHeight));
  }

  /**
   * Returns a height 1 to 2 times {@code leadBlocks} above {@code headHeight}. It is rounded, so
   * that simultaneous requesters usually choose the same one.
   */
  static long computeNewHeight(long headHeight, long leadBlocks) {
    long stepBlocks = Math.max(1, Long.highestOneBit(leadBlocks));
    return Math.ceilDiv(headHeight + leadBlocks, stepBlocks) * stepBlocks;
  }

  static SnapshotRange createRange(long firstHeight, long height) {
    return SnapshotRange.newBuilder().setFirstHeight(firstHeight).setHeight(height).build();
  }

  static SnapshotRange getRange(SnapshotManifest manifest) {
    return createRange(manifest.getFirstHeight(), manifest.getHeight());
  }

  static boolean canServeChanges(LedgerDescription ledger, long firstHeight) {
    return ledger.getMinBaseHeight() < firstHeight;
  }

  static List<NodeDefinition> listHolders(
      Map<NodeDefinition, LedgerDescription> ledgers, SnapshotRange range) {
    return listPeers(ledgers, ledger -> ledger.getSnapshotsList().contains(range));
  }

  static List<NodeDefinition> listPeers(
      Map<NodeDefinition, LedgerDescription> ledgers, Predicate<LedgerDescription> isSelected) {
    return ledgers.entrySet().stream()
        .filter(entry -> isSelected.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  static List<NodeDefinition> listHolders(
      Map<NodeDefinition, LedgerDescription> ledgers, long height) {
    return listPeers(
        ledgers, ledger -> ledger.getFirstHeight() <= height && height <= ledger.getHeight());
  }

  /** Counts each organization once, so that one liar cannot move the result. */
  static long computeMedian(
      Map<NodeDefinition, LedgerDescription> ledgers, ToLongFunction<LedgerDescription> field) {
    Map<Integer, Long> maxByOrganizationId = new HashMap<>();
    ledgers.forEach(
        (peer, ledger) ->
            maxByOrganizationId.merge(
                peer.getOrganizationId(), field.applyAsLong(ledger), Math::max));
    return maxByOrganizationId.values().stream()
        .sorted()
        .skip(maxByOrganizationId.size() / 2)
        .findFirst()
        .orElse(0L);
  }
}
