package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.IndexEnvironment;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ValidityFlag;

/** The state has 2,000 keys, each with one of 500 terms. Its index has one run of several pages. */
class PageSourceTest {
  private static final int KEY_COUNT = 2_000;
  private static final Indexer INDEXER =
      new Indexer() {
        @Override
        public List<String> getTermKeyPrefixes() {
          return List.of("open/");
        }

        @Override
        public void addTerms(String key, byte[] value, Consumer<String> terms) {
          terms.accept("term/" + ByteBuffer.wrap(value).getLong());
        }
      };

  @TempDir private Path directory;
  private final TestChain chain = new TestChain();
  private TestLedger ledger;
  private ContractIndexes indexes;

  @BeforeEach
  void openLedger() throws Exception {
    ledger = TestLedger.openInMemory(chain);
    commitKeys(0, KEY_COUNT);
    openIndexes("first");
  }

  private void commitKeys(int startIndex, int endIndex) throws Exception {
    for (int first = startIndex; first < endIndex; first += 100) {
      var transaction = new TestTransaction(first, chain.getHeight() + 1);
      IntStream.range(first, first + 100)
          .forEach(index -> transaction.addWrite("open/" + index, index % 500));
      assertThat(ledger.commit(transaction)).containsExactly(ValidityFlag.VALID);
    }
  }

  @AfterEach
  void closeLedger() throws IOException {
    ledger.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runThatIsDamagedWhileOpenIsRebuilt(boolean isUnreadable) throws IOException {
    List<String> expected = listKeys(createFirstCursor(), KEY_COUNT);
    Path run = directory.resolve("first/1-terms/0000000001/00000000.run");
    int offset = Bytes.indexOf(Files.readAllBytes(run), "term/300".getBytes(UTF_8));
    try (var file = new RandomAccessFile(run.toFile(), "rw")) {
      if (isUnreadable) {
        // A mapping then raises SIGBUS, as it does at a bad sector.
        file.setLength(offset);
      } else {
        file.seek(offset);
        file.write('t' ^ 1);
      }
    }

    assertThat(listKeys(createFirstCursor(), KEY_COUNT)).hasSize(KEY_COUNT).isEqualTo(expected);
    assertThat(run).doesNotExist();
  }

  @Test
  void truncatedPagesOmitAndRepeatNothing() {
    assertThat(listKeys(createFirstCursor(), 333))
        .isEqualTo(listKeys(createFirstCursor(), KEY_COUNT));
  }

  @Test
  void listedEntriesContinueAcrossPagesAndPrefixes() {
    List<String> keys = new ArrayList<>();
    for (PageCursor cursor = createFirstCursor(); cursor != null; ) {
      cursor =
          readPage(
              cursor,
              source -> {
                List<StateEntry> page =
                    source.listEntries(List.of("open/99", "open/x", "open/20"), 4);
                assertThat(page).hasSizeBetween(1, 4);
                page.forEach(entry -> keys.add(entry.key()));
              });
    }

    assertThat(keys).hasSize(22).doesNotHaveDuplicates().startsWith("open/99").endsWith("open/209");
  }

  @ParameterizedTest
  @ValueSource(ints = {KEY_COUNT, 20_100})
  void cursorContinuesAtAPeerWhoseIndexIsLater(int keyCount) throws Exception {
    commitKeys(KEY_COUNT, keyCount);
    List<String> expected = listKeys(createFirstCursor(), KEY_COUNT);
    List<String> keys = new ArrayList<>();
    PageCursor cursor = readPage(createFirstCursor(), source -> collectKeys(source, 7, keys));
    ledger.commit(
        new TestTransaction(1, chain.getHeight() + 1)
            .addRead("open/new", Versions.ABSENT)
            .addWrite("open/new", 9));

    openIndexes("second");
    keys.addAll(listKeys(cursor, KEY_COUNT));

    assertThat(keys).isEqualTo(expected);
  }

  /** Each request has an empty cache of the history, as it has after an eviction. */
  @Test
  void reductionContinuesAcrossRequests() throws Exception {
    PageCursor cursor = createFirstCursor();
    List<String> expected = listKeys(cursor, KEY_COUNT);
    for (int first = 0; first < 5_000; first += 100) {
      var transaction = new TestTransaction(first, chain.getHeight() + 1);
      IntStream.range(first, first + 100)
          .forEach(
              index ->
                  transaction
                      .addRead("open/new" + index, Versions.ABSENT)
                      .addWrite("open/new" + index, index % 500));
      assertThat(ledger.commit(transaction)).containsExactly(ValidityFlag.VALID);
    }
    listKeys(createFirstCursor(), KEY_COUNT);

    readPage(
        cursor,
        source ->
            assertThat(
                    source.<List<String>>reduceEntries(
                        "term/",
                        _ -> true,
                        new ArrayList<>(),
                        (keys, entry) -> keys.add(entry.key())))
                .isEqualTo(expected));
  }

  @Test
  void pageBelowAContractUpgradeHasAllKeys() throws Exception {
    PageCursor cursor = createFirstCursor();
    chain.appendUpdate(
        next -> next.setContracts(1, next.getContracts(1).toBuilder().setVersion(2)));
    ledger.catchUp();

    assertThat(listKeys(cursor, KEY_COUNT)).hasSize(KEY_COUNT);
  }

  private void openIndexes(String directoryName) {
    indexes =
        new ContractIndexes(
            new IndexEnvironment(
                ledger.get(),
                createBlockSource(),
                directory.resolve(directoryName),
                2 * KEY_COUNT,
                () -> BlockSummary.EMPTY,
                Runnable::run,
                () -> false),
            TestChain.CONTRACT_ID,
            INDEXER,
            _ -> ByteString.EMPTY);
  }

  private BlockSource createBlockSource() {
    return new BlockSource(() -> 1, ledger.get()::readBlock);
  }

  private PageCursor createFirstCursor() {
    return PageCursor.ofFirstPage(chain.getHeight(), 0);
  }

  private List<String> listKeys(PageCursor firstCursor, int rowsPerPage) {
    List<String> keys = new ArrayList<>();
    for (PageCursor cursor = firstCursor; cursor != null; ) {
      cursor = readPage(cursor, source -> collectKeys(source, rowsPerPage, keys));
    }
    return keys;
  }

  private static void collectKeys(PageSource source, int rowCount, List<String> keys) {
    source.findEntries("term/", _ -> true, _ -> true).stream()
        .limit(rowCount)
        .map(StateEntry::key)
        .forEach(keys::add);
    source.truncatePage(rowCount);
  }

  /** Repeats {@code handler} while the index is built, and returns the next page's cursor. */
  private @Nullable PageCursor readPage(PageCursor cursor, Consumer<PageSource> handler) {
    PageSource source = null;
    for (int attempt = 0; ; attempt++) {
      PageSource.Reduction interrupted = source == null ? null : source.getReduction();
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot();
          var initialValues =
              new InitialValues(
                  directory, directory, ByteString.EMPTY, Runnable::run, () -> false)) {
        var state =
            new HistoricalState(
                snapshot,
                chain.getConfiguration().findContract(TestChain.CONTRACT_ID),
                indexes,
                cursor.height(),
                createBlockSource(),
                initialValues,
                new ReportProgress(new HistoryCache(() -> BlockSummary.EMPTY, directory)));
        source = new PageSource(state, indexes, cursor, KEY_COUNT);
        source.resumeReduction(interrupted);
        handler.accept(source);
        return source.getNextCursor();
      } catch (IndexNotReadyException e) {
        assertThat(attempt).as(e.getMessage()).isLessThan(5);
      }
    }
  }
}
