package org.wuhollow.peer.report;

import com.google.common.cache.Cache;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.balance.SumsAtHeight;
import org.wuhollow.peer.index.DeletedKeys;

/**
 * The work that one page of a report has done so far. Each request runs the handler from its start,
 * so this retains what the shared cache may evict in between. One thread at a time uses it.
 */
final class ReportProgress {
  record ScanTarget(ByteString startKey, ByteString endKey, int rowLimit, long height) {}

  record TotalsTarget(String namePrefix, long startMs, long endMs, long height) {}

  private final HistoryCache cache;
  private final Cache<HistoryCache.Target, HistoryCache.Search> searches =
      HistoryCache.createSearchCache();
  private final Map<ScanTarget, RangeScan> scans = new HashMap<>();
  private final Map<HistoryCache.Target, IntegerRollback> keyRollbacks = new HashMap<>();
  private final Map<TotalsTarget, TotalsRollback> totals = new HashMap<>();
  private final Map<HistoryCache.InvariantTarget, InvariantRollback> invariantChanges =
      new HashMap<>();
  private @Nullable SumsAtHeight paymentSums;

  PageSource.@Nullable Reduction reduction;

  ReportProgress(HistoryCache cache) {
    this.cache = cache;
  }

  DeletedKeys getDeletedKeys(int contractId) {
    return cache.getDeletedKeys(contractId);
  }

  HistoryCache.@Nullable Search findSearch(HistoryCache.Target target) {
    HistoryCache.Search search = searches.getIfPresent(target);
    return search != null ? search : cache.findSearch(target);
  }

  void putSearch(HistoryCache.Target target, HistoryCache.Search search) {
    keyRollbacks.remove(target);
    searches.put(target, search);
    cache.putSearch(target, search);
  }

  /** Call this once a scan or a reduction has passed {@code stateKey}. */
  void releaseSearches(ByteString stateKey, long height) {
    searches.invalidate(new HistoryCache.Target(stateKey, height, false));
    searches.invalidate(new HistoryCache.Target(stateKey, height, true));
  }

  RangeScan getScan(ScanTarget target) {
    return scans.computeIfAbsent(target, _ -> new RangeScan(target.startKey().toByteArray()));
  }

  /** Retains the rollback until {@link #putSearch} has its result. */
  IntegerRollback getKeyRollback(HistoryCache.Target target, Supplier<IntegerRollback> factory) {
    return keyRollbacks.computeIfAbsent(target, _ -> factory.get());
  }

  TotalsRollback getTotals(TotalsTarget target, Supplier<TotalsRollback> factory) {
    return totals.computeIfAbsent(target, _ -> factory.get());
  }

  InvariantRollback getInvariantChanges(
      HistoryCache.InvariantTarget target, Supplier<InvariantRollback> factory) {
    return invariantChanges.computeIfAbsent(
        target, _ -> cache.getInvariantChanges(target, factory));
  }

  SumsAtHeight getPaymentSums(Supplier<SumsAtHeight> factory) {
    paymentSums = paymentSums == null ? factory.get() : paymentSums;
    return paymentSums;
  }

  long estimateBytes() {
    return searches.asMap().entrySet().stream()
            .mapToLong(entry -> HistoryCache.estimateBytes(entry.getKey(), entry.getValue()))
            .sum()
        + scans.values().stream().mapToLong(RangeScan::estimateBytes).sum()
        + Stream.concat(keyRollbacks.values().stream(), totals.values().stream())
            .mapToLong(BlockRollback::estimateBytes)
            .sum()
        + (paymentSums == null ? 0 : paymentSums.estimateBytes())
        + (reduction == null ? 0 : reduction.sizeBytes());
  }
}
