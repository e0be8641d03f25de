package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.IndexNotReadyException;

/** Gives a report's handler one page, and records where the next one starts. */
final class PageSource implements ReportSource {
  /** A page that takes longer, or grows larger, ends early. */
  private static final long MAX_PAGE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MAX_PAGE_VALUE_BYTES = 2 << 20;
  private static final int SCAN_ROW_COUNT = 256;
  private static final int MAX_UNINDEXED_KEY_COUNT = 20_000;

  private final HistoricalState state;
  private final @Nullable ContractIndexes indexes;

  private final PageCursor cursor;
  private final int rowLimit;
  private final long startNanos = System.nanoTime();
  private long valueBytes;

  private @Nullable PageCursor nextCursor;

  /** {@code indexes} is null for an attestation, which any member may ask for. */
  PageSource(
      HistoricalState state, @Nullable ContractIndexes indexes, PageCursor cursor, int rowLimit) {

    this.state = state;
    this.indexes = indexes;

    this.cursor = cursor;
    this.rowLimit = rowLimit;
  }

  @Nullable PageCursor getNextCursor() {
    return nextCursor;
  }

  @Override
  public List<StateEntry> findEntries(
      String termPrefix, Predicate<String> termFilter, Predicate<StateEntry> entryFilter) {
    var collector = new EntryCollector(entryFilter);
    var start =
        new ContractIndexes.Candidate(
            cursor.term().isEmpty() ? termPrefix : cursor.term(), cursor.key());
    boolean isScanCursor = cursor.term().isEmpty() && !cursor.key().isEmpty();
    if (!isScanCursor && searchTerms(termPrefix, termFilter, start, collector)) {
      return collector.entries;
    }
    // An invariant that is computed now need not hold for another version of the contract.
    if (!cursor.term().isEmpty()
        || !requireIndexes().hasCurrentContractVersion(state.getHeight())) {
      throw rejectUnindexedHeight();
    }
    Predicate<StateEntry> hasTerm =
        entry ->
            requireIndexes().listTerms(entry.key(), entry.value()).stream()
                .anyMatch(term -> term.startsWith(termPrefix) && termFilter.test(term));
    scanKeys(
        requireIndexes().listTermKeyPrefixes(), key -> findEntry(key).filter(hasTerm), collector);
    return collector.entries;
  }

  @Override
  public Optional<StateEntry> findEntry(String key) {
    return Optional.ofNullable(state.get(key.getBytes(UTF_8)))
        .map(row -> new StateEntry(key, row.value(), row.guards()));
  }

  @Override
  public void forEachEntry(
      String termPrefix, Predicate<String> termFilter, Consumer<StateEntry> visitor) {
    boolean isIndexed =
        searchTerms(
            termPrefix,
            termFilter,
            new ContractIndexes.Candidate(termPrefix, ByteString.EMPTY),
            new ContractIndexes.Visitor() {
              @Override
              public boolean visitTerm(String term) {
                return true;
              }

              @Override
              public boolean visitCandidate(ContractIndexes.Candidate candidate) {
                findEntryWithTerm(candidate).ifPresent(visitor);
                return true;
              }
            });
    if (!isIndexed) {
      for (ByteString key : listKeysWithTerms()) {
        findEntry(key.toStringUtf8())
            .ifPresent(
                entry ->
                    requireIndexes().listTerms(entry.key(), entry.value()).stream()
                        .filter(term -> term.startsWith(termPrefix) && termFilter.test(term))
                        .forEach(_ -> visitor.accept(entry)));
      }
    }
  }

  /** Replaces the index below its start, for a state whose history fits in the cache. */
  private List<ByteString> listKeysWithTerms() {
    List<ByteString> keys = new ArrayList<>();
    for (String keyPrefix : requireIndexes().listTermKeyPrefixes()) {
      ByteString prefix = ByteString.copyFromUtf8(keyPrefix);
      keys.addAll(state.listCurrentKeys(prefix, prefix, MAX_UNINDEXED_KEY_COUNT + 1));
    }
    if (keys.size() > MAX_UNINDEXED_KEY_COUNT
        || !requireIndexes().hasCurrentContractVersion(state.getHeight())) {
      throw rejectUnindexedHeight();
    }
    return keys;
  }

  @Override
  public List<StateEntry> scanEntries(
      String keyPrefix, Predicate<String> keyFilter, Predicate<StateEntry> entryFilter) {
    var collector = new EntryCollector(entryFilter);
    scanKeys(
        List.of(keyPrefix),
        key -> Optional.of(key).filter(keyFilter).flatMap(this::findEntry),
        collector);
    return collector.entries;
  }

  /** Visits the keys from the cursor to the end of the page. {@code keyPrefixes} is ascending. */
  private void scanKeys(
      List<String> keyPrefixes,
      Function<String, Optional<StateEntry>> entryReader,
      EntryCollector collector) {
    for (String keyPrefix : keyPrefixes) {
      ByteString prefix = ByteString.copyFromUtf8(keyPrefix);
      boolean isCursorAbove = StateKeys.compare(cursor.key(), prefix) > 0;
      if (isCursorAbove && !cursor.key().startsWith(prefix)) {
        continue;
      }
      List<ByteString> keys =
          state.listCurrentKeys(prefix, isCursorAbove ? cursor.key() : prefix, SCAN_ROW_COUNT);
      while (!keys.isEmpty()) {
        for (ByteString key : keys) {
          if (!collector.visitPosition("", key, () -> entryReader.apply(key.toStringUtf8()))) {
            return;
          }
        }
        keys =
            state.listCurrentKeys(
                prefix, StateKeys.createSuccessor(keys.getLast()), SCAN_ROW_COUNT);
      }
    }
  }

