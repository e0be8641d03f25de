package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.IndexNotReadyException;

/** Gives a report's handler one page, and records where the next one starts. */
final class PageSource implements ReportSource {
  /** A page that takes longer, or grows larger, ends early. */
  private static final long MAX_PAGE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Is longer, since the rest of the reduction has to read an earlier height. */
  static final long MAX_CURRENT_REDUCTION_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int SCAN_ROW_COUNT = 256;
  private static final Comparator<ContractIndexes.Candidate> INDEX_ORDER =
      Comparator.comparing(ContractIndexes.Candidate::term)
          .thenComparing(ContractIndexes.Candidate::key, StateKeys::compare);

  /**
   * The progress of a reduction: it has added all candidates before {@code next}, in the order of
   * the index or else of the keys.
   *
   * @param sizeBytes the size of the values that the accumulator retains
   */
  record Reduction(
      Object accumulator, ContractIndexes.Candidate next, boolean isIndexed, long sizeBytes) {}

  private final HistoricalState state;
  private final @Nullable ContractIndexes indexes;
  private final PageCursor cursor;
  private final int rowLimit;
  private long startNanos = System.nanoTime();

  /** For each row of the page, the cursor of a page that would start with it. */
  private final List<PageCursor> rowCursors = new ArrayList<>();

  private @Nullable Reduction reduction;
  private boolean isReductionTimedOut;
  private long valueBytes;
  private Function<SecretValue, Optional<String>> decrypter = _ -> Optional.empty();
  private @Nullable PageCursor nextCursor;

  /** {@code indexes} is null for an attestation, which any member may ask for. */
  PageSource(
      HistoricalState state, @Nullable ContractIndexes indexes, PageCursor cursor, int rowLimit) {
    this.state = state;
    this.indexes = indexes;
    this.cursor = cursor;
    this.rowLimit = rowLimit;
  }

  /** Without this call, every secret argument of a revision is null. */
  void setDecrypter(Function<SecretValue, Optional<String>> memberDecrypter) {
    decrypter = memberDecrypter;
  }

  @Nullable Reduction getReduction() {
    return reduction;
  }

  boolean isReductionTimedOut() {
    return isReductionTimedOut;
  }

