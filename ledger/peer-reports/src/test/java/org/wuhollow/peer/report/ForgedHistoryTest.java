package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Posting;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.PaymentChain;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.history.HistoryEnvironment;
import org.wuhollow.peer.history.HistoryRow;
import org.wuhollow.peer.history.HistoryView;
import org.wuhollow.peer.history.fixture.RandomLedger;
import org.wuhollow.peer.history.fixture.TestHistory;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StateScanRequest;
import org.wuhollow.protocol.StateScanResponse;

/**
 * Guards rewrite, delete and recreate records at random. Every read of a report, in pages of random
 * sizes, must equal the ledger's own state at that height.
 */
class ForgedHistoryTest {
  @TempDir private Path directory;
  private TestHistory history;
  private TestLedger ledger;
  private Random random = new Random(0);

  /** The empty blocks spread the changes over windows of three sizes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsAtEveryHeightEqualTheReplay(int seed) throws Exception {
    random = new Random(seed);
    try (var model = new RandomLedger(directory, seed);
        TestHistory opened = openHistory(model.getLedger(), RandomLedger::getIndexer)) {
      for (int emptyBlockCount : new int[] {0, 0, 200, 0, 300, seed == 1 ? 3_600 : 0, 0}) {
        model.commitEmptyBlocks(emptyBlockCount);
        for (int step = 0; step < 4; step++) {
          model.commitBlocks(1 + random.nextInt(6));
          assertReads(model, model.getHeight());
          assertReads(model, random.nextLong(model.getHeight()));
        }
        opened.close();
      }
      model.listHeights().forEach(height -> assertReads(model, height));
    }
  }

  @Test
  void sumsBelowOfflineBlocksNeedNone() throws Exception {
    try (var model = new RandomLedger(directory, 4);
        TestHistory opened = openHistory(model.getLedger(), RandomLedger::getIndexer)) {
      model.commitBlocks(10);
      opened.awaitHead();
      opened.close();
      opened.setFirstHeight(11);
      model.commitBlocks(1);

      assertThat(this.<Object>readOnce(2, source -> source.listInvariants("")))
          .isEqualTo(model.sumInvariants(2));
    }
  }

  @Test
  void attestedPageHasNoIndexesAndNoTimeLimit() throws Exception {
    try (var model = new RandomLedger(directory, 5);
        TestHistory _ = openHistory(model.getLedger(), RandomLedger::getIndexer)) {
      var page = new Page(PageCursor.ofFirstPage(0, 0), 99, true);
      Predicate<String> slowFilter =
          _ -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            return true;
          };

      assertThat(
              this.<List<StateEntry>>readPage(
                  page, source -> source.scanEntries("open/", slowFilter, _ -> true)))
          .hasSize(4);
      assertThat(page.findNextCursor()).isEmpty();
      assertThat(readAllPages(0, source -> source.scanEntries("open/", slowFilter, _ -> true)))
          .hasSize(4);
      assertThatThrownBy(() -> readPage(page, source -> source.getInvariant("sum")))
          .hasMessageContaining("no proof");
    }
  }

  @Test
  void postingsNameTheirAccountsInPagesOfEitherOrder() throws Exception {
    var payments = new PaymentChain();
    payments.addPayment("2/x", "1/a", 50);
    payments.addPayment("1/a", "1/a", 7);
    payments.appendBlock();
    payments.addPublicPayment("1/a", "2/x", 20);
    payments.appendBlock();
    long height = payments.getChain().getHeight();
    try (TestLedger paid = TestLedger.openInMemory(payments.getChain());
        TestHistory opened = openHistory(paid, (_, _) -> BatchIndexer.of(Indexer.NONE))) {
      paid.catchUp();
      opened.setSecrets(payments.createKeyring(1), (_, _) -> Optional.empty());
      List<Posting> postings =
          readAllPages(
              height, source -> source.listPostings("owned/1/a", 0, Long.MAX_VALUE, false));

      assertThat(
              postings.stream()
                  .map(
                      posting ->
                          posting.units()
                              + " "
                              + posting.balance()
                              + posting.debitedKeys()
                              + posting.creditedKeys()))
          .containsExactly(
              "50 50[owned/2/x][owned/1/a]",
              "-7 43[owned/1/a][owned/1/a]",
              "7 50[owned/1/a][owned/1/a]",
              "-20 30[owned/1/a][owned/2/x]");
      assertThat(
              readAllPages(
                  height, source -> source.listPostings("owned/1/a", 0, Long.MAX_VALUE, true)))
          .isEqualTo(postings.reversed());
      long lastTimeMs = postings.getLast().origin().blockTimeMs();
      assertThat(
              readAllPages(
                  height,
                  source -> source.listPostings("owned/1/a", lastTimeMs, Long.MAX_VALUE, false)))
          .containsExactly(postings.getLast());
      assertThat(
              this.<Optional<BigInteger>>readOnce(
                  height, source -> source.findBalanceBefore("owned/1/a", lastTimeMs)))
          .contains(BigInteger.valueOf(50));
      assertThatThrownBy(
              () -> readOnce(height, source -> source.listPostings("owned/2/x", 0, 1, false)))
          .hasMessageContaining("does not guard");
    }
  }

  private TestHistory openHistory(
      TestLedger testLedger, HistoryEnvironment.IndexerResolver indexers) {
    ledger = testLedger;
    history = new TestHistory(ledger, directory, indexers);
    return history;
  }

  private void assertReads(RandomLedger model, long height) {
    assertRows(model, height);
    assertTerms(model, height);
    assertSums(model, height);
    assertRevisions(model, height);
  }

  private void assertRows(RandomLedger model, long height) {
    List<String> expected =
        formatEntries(model.getRows(height).stream().map(HistoryRow::toEntry).toList());
    assertThat(
            formatEntries(
                readAllPages(height, source -> source.scanEntries("open/", _ -> true, _ -> true))))
        .as("rows at height %d", height)
        .isEqualTo(expected)
        .isEqualTo(
            formatEntries(
                readAllPages(
                    height, source -> source.listEntries(List.of("open/i", "open/r"), 3))));

    history.readView(height, HistoryView::getHeight);
    List<HistoryRow> scanned = new ArrayList<>();
    var request =
        StateScanRequest.newBuilder()
            .setContractId(TestChain.CONTRACT_ID)
            .setHeight(height)
            .setRowLimit(7);
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      StateScanResponse page;
      do {
        page = new StateScanner(history.get()).scanState(snapshot, request.build());
        page.getRowsList()
            .forEach(
                row ->
                    scanned.add(
                        new HistoryRow(
                            row.getKey(),
                            row.getVersion(),
                            OrganizationSet.copyOf(row.getGuardsList()),
                            row.getValue())));
        request.setStartKey(page.getNextKey());
      } while (page.hasNextKey());
    }
    assertThat(scanned).isEqualTo(model.getRows(height));
  }

  private void assertTerms(RandomLedger model, long height) {
    List<String> terms = model.listTerms(height);
    Predicate<String> termFilter = term -> !term.equals("kind/1");
    List<TermRange> ranges =
        List.of(new TermRange("size/12", "size/6"), TermRange.ofPrefix("kind/"));
    List<String> expected =
        ranges.stream().flatMap(range -> selectKeys(terms, range, termFilter)).toList();

    assertThat(readAllPages(height, source -> source.findEntriesIn(ranges, termFilter, _ -> true)))
        .as("terms at height %d", height)
        .map(StateEntry::key)
        .isEqualTo(expected);
    assertThat(
            this.<List<StateEntry>>readOnce(
                height, source -> source.readEntries(ranges.getLast(), 5)))
        .map(StateEntry::key)
        .isEqualTo(selectKeys(terms, ranges.getLast(), _ -> true).limit(5).toList());
    assertThat(
            this.<List<StateEntry>>readOnce(
                height,
                source ->
                    source.reduceEntries("", _ -> true, new ArrayList<StateEntry>(), List::add)))
        .hasSize(terms.size());
  }

  private void assertSums(RandomLedger model, long height) {
    Map<String, BigInteger> expected = model.sumInvariants(height);
    assertThat(this.<Object>readOnce(height, source -> source.listInvariants("")))
        .as("sums at height %d", height)
        .isEqualTo(expected);
    assertThat(this.<Object>readOnce(height, source -> source.getInvariant("kind/1/size")))
        .isEqualTo(expected.getOrDefault("kind/1/size", BigInteger.ZERO));
    assertThat(readAllPages(height, source -> source.findInvariantGroups("kind/")))
        .isEqualTo(
            IntStream.range(0, 4)
                .mapToObj(
                    kind -> Maps.filterKeys(expected, name -> name.startsWith("kind/" + kind)))
                .filter(group -> !group.isEmpty())
                .toList());

    long startMs = model.getBlockTime(random.nextLong(model.getHeight() + 1)) + random.nextInt(2);
    long endMs = random.nextInt(4) == 0 ? Long.MAX_VALUE : startMs + random.nextInt(1_000);
    assertThat(this.<Object>readOnce(height, source -> source.sumTotals("open/", startMs, endMs)))
        .as("totals from %d to %d at height %d", startMs, endMs, height)
        .isEqualTo(
            model.sumTotals(
                model.findHeight(startMs - 1, height), model.findHeight(endMs - 1, height)));
  }

  private void assertRevisions(RandomLedger model, long height) {
    String key = random.nextBoolean() ? "open/i0" : "open/r" + random.nextInt(5);
    List<Revision> revisions = readAllPages(height, source -> source.listRevisions(key));
    assertThat(
            revisions.stream()
                .map(Revision::origin)
                .map(
                    origin ->
                        origin == null
                            ? Versions.INITIAL
                            : Versions.of(origin.height(), origin.index()))
                .toList())
        .as("versions of %s at height %d", key, height)
        .isEqualTo(model.listVersions(key, height));
    assertThat(this.<List<Revision>>readOnce(height, source -> source.readRevisions(key, 2)))
        .map(Revision::origin)
        .isEqualTo(revisions.stream().limit(2).map(Revision::origin).toList());
    if (revisions.size() > 1) {
      assertThat(
              readOnce(height, source -> source.findEntryBefore(key, revisions.getFirst().origin()))
                  .orElseThrow()
                  .value())
          .isEqualTo(revisions.get(1).entry().value());
    }
  }

  private static Stream<String> selectKeys(
      List<String> termsWithKeys, TermRange range, Predicate<String> termFilter) {
    return termsWithKeys.stream()
        .map(line -> line.split(" ", 2))
        .filter(
            parts ->
                termFilter.test(parts[0])
                    && parts[0].compareTo(range.startTerm()) >= 0
                    && parts[0].compareTo(range.endTerm()) < 0)
        .map(parts -> parts[1]);
  }

  private static List<String> formatEntries(List<StateEntry> entries) {
    return entries.stream()
        .map(entry -> entry.key() + "=" + HexFormat.of().formatHex(entry.value()) + entry.guards())
        .toList();
  }

  /** Truncates some of the pages, as a handler does with large rows. */
  private <T> List<T> readAllPages(long height, Function<ReportSource, List<T>> handler) {
    List<T> rows = new ArrayList<>();
    for (Optional<PageCursor> cursor = Optional.of(PageCursor.ofFirstPage(height, 0));
        cursor.isPresent(); ) {
      var page = new Page(cursor.get(), 1 + random.nextInt(6), false);
      List<T> pageRows = readPage(page, handler);
      int rowCount = Math.min(pageRows.size(), 1 + random.nextInt(6));
      page.truncateRows(rowCount);
      rows.addAll(pageRows.subList(0, rowCount));
      cursor = page.findNextCursor();
    }
    return rows;
  }

  private <T> T readOnce(long height, Function<ReportSource, T> handler) {
    return readPage(new Page(PageCursor.ofFirstPage(height, 0), 1, false), handler);
  }

  private <T> T readPage(Page page, Function<ReportSource, T> handler) {
    var origins =
        new OriginReader(
            history.getBlocks(), ledger.get().getConfiguration(), _ -> Optional.empty());
    return history.readView(
        page.getCursor().height(),
        view ->
            handler.apply(
                new PageSource(
                    view, ContractDefinition.getDefaultInstance(), origins, page, _ -> true)));
  }
}