  @Override
  public List<String> listKeysChangedWith(String key) {
    StateReader.Row row = state.get(key.getBytes(UTF_8));
    return row == null ? List.of() : state.readRevision(row.key(), row.version()).changedKeys();
  }

  @Override
  public BigInteger getInvariant(String name) {
    return requireIndexes().getInvariant(name);
  }

  private Optional<StateEntry> findEntryWithTerm(ContractIndexes.Candidate candidate) {
    return findEntry(candidate.key().toStringUtf8())
        .filter(entry -> requireIndexes().hasTerm(entry.key(), entry.value(), candidate.term()));
  }

  /** Returns false if the index starts above the height. */
  private boolean searchTerms(
      String termPrefix,
      Predicate<String> termFilter,
      ContractIndexes.Candidate start,
      ContractIndexes.Visitor visitor) {
    if (requireIndexes().searchTerms(state.getHeight(), termPrefix, termFilter, start, visitor)) {
      return true;
    }
    if (state.isCurrent()) {
      throw new IndexNotReadyException("building the index: it is ahead of the state");
    }
    return false;
  }

  private ContractRejection rejectUnindexedHeight() {
    return new ContractRejection(
        "the peer's index starts above height "
            + state.getHeight()
            + "; start again without a cursor and a height");
  }

  @Override
  public List<Revision> listRevisions(String key) {
    byte[] keyBytes = key.getBytes(UTF_8);
    long version = cursor.number();
    if (version == Versions.ABSENT) {
      StateReader.Row row = state.get(keyBytes);
      version = row == null ? Versions.ABSENT : row.version();
    } else if (Versions.getHeight(version) > state.getHeight()) {
      throw new ContractRejection("the cursor's version is above its height");
    }
    List<Revision> revisions = new ArrayList<>();
    while (version != Versions.ABSENT) {
      if (revisions.size() == rowLimit || (!revisions.isEmpty() && isBudgetSpent())) {
        nextCursor = cursor.withNumber(version);
        break;
      }
      HistoricalState.LinkedRevision linked = state.readRevision(keyBytes, version);
      revisions.add(linked.revision());
      valueBytes += linked.revision().entry().value().length;
      version = HistoricalState.getPreviousVersion(keyBytes, linked);
    }
    return revisions;
  }

  @Override
  public <T> List<T> selectPage(List<T> rows) {
    int startIndex = (int) Math.min(cursor.number(), rows.size());
    int endIndex = Math.min(startIndex + rowLimit, rows.size());
    nextCursor = endIndex < rows.size() ? cursor.withNumber(endIndex) : null;
    return rows.subList(startIndex, endIndex);
  }

  @Override
  public Map<String, BigInteger> sumTotals(String namePrefix, long startMs, long endMs) {
    if (startMs % TOTAL_INTERVAL_MS != 0
        || (endMs != Long.MAX_VALUE && endMs % TOTAL_INTERVAL_MS != 0)) {
      throw new ContractRejection("a period must start and end at a quarter of an hour in UTC");
    }
    return state.rollBackTotals(
        namePrefix,
        startMs,
        endMs,
        requireIndexes().sumTotals(state.toCurrent().getHeight(), namePrefix, startMs, endMs));
  }

  private ContractIndexes requireIndexes() {
    if (indexes == null) {
      throw new ContractRejection("the report uses an index, so it has no proof");
    }
    return indexes;
  }

  private boolean isBudgetSpent() {
    return valueBytes > MAX_PAGE_VALUE_BYTES
        || state.hasReadManyBlocks()
        || System.nanoTime() - startNanos > MAX_PAGE_NANOS;
  }

  /** Keeps the candidates that have their term at the page's height. */
  private final class EntryCollector implements ContractIndexes.Visitor {
    private final Predicate<StateEntry> entryFilter;
    private final List<StateEntry> entries = new ArrayList<>();
    private boolean hasVisitedCandidate;

    EntryCollector(Predicate<StateEntry> entryFilter) {
      this.entryFilter = entryFilter;
    }

    @Override
    public boolean visitTerm(String term) {
      return !isBudgetSpent() || endPage(term, ByteString.EMPTY);
    }

    @Override
    public boolean visitCandidate(ContractIndexes.Candidate candidate) {
      return visitPosition(candidate.term(), candidate.key(), () -> findEntryWithTerm(candidate));
    }

    /** Returns false once the page has ended. */
    boolean visitPosition(String term, ByteString key, Supplier<Optional<StateEntry>> entryReader) {
      // Every page visits one candidate at least, so that the cursor advances.
      if (hasVisitedCandidate && isBudgetSpent()) {
        return endPage(term, key);
      }
      hasVisitedCandidate = true;
      StateEntry entry = entryReader.get().filter(entryFilter).orElse(null);
      if (entry == null) {
        return true;
      }
      if (entries.size() == rowLimit) {
        return endPage(term, key);
      }
      entries.add(entry);
      valueBytes += entry.value().length;
      return true;
    }

    private boolean endPage(String nextTerm, ByteString nextKey) {
      nextCursor = cursor.withPosition(nextTerm, nextKey);
      return false;
    }
  }
}