  /** Continues the work of a request for the same call and height. */
  void resumeReduction(@Nullable Reduction interrupted) {
    reduction = interrupted;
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
    if (!cursor.term().isEmpty()) {
      // The earlier pages came from another index, so this one must have the same order.
      return findUnindexedEntries(termPrefix, termFilter, entryFilter, start);
    }
    Predicate<StateEntry> hasTerm = entry -> !listTerms(entry, termPrefix, termFilter).isEmpty();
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
  public <T> T reduceEntries(
      String termPrefix, Predicate<String> termFilter, T initial, BiConsumer<T, StateEntry> adder) {
    if (reduction == null || reduction.isIndexed()) {
      Reduction start = startReduction(initial, termPrefix, true);
      T accumulator = getAccumulator(start, initial);
      var candidateVisitor =
          new ContractIndexes.Visitor() {
            @Override
            public boolean visitTerm(String term) {
              return true;
            }

            @Override
            public boolean visitCandidate(ContractIndexes.Candidate candidate) {
              findEntryWithTerm(candidate).ifPresent(entry -> adder.accept(accumulator, entry));
              advanceReduction(start, candidate.term(), candidate.key());
              return true;
            }
          };
      if (searchTerms(termPrefix, termFilter, start.next(), candidateVisitor)) {
        return accumulator;
      }
    }
    return reduceUnindexedEntries(
        initial,
        (accumulator, entry) ->
            listTerms(entry, termPrefix, termFilter)
                .forEach(_ -> adder.accept(accumulator, entry)));
  }

  /** Replaces the index below its start: adds every entry that can have terms, in key order. */
  private <T> T reduceUnindexedEntries(T initial, BiConsumer<T, StateEntry> adder) {
    Reduction start = startReduction(initial, "", false);
    T accumulator = getAccumulator(start, initial);
    visitKeys(
        requireIndexes().listTermKeyPrefixes(),
        start.next().key(),
        key -> {
          findEntry(key.toStringUtf8()).ifPresent(entry -> adder.accept(accumulator, entry));
          advanceReduction(start, "", key);
          return true;
        });
    return accumulator;
  }

  /** Discards an interrupted reduction in the other order. */
  private Reduction startReduction(Object initial, String firstTerm, boolean isIndexed) {
    return reduction != null && reduction.isIndexed() == isIndexed
        ? reduction
        : new Reduction(
            initial, new ContractIndexes.Candidate(firstTerm, ByteString.EMPTY), isIndexed, 0);
  }

  @SuppressWarnings("unchecked") // A reduction is resumed only by the handler that began it.
  private static <T> T getAccumulator(Reduction start, T initial) {
    return (T) initial.getClass().cast(start.accumulator());
  }

  private void advanceReduction(Reduction start, String term, ByteString key) {
    state.releaseHistory(key);
    reduction =
        new Reduction(
            start.accumulator(),
            new ContractIndexes.Candidate(term, StateKeys.createSuccessor(key)),
            start.isIndexed(),
            valueBytes);
    if (System.nanoTime() - startNanos
        > (state.isCurrent() ? MAX_CURRENT_REDUCTION_NANOS : MAX_PAGE_NANOS)) {
      isReductionTimedOut = true;
      throw new IndexNotReadyException(
          String.format(
              Locale.ROOT,
              "reading the state at height %d: at %s (after a timeout, repeat the call with height %1$d to continue)",
              state.getHeight(),
              key.toStringUtf8()));
    }
  }

  /** Returns the page from {@code start} in the order of the index, by reading every entry. */
  private List<StateEntry> findUnindexedEntries(
      String termPrefix,
      Predicate<String> termFilter,
      Predicate<StateEntry> entryFilter,
      ContractIndexes.Candidate start) {
    NavigableSet<ContractIndexes.Candidate> firstCandidates =
        reduceUnindexedEntries(
            new TreeSet<>(INDEX_ORDER),
            (candidates, entry) -> {
              for (String term : listTerms(entry, termPrefix, termFilter)) {
                var candidate =
                    new ContractIndexes.Candidate(term, ByteString.copyFromUtf8(entry.key()));
                if (INDEX_ORDER.compare(candidate, start) >= 0 && entryFilter.test(entry)) {
                  candidates.add(candidate);
                }
                if (candidates.size() > rowLimit + 1) {
                  candidates.pollLast();
                }
              }
            });
    // The page is too costly to end early because of the time that the search took.
    startNanos = System.nanoTime();
    state.resetBlockReadCount();
    var collector = new EntryCollector(entryFilter);
    for (ContractIndexes.Candidate candidate : firstCandidates) {
      if (!collector.visitCandidate(candidate)) {
        break;
      }
    }
    return collector.entries;
  }

  private List<String> listTerms(
      StateEntry entry, String termPrefix, Predicate<String> termFilter) {
    return requireIndexes().listTerms(entry.key(), entry.value()).stream()
        .filter(term -> term.startsWith(termPrefix) && termFilter.test(term))
        .toList();
  }

  @Override
  public List<StateEntry> listEntries(List<String> keyPrefixes, int pageRowCount) {
    List<StateEntry> entries = new ArrayList<>();
    for (long index = cursor.number(); index < keyPrefixes.size(); index++) {
      ByteString prefix = ByteString.copyFromUtf8(keyPrefixes.get((int) index));
      ByteString startKey = cursor.key().startsWith(prefix) ? cursor.key() : prefix;
      for (StateReader.Row row :
          state.scan(
              startKey.toByteArray(),
              HistoricalState.createEndKey(prefix),
              pageRowCount + 1 - entries.size())) {
        var rowCursor =
            new PageCursor(
                cursor.height(), cursor.timeMs(), index, "", ByteString.copyFrom(row.key()));
        if (entries.size() == pageRowCount) {
          nextCursor = rowCursor;
          return entries;
        }
        entries.add(new StateEntry(new String(row.key(), UTF_8), row.value(), row.guards()));
        rowCursors.add(rowCursor);
      }
    }
    return entries;
  }

  @Override
  public List<StateEntry> scanEntries(
      String keyPrefix, Predicate<String> keyFilter, Predicate<StateEntry> entryFilter) {
    if (indexes == null) {
      return scanAllEntries(keyPrefix, keyFilter, entryFilter);
    }
    var collector = new EntryCollector(entryFilter);
    scanKeys(
        List.of(keyPrefix),
        key -> Optional.of(key).filter(keyFilter).flatMap(this::findEntry),
        collector);
    return collector.entries;
  }

  /** A proof has one page, so its scan continues across requests until that page is full. */
  private List<StateEntry> scanAllEntries(
      String keyPrefix, Predicate<String> keyFilter, Predicate<StateEntry> entryFilter) {
    List<StateEntry> initial = new ArrayList<>();
    Reduction start = startReduction(initial, "", false);
    List<StateEntry> entries = getAccumulator(start, initial);
    valueBytes = entries.stream().mapToLong(entry -> entry.value().length).sum();
    visitKeys(
        List.of(keyPrefix),
        start.next().key(),
        key -> {
          Optional<StateEntry> entry =
              Optional.of(key.toStringUtf8())
                  .filter(keyFilter)
                  .flatMap(this::findEntry)
                  .filter(entryFilter);
          if (entry.isPresent()) {
            if (entries.size() == rowLimit || isBudgetSpent()) {
              nextCursor = cursor.withPosition("", key);
              return false;
            }
            entries.add(entry.get());
            valueBytes += entry.get().value().length;
          }
          advanceReduction(start, "", key);
          return true;
        });
    entries.forEach(
        entry -> rowCursors.add(cursor.withPosition("", ByteString.copyFromUtf8(entry.key()))));
    return List.copyOf(entries);
  }

  /** Visits the keys from the cursor to the end of the page. {@code keyPrefixes} is ascending. */
  private void scanKeys(
      List<String> keyPrefixes,
      Function<String, Optional<StateEntry>> entryReader,
      EntryCollector collector) {
    visitKeys(
        keyPrefixes,
        cursor.key(),
        key -> collector.visitPosition("", key, () -> entryReader.apply(key.toStringUtf8())));
  }

  /** Visits the keys from {@code startKey} on, until {@code visitor} returns false. */
  private void visitKeys(
      List<String> keyPrefixes, ByteString startKey, Predicate<ByteString> visitor) {
    for (String keyPrefix : keyPrefixes) {
      ByteString prefix = ByteString.copyFromUtf8(keyPrefix);
      boolean isStartAbove = StateKeys.compare(startKey, prefix) > 0;
      if (isStartAbove && !startKey.startsWith(prefix)) {
        continue;
      }
      List<ByteString> keys =
          state.listKeys(prefix, isStartAbove ? startKey : prefix, SCAN_ROW_COUNT);
      while (!keys.isEmpty()) {
        for (ByteString key : keys) {
          if (!visitor.test(key)) {
            return;
          }
        }
        keys = state.listKeys(prefix, StateKeys.createSuccessor(keys.getLast()), SCAN_ROW_COUNT);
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
    ContractIndexes.Invariant invariant = requireIndexes().getInvariant(state.getHeight(), name);
    if (invariant.height() == state.getHeight()) {
      return invariant.sum();
    }
    return invariant
        .sum()
        .subtract(
            state.sumInvariantChanges(
                name,
                invariant.height(),
                requireIndexes().getInvariantMonitor().getUnchangedHeights()));
  }

  @Override
  public void truncatePage(int rowCount) {
    if (rowCount < rowCursors.size()) {
      nextCursor = rowCursors.get(rowCount);
    }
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
      revisions.add(revealArguments(linked));
      rowCursors.add(cursor.withNumber(version));
      valueBytes += linked.revision().entry().value().length;
      version = HistoricalState.getPreviousVersion(keyBytes, linked);
    }
    return revisions;
  }

  private Revision revealArguments(HistoricalState.LinkedRevision linked) {
    Revision.Origin origin = linked.revision().origin();
    if (origin == null) {
      return linked.revision();
    }
    Map<String, @Nullable String> arguments = new LinkedHashMap<>(origin.arguments());
    linked
        .secretArguments()
        .forEach((name, value) -> arguments.put(name, decrypter.apply(value).orElse(null)));
    return new Revision(
        linked.revision().entry(),
        new Revision.Origin(
            origin.height(),
            origin.index(),
            origin.transactionId(),
            origin.blockTimeMs(),
            origin.organizationId(),
            origin.identity(),
            origin.function(),
            arguments));
  }

  @Override
  public <T> List<T> selectPage(List<T> rows) {
    int startIndex = (int) Math.min(cursor.number(), rows.size());
    int endIndex = Math.min(startIndex + rowLimit, rows.size());
    nextCursor = endIndex < rows.size() ? cursor.withNumber(endIndex) : null;
    IntStream.range(startIndex, endIndex).mapToObj(cursor::withNumber).forEach(rowCursors::add);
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

  /** Only its size ends the page of an attestation, which must be equal at all peers. */
  private boolean isBudgetSpent() {
    return valueBytes > MAX_PAGE_BYTES
        || (indexes != null
            && (state.hasReadManyBlocks() || System.nanoTime() - startNanos > MAX_PAGE_NANOS));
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
      rowCursors.add(cursor.withPosition(term, key));
      valueBytes += entry.value().length;
      return true;
    }

    private boolean endPage(String nextTerm, ByteString nextKey) {
      nextCursor = cursor.withPosition(nextTerm, nextKey);
      return false;
    }
  }
}
