package org.wuhollow.peer.report;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.DeletedKeys;

/**
 * Shares the history of keys and invariants among the pages and calls of reports. No report relies
 * on it for its {@linkplain ReportProgress progress}. Thread-safe.
 */
final class HistoryCache {
  private static final long MAX_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final int MAX_INVARIANT_ROLLBACK_COUNT = 16;

  /**
   * {@code isFromDeletion} tells whether the search starts at a deletion or at the current value.
   */
  record Target(ByteString stateKey, long height, boolean isFromDeletion) {}

  /**
   * A search, from the newest version backwards. It can pass the value, since a write stores guards
   * only if it changes them.
   *
   * @param nextVersion the version to read next, or {@link Versions#ABSENT} at the end
   * @param version the version of {@code value}
   * @param value null until it is found; at the end, null for a key that was absent
   * @param guards null while they are unknown
   */
  record Search(
      long nextVersion, long version, @Nullable ByteString value, @Nullable List<Integer> guards) {}

  record InvariantTarget(int contractId, long startHeight, long height) {}

  private final Cache<Target, Search> searches = createSearchCache();
  private final Cache<InvariantTarget, InvariantRollback> invariantChanges =
      CacheBuilder.newBuilder().maximumSize(MAX_INVARIANT_ROLLBACK_COUNT).build();
  private final Map<Integer, DeletedKeys> deletedKeysByContractId = new ConcurrentHashMap<>();
  private final Supplier<BlockSummary> summary;
  private final Path indexDirectory;

  HistoryCache(Supplier<BlockSummary> summary, Path indexDirectory) {
    this.summary = summary;
    this.indexDirectory = indexDirectory;
  }

  DeletedKeys getDeletedKeys(int contractId) {
    return deletedKeysByContractId.computeIfAbsent(
        contractId,
        _ -> new DeletedKeys(summary, indexDirectory.resolve(contractId + "-deletions")));
  }

  InvariantRollback getInvariantChanges(
      InvariantTarget target, Supplier<InvariantRollback> factory) {
    return invariantChanges.asMap().computeIfAbsent(target, _ -> factory.get());
  }

  static Cache<Target, Search> createSearchCache() {
    // Each segment has its own share of the weight.
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(MAX_BYTES)
        .weigher(HistoryCache::estimateBytes)
        .build();
  }

  @Nullable Search findSearch(Target target) {
    return searches.getIfPresent(target);
  }

  void putSearch(Target target, Search search) {
    searches.put(target, search);
  }

  static int estimateBytes(Target target, Search search) {
    return ENTRY_OVERHEAD_BYTES
        + target.stateKey().size()
        + (search.value() == null ? 0 : search.value().size());
  }
}
