package org.wuhollow.peer.contract;

import com.google.common.base.Utf8;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.host.ContractInspector;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;

/** Enforces the limits of {@link BatchIndexer} on a child, which can bypass its own checks. */
final class CheckedIndexer implements BatchIndexer {
  private static final int MAX_PREFIX_COUNT = 256;

  /** Holds the largest output of a batch that keeps the limits of each entry. */
  private static final int MAX_CALLS_PER_BATCH = 128;

  /** The peer repeats a failed call forever, and an indexer that loops would occupy a core. */
  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(30);

  private final ContractInspector child;
  private volatile @Nullable Scope scope;
  private @Nullable ContractFailedException lastFailure;
  private long lastFailureNanos;

  CheckedIndexer(ContractInspector child) {
    this.child = child;
  }

  @Override
  public Scope getScope() {
    Scope known = scope;
    if (known == null) {
      known = callChild(this::fetchScope);
      scope = known;
    }
    return known;
  }

  @Override
  public List<IndexedEntry> indexEntries(List<StateEntry> entries) {
    return callChild(
        () -> {
          List<IndexedEntry> results =
              InstalledCode.mapAll(entries, child::indexEntries, MAX_CALLS_PER_BATCH);
          for (IndexedEntry result : results) {
            checkNames(result.terms(), MAX_NAME_COUNT);
            checkAmounts(result.invariants());
          }
          return results;
        });
  }

  @Override
  public List<List<Amount>> indexEffects(List<Indexer.KeyEffect> effects) {
    return callChild(
        () -> {
          List<List<Amount>> results =
              InstalledCode.mapAll(effects, child::indexEffects, MAX_CALLS_PER_BATCH);
          results.forEach(CheckedIndexer::checkAmounts);
          return results;
        });
  }

  private Scope fetchScope() {
    Scope fetched = child.getScope();
    checkNames(fetched.termKeyPrefixes(), MAX_PREFIX_COUNT);
    checkNames(fetched.invariantKeyPrefixes(), MAX_PREFIX_COUNT);
    checkNames(fetched.totalKeyPrefixes(), MAX_PREFIX_COUNT);
    return fetched;
  }

  private synchronized <T> T callChild(Supplier<T> call) {
    if (lastFailure != null && System.nanoTime() - lastFailureNanos < FAILURE_PAUSE.toNanos()) {
      throw lastFailure;
    }
    try {
      return call.get();
    } catch (ContractFailedException e) {
      lastFailure = new ContractFailedException("its indexer failed: " + e.getMessage());
      lastFailureNanos = System.nanoTime();
      throw lastFailure;
    }
  }

  private static void checkAmounts(List<Amount> amounts) {
    checkNames(amounts.stream().map(Amount::name).toList(), MAX_NAME_COUNT);
  }

  private static void checkNames(List<String> names, int maxCount) {
    if (names.size() > maxCount
        || names.stream().anyMatch(name -> Utf8.encodedLength(name) > MAX_NAME_BYTES)) {
      throw new ContractFailedException(
          "it returned over " + maxCount + " names, or one of over " + MAX_NAME_BYTES + " bytes");
    }
  }
}
