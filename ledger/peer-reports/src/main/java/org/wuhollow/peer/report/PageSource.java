package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Posting;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.history.AccountHistory;
import org.wuhollow.peer.history.HistoryRow;
import org.wuhollow.peer.history.HistoryView;
import org.wuhollow.peer.history.SumReader;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Gives a report's handler the history at one height, and one page of it. {@code accountFilter}
 * accepts the keys of the accounts whose postings the caller may read. {@code definition} is the
 * contract at that height.
 */
record PageSource(
    HistoryView view,
    ContractDefinition definition,
    OriginReader origins,
    Page page,
    Predicate<String> accountFilter)
    implements ReportSource {
  private static final int MAX_LISTED_ROW_COUNT = 10_000;
  private static final int MAX_READ_ROW_COUNT = 100_000;
  private static final int MAX_REDUCED_COUNT = 1_000_000;

  @Override
  public void truncatePage(int rowCount) {
    page.truncateRows(rowCount);
  }

  @Override
  public boolean hasIndexes() {
    return page.hasIndexes();
  }

  @Override
  public boolean hasFunction(String function) {
    return definition.getFunctionsList().stream().anyMatch(each -> each.getName().equals(function));
  }

  @Override
  public Optional<StateEntry> findEntry(String key) {
    return Optional.ofNullable(view.findRow(ByteString.copyFromUtf8(key))).map(HistoryRow::toEntry);
  }

  @Override
  public Optional<StateEntry> findEntryBefore(String key, Revision.Origin origin) {
    ByteString keyBytes = ByteString.copyFromUtf8(key);
    long version = Versions.of(origin.height(), origin.index());
    HistoryRow written = origin.callIndex() == 0 ? null : view.findRowBefore(keyBytes, version + 1);
    if (written != null && written.version() == version) {
      for (Revision revision : describeRevisions(written)) {
        if (Objects.requireNonNull(revision.origin()).callIndex() < origin.callIndex()) {
          return Optional.of(revision.entry());
        }
      }
    }
    return Optional.ofNullable(view.findRowBefore(keyBytes, version)).map(HistoryRow::toEntry);
  }

  @Override
  public <T> T reduceEntries(
      String termPrefix, Predicate<String> termFilter, T initial, BiConsumer<T, StateEntry> adder) {
    var rowCount = new AtomicInteger();
    visitTermRows(
        TermRange.ofPrefix(termPrefix),
        termFilter,
        row -> {
          requireReducible(rowCount.incrementAndGet());
          adder.accept(initial, row.toEntry());
          return true;
        });
    return initial;
  }

  @Override
  public List<StateEntry> readEntries(TermRange range, int maxCount) {
    var rows =
        new ViewStateReader.RowCollector(requireCount("maxCount", maxCount, MAX_READ_ROW_COUNT));
    visitTermRows(range, _ -> true, rows::tryAddRow);
    return rows.getRows().stream().map(HistoryRow::toEntry).toList();
  }

  @Override
  public void visitEntries(TermRange range, Predicate<StateEntry> visitor) {
    var rowCount = new AtomicInteger();
    visitTermRows(
        range,
        _ -> true,
        row -> {
          requireReducible(rowCount.incrementAndGet());
          return visitor.test(row.toEntry());
        });
  }

  @Override
  public List<StateEntry> findEntries(
      String termPrefix, Predicate<String> termFilter, Predicate<StateEntry> entryFilter) {
    return findEntriesIn(List.of(TermRange.ofPrefix(termPrefix)), termFilter, entryFilter);
  }

  @Override
  public List<StateEntry> findEntriesIn(
      List<TermRange> ranges, Predicate<String> termFilter, Predicate<StateEntry> entryFilter) {
    page.requireIndexes();
    PageCursor cursor = page.getCursor();
    boolean hasPosition = !(cursor.term().isEmpty() && cursor.key().isEmpty());
    if (hasPosition && !isInRange(cursor, ranges)) {
      throw new ContractRejection(
          "the cursor is outside the report's rows, as for another caller or release; start again without it");
    }
    List<StateEntry> entries = new ArrayList<>();
    for (long index = cursor.number(); index < ranges.size(); index++) {
      long rangeIndex = index;
      TermRange range = ranges.get((int) index);
      boolean isContinued = index == cursor.number() && hasPosition;
      var visitor =
          new HistoryView.TermVisitor() {
            @Override
            public boolean skipTerm(String term) {
              return page.tryVisit(cursor.withPosition(rangeIndex, term, ByteString.EMPTY));
            }

            @Override
            public boolean visitRow(String term, HistoryRow row) {
              return tryAddEntry(
                  entries, cursor.withPosition(rangeIndex, term, row.key()), row, entryFilter);
            }
          };
      if (!view.visitTerms(
          isContinued ? new TermRange(cursor.term(), range.endTerm()) : range,
          isContinued ? cursor.key() : ByteString.EMPTY,
          termFilter,
          visitor)) {
        break;
      }
    }
    return entries;
  }

  private static boolean isInRange(PageCursor cursor, List<TermRange> ranges) {
    if (cursor.number() >= ranges.size()) {
      return false;
    }
    TermRange range = ranges.get((int) cursor.number());
    return compareTerms(range.startTerm(), cursor.term()) <= 0
        && compareTerms(cursor.term(), range.endTerm()) < 0;
  }

  private static int compareTerms(String left, String right) {
    return ByteString.unsignedLexicographicalComparator()
        .compare(ByteString.copyFromUtf8(left), ByteString.copyFromUtf8(right));
  }

  @Override
  public List<StateEntry> scanEntries(
      String keyPrefix, Predicate<String> keyFilter, Predicate<StateEntry> entryFilter) {
    List<StateEntry> entries = new ArrayList<>();
    visitPrefix(
        keyPrefix,
        page.getCursor().key(),
        row ->
            tryAddEntry(
                entries,
                page.getCursor().withPosition(0, "", row.key()),
                row,
                entry -> keyFilter.test(entry.key()) && entryFilter.test(entry)));
    return entries;
  }

  @Override
  public List<StateEntry> listEntries(List<String> keyPrefixes, int pageRowCount) {
    requireCount("pageRowCount", pageRowCount, MAX_LISTED_ROW_COUNT);
    PageCursor cursor = page.getCursor();
    List<StateEntry> entries = new ArrayList<>();
    for (long index = cursor.number();
        index < keyPrefixes.size() && page.findNextCursor().isEmpty();
        index++) {
      long prefixIndex = index;
      visitPrefix(
          keyPrefixes.get((int) index),
          index == cursor.number() ? cursor.key() : ByteString.EMPTY,
          row -> {
            PageCursor position = cursor.withPosition(prefixIndex, "", row.key());
            return page.tryVisit(position)
                && page.tryAddRow(position, row.value().size(), pageRowCount)
                && entries.add(row.toEntry());
          });
    }
    return entries;
  }

  @Override
  public List<String> listKeysChangedWith(String key) {
    HistoryRow row = view.findRow(ByteString.copyFromUtf8(key));
    return row == null ? List.of() : origins.listChangedKeys(view.getContractId(), row.version());
  }

  @Override
  public List<Revision> listRevisions(String key) {
    ByteString keyBytes = ByteString.copyFromUtf8(key);
    long version = page.getCursor().number();
    List<Revision> revisions = new ArrayList<>();
    for (HistoryRow row =
            version == Versions.ABSENT
                ? view.findRow(keyBytes)
                : view.findRowBefore(keyBytes, version + 1);
        row != null;
        row = view.findRowBefore(keyBytes, row.version())) {
      // The cursor's term counts the revisions of its transaction that earlier pages had.
      String term = row.version() == version ? page.getCursor().term() : "";
      int startIndex = term.isEmpty() ? 0 : Integer.parseInt(term);
      // A full page must not need the block of the next row.
      if (!tryAddRevision(row, startIndex, row.value().size())) {
        return revisions;
      }
      List<Revision> described = describeRevisions(row);
      revisions.add(described.get(startIndex));
      for (int index = startIndex + 1; index < described.size(); index++) {
        if (!tryAddRevision(row, index, described.get(index).entry().value().length)) {
          return revisions;
        }
        revisions.add(described.get(index));
      }
    }
    return revisions;
  }

  private boolean tryAddRevision(HistoryRow row, int index, int sizeBytes) {
    PageCursor position =
        page.getCursor().withPosition(row.version(), Integer.toString(index), ByteString.EMPTY);
    return page.tryVisit(position) && page.tryAddRow(position, sizeBytes);
  }

  @Override
  public List<Revision> readRevisions(String key, int maxCount) {
    var rows =
        new ViewStateReader.RowCollector(requireCount("maxCount", maxCount, MAX_LISTED_ROW_COUNT));
    HistoryRow row = view.findRow(ByteString.copyFromUtf8(key));
    while (row != null && rows.tryAddRow(row)) {
      row = view.findRowBefore(row.key(), row.version());
    }
    return rows.getRows().stream()
        .flatMap(each -> describeRevisions(each).stream())
        .limit(maxCount)
        .toList();
  }

  @Override
  public <T> List<T> selectPage(List<T> rows) {
    int startIndex = Math.clamp(page.getCursor().number(), 0, rows.size());
    int endIndex = startIndex;
    while (endIndex < rows.size() && page.tryAddRow(page.getCursor().withNumber(endIndex), 0)) {
      endIndex++;
    }
    return rows.subList(startIndex, endIndex);
  }

  @Override
  public BigInteger getInvariant(String name) {
    page.requireIndexes();
    return view.getInvariants().getSum(name);
  }

  @Override
  public Map<String, BigInteger> listInvariants(String namePrefix) {
    page.requireIndexes();
    return listSums(view.getInvariants(), namePrefix);
  }

  @Override
  public List<Map<String, BigInteger>> findInvariantGroups(String namePrefix) {
    page.requireIndexes();
    List<Map<String, BigInteger>> groups = new ArrayList<>();
    var lastGroupName = new AtomicReference<@Nullable String>();
    view.getInvariants()
        .visitSums(
            namePrefix,
            page.getCursor().term(),
            (name, sum) -> {
              String groupName = name.substring(0, name.lastIndexOf('/') + 1);
              if (!groupName.equals(lastGroupName.getAndSet(groupName))) {
                PageCursor position = page.getCursor().withPosition(0, name, ByteString.EMPTY);
                if (!page.tryVisit(position) || !page.tryAddRow(position, 0)) {
                  return false;
                }
                groups.add(new LinkedHashMap<>());
              }
              groups.getLast().put(name, sum);
              requireReducible(groups.getLast().size());
              return true;
            });
    return groups;
  }

  @Override
  public Map<String, BigInteger> sumTotals(String namePrefix, long startMs, long endMs) {
    page.requireIndexes();
    long lowHeight = findHeightBefore(startMs);
    Map<String, BigInteger> sums =
        listSums(view.getTotals(Math.max(lowHeight, findHeightBefore(endMs))), namePrefix);
    listSums(view.getTotals(lowHeight), namePrefix)
        .forEach((name, sum) -> sums.merge(name, sum.negate(), BigInteger::add));
    sums.values().removeIf(sum -> sum.signum() == 0);
    return sums;
  }

  @Override
  public List<Posting> listPostings(
      String accountKey, long startMs, long endMs, boolean isNewestFirst) {
    page.requireIndexes();
    ByteString key = ByteString.copyFromUtf8(accountKey);
    if (!accountFilter.test(accountKey)) {
      throw new ContractRejection(
          "the identity is confined to a customer, and the account is not that customer's");
    }
    AccountHistory account =
        view.findAccount(key)
            .orElseThrow(
                () -> new ContractRejection("the caller's member does not guard " + accountKey));
    PageCursor cursor = page.getCursor();
    List<Posting> postings = new ArrayList<>();
    account.visitEntries(
        findHeightBefore(startMs),
        findHeightBefore(endMs),
        cursor.term().isEmpty()
            ? null
            : new AccountHistory.Position(cursor.number(), Integer.parseInt(cursor.term())),
        isNewestFirst,
        entry -> {
          PageCursor position =
              cursor.withPosition(
                  entry.position().version(),
                  Integer.toString(entry.position().sequence()),
                  ByteString.EMPTY);
          return page.tryVisit(position)
              && page.tryAddRow(position, 0)
              && postings.add(
                  origins.describePosting(StateKeys.create(view.getContractId(), key), entry));
        });
    return postings;
  }

  @Override
  public Optional<BigInteger> findBalanceBefore(String accountKey, long timeMs) {
    page.requireIndexes();
    return view.findAccount(ByteString.copyFromUtf8(accountKey))
        .filter(_ -> accountFilter.test(accountKey))
        .flatMap(account -> account.findBalance(findHeightBefore(timeMs)));
  }

  private List<Revision> describeRevisions(HistoryRow row) {
    return origins.listRevisions(
        StateKeys.create(view.getContractId(), row.key()),
        row,
        () ->
            Optional.ofNullable(view.findRowBefore(row.key(), row.version()))
                .map(HistoryRow::guards)
                .orElse(OrganizationSet.EMPTY));
  }

  private long findHeightBefore(long timeMs) {
    return view.findHeight(Math.max(0, timeMs) - 1);
  }

  /** Returns false once the page has ended. */
  private boolean tryAddEntry(
      List<StateEntry> entries, PageCursor position, HistoryRow row, Predicate<StateEntry> filter) {
    if (!page.tryVisit(position)) {
      return false;
    }
    StateEntry entry = row.toEntry();
    return !filter.test(entry)
        || (page.tryAddRow(position, entry.value().length) && entries.add(entry));
  }

  private void visitPrefix(String keyPrefix, ByteString startKey, Predicate<HistoryRow> visitor) {
    ByteString prefix = ByteString.copyFromUtf8(keyPrefix);
    view.visitRows(
        startKey.startsWith(prefix) ? startKey : prefix,
        HistoryView.createPrefixEnd(keyPrefix),
        visitor);
  }

  private void visitTermRows(
      TermRange range, Predicate<String> termFilter, Predicate<HistoryRow> visitor) {
    page.requireIndexes();
    view.visitTerms(
        range,
        ByteString.EMPTY,
        termFilter,
        new HistoryView.TermVisitor() {
          @Override
          public boolean skipTerm(String term) {
            return true;
          }

          @Override
          public boolean visitRow(String term, HistoryRow row) {
            return visitor.test(row);
          }
        });
  }

  private static Map<String, BigInteger> listSums(SumReader reader, String namePrefix) {
    Map<String, BigInteger> sums = new LinkedHashMap<>();
    reader.visitSums(
        namePrefix,
        "",
        (name, sum) -> {
          sums.put(name, sum);
          requireReducible(sums.size());
          return true;
        });
    return sums;
  }

  private static void requireReducible(int count) {
    if (count > MAX_REDUCED_COUNT) {
      throw new ContractRejection(
          "the report reads more than "
              + MAX_REDUCED_COUNT
              + " entries or sums; narrow its arguments");
    }
  }

  private static int requireCount(String name, int count, int maxCount) {
    if (count < 1 || count > maxCount) {
      throw new ContractRejection(name + " is " + count + ", but must be from 1 to " + maxCount);
    }
    return count;
  }
}
