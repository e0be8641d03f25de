package org.wuhollow.peer.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.ByteMutator;

/** Compares the indexes with a model, across runs, rescans, restarts and damaged files. */
class ContractIndexesTest {
  private static final int TERM_COUNT = 4;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private static final Indexer INDEXER =
      new Indexer() {
        @Override
        public List<String> getTermKeyPrefixes() {
          return List.of("open/item");
        }

        @Override
        public void addTerms(String key, byte[] value, Consumer<String> terms) {
          long number = ByteBuffer.wrap(value).getLong();
          if (number == TERM_COUNT) {
            throw new IllegalArgumentException("the value is malformed");
          }
          terms.accept("term/" + number);
        }

        @Override
        public List<String> getTotalKeyPrefixes() {
          return List.of("open/sum");
        }

        @Override
        public void addTotals(Indexer.KeyEffect effect, ObjLongConsumer<String> totals) {
          totals.accept(effect.key(), effect.deltaSum());
        }

        @Override
        public List<String> getInvariantKeyPrefixes() {
          return List.of("open/item");
        }

        @Override
        public void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {
          sums.accept(
              "group" + Integer.parseInt(entry.key().substring("open/item".length())) % 20,
              ByteBuffer.wrap(entry.value()).getLong());
        }
      };

  @TempDir private Path directory;
  @TempDir private Path dataDirectory;
  private final TestChain chain = new TestChain();
  private final Map<String, Integer> expectedValues = new TreeMap<>();
  private final Map<String, BigInteger> expectedSums = new TreeMap<>();
  private final Queue<Runnable> builds = new ArrayDeque<>();
  private final Random random = new Random(1);
  private TestLedger ledger;
  private ContractIndexes indexes;
  private BlockSummarizer summarizer;
  private long firstHeight = 1;
  private long saltNumber;

  @BeforeEach
  void openLedger() throws Exception {
    ledger = TestLedger.openInMemory(chain);
    TestTransaction opening = createTransaction();
    IntStream.range(0, 30).forEach(i -> opening.addWrite("open/sum" + i, 0));
    ledger.commit(opening);
    IntStream.range(0, 30).forEach(i -> expectedSums.put("open/sum" + i, BigInteger.ZERO));
    reopenIndexes();
  }

  @AfterEach
  void closeLedger() throws IOException {
    indexes.close();
    ledger.close();
  }

  @Test
  void matchesModelAcrossRescansRestartsAndDamage() throws Exception {
    for (int round = 0; round < 120; round++) {
      commitRandomBlock();
      if (random.nextInt(8) == 0) {
        if (random.nextBoolean()) {
          damageRandomFile();
        }
        reopenIndexes();
      }
      if (random.nextInt(3) > 0) {
        assertThat(runUntilReady(() -> searchTerms(chain.getHeight())))
            .isEqualTo(listExpectedPostings());
        assertThat(runUntilReady(() -> sumTotals())).isEqualTo(expectedSums);
      }
    }
  }

  @Test
  void mutatedFileWithACorrectChecksumIsReadOrRebuilt() throws Exception {
    for (int round = 0; round < 6; round++) {
      commitRandomBlock();
    }
    var visitor =
        new ContractIndexes.Visitor() {
          @Override
          public boolean visitTerm(String term) {
            return true;
          }

          @Override
          public boolean visitCandidate(ContractIndexes.Candidate candidate) {
            return true;
          }
        };
    Supplier<Boolean> search =
        () ->
            indexes.searchTerms(
                chain.getHeight(),
                "",
                _ -> true,
                new ContractIndexes.Candidate("", ByteString.EMPTY),
                visitor);
    int unchangedCount = 0;
    for (int i = ByteMutator.scaleIterationCount(150); i > 0; i--) {
      LocalFileSystem.INSTANCE.deleteRecursively(directory);
      reopenIndexes();
      runUntilReady(search);
      runUntilReady(this::sumTotals);
      mutateRandomFile();
      reopenIndexes();

      runUntilReady(search);
      unchangedCount += runUntilReady(this::sumTotals).equals(expectedSums) ? 1 : 0;
    }
    assertThat(unchangedCount).isPositive();
  }

  @Test
  void invariantsFollowTheBlocksAndAreSummedAgainAfterARestart() throws Exception {
    for (int first = 0; first < 600; first += 30) {
      TestTransaction transaction = createTransaction().addWrite("open/item-malformed", 1);
      IntStream.range(first, first + 30).forEach(i -> transaction.addWrite("open/item" + i, 2));
      ledger.commit(transaction);
    }
    Supplier<Long> readSum =
        () -> indexes.getInvariant(chain.getHeight(), "group1").sum().longValueExact();
    assertThat(runUntilReady(readSum)).isEqualTo(60);
    assertThat(indexes.getInvariant(chain.getHeight(), "group").sum()).isZero();

    ledger.commit(createTransaction().addWrite("open/item1", 3));
    assertThat(readSum.get()).isEqualTo(61);
    assertThat(builds).isEmpty();

    reopenIndexes();
    ledger.commit(createTransaction().addWrite("open/item1", 4));
    assertThat(runUntilReady(readSum)).isEqualTo(62);
  }

  @Test
  void invariantShowsAForgedChangeAtOnce() throws Exception {
    Supplier<Long> readSum =
        () -> indexes.getInvariant(chain.getHeight(), "group1").sum().longValueExact();
    runUntilReady(readSum);

    ledger.commit(createTransaction().addWrite("open/item1", 3));

    assertThat(runUntilReady(readSum)).isEqualTo(3);
  }

  @Test
  void totalsFollowBlockTimeThatStepsBack() throws Exception {
    commitAcrossStepBack();

    assertThat(sumDay(0)).isEqualTo(7);
    assertThat(sumDay(1)).isEqualTo(5);
  }

  @Test
  void totalsOfADayAreCompleteOrRefusedAfterAStepBack() throws Exception {
    commitAcrossStepBack();
    firstHeight = chain.getHeight();

    try {
      assertThat(sumDay(1)).isEqualTo(5);
    } catch (HistoryUnavailableException e) {
      assertThat(e).hasMessageContaining("blocks");
    }
  }

  @Test
  void everyCallNamesTheOfflineBlockUntilItIsOnline() throws Exception {
    commitOnDay(0, 3);
    firstHeight = chain.getHeight();

    for (int callCount = 0; callCount < 2; callCount++) {
      assertThatThrownBy(() -> sumDay(0)).hasMessageContaining("needs block 1");
      assertThatThrownBy(this::sumTotals).hasMessageContaining("needs block 1");
      assertThatThrownBy(this::sumTotals).hasMessageContaining("needs block 1");
    }

    firstHeight = 1;
    assertThatThrownBy(this::sumTotals).isInstanceOf(IndexNotReadyException.class);
    assertThat(sumDay(0)).isEqualTo(3);
  }

  @Test
  void totalsOfLaterDaysNeedNoOfflineBlock() throws Exception {
    assertThat(sumDay(0)).isZero();
    commitOnDay(0, 3);
    commitOnDay(1, 5);
    takeEarlierBlocksOffline();
    commitOnDay(2, 7);

    assertThat(sumDay(2)).isEqualTo(7);
    reopenIndexes();
    assertThat(sumDay(2)).isEqualTo(7);
    assertThatThrownBy(() -> sumDay(1)).isInstanceOf(HistoryUnavailableException.class);
    firstHeight = 1;
    assertThat(sumDay(0)).isEqualTo(3);
  }

  @Test
  void totalsAreRefusedUpToTheTimeOfAnOfflineStepBack() throws Exception {
    commitAcrossStepBack();
    takeEarlierBlocksOffline();
    commitOnDay(1, 1);
    commitOnDay(2, 9);

    assertThat(sumDay(2)).isEqualTo(9);
    assertThatThrownBy(() -> sumDay(1)).isInstanceOf(HistoryUnavailableException.class);

    Files.writeString(dataDirectory.resolve("block-summary"), "damaged");
    reopenIndexes();
    assertThatThrownBy(() -> sumDay(1)).isInstanceOf(HistoryUnavailableException.class);
  }

  private void takeEarlierBlocksOffline() {
    for (long height = chain.getHeight(); height > 1; height--) {
      assertThat(summarizer.extendSummary()).isTrue();
    }
    summarizer.close();
    firstHeight = chain.getHeight();
    reopenIndexes();
  }

  private void commitOnDay(int day, long amount) throws Exception {
    chain.setClockOffsetMs(day * DAY_MS);
    ledger.commit(createTransaction().setTimestampMs(day * DAY_MS).addDelta("open/sum0", amount));
  }

  private void commitAcrossStepBack() throws Exception {
    commitOnDay(1, 5);
    commitOnDay(0, 7);
  }

  private long sumDay(int day) {
    return runUntilReady(
            () ->
                indexes.sumTotals(chain.getHeight(), "open/sum0", day * DAY_MS, (day + 1) * DAY_MS))
        .getOrDefault("open/sum0", BigInteger.ZERO)
        .longValueExact();
  }

  @Test
  void doesNoWorkUntilFirstUse() throws Exception {
    commitRandomBlock();
    assertThat(builds).isEmpty();
    assertThat(directory).isEmptyDirectory();
    assertThatThrownBy(() -> searchTerms(chain.getHeight()))
        .isInstanceOf(IndexNotReadyException.class);
    assertThat(builds).hasSize(1);
  }

  @Test
  void refusesHeightBelowItsScan() throws Exception {
    commitRandomBlock();
    assertThat(
            runUntilReady(
                () ->
                    indexes.searchTerms(
                        1,
                        "term/",
                        _ -> true,
                        new ContractIndexes.Candidate("term/", ByteString.EMPTY),
                        new Collector())))
        .isFalse();
  }

  @Test
  void rescansWhenBlocksAreArchivedAndRefusesIncompleteTotals() throws Exception {
    runUntilReady(() -> searchTerms(chain.getHeight()));
    commitRandomBlock();
    commitRandomBlock();
    firstHeight = chain.getHeight();
    assertThat(runUntilReady(() -> searchTerms(chain.getHeight())))
        .isEqualTo(listExpectedPostings());
    assertThatThrownBy(() -> runUntilReady(() -> sumTotals()))
        .isInstanceOf(HistoryUnavailableException.class);
    firstHeight = 1;
    assertThat(runUntilReady(() -> sumTotals())).isEqualTo(expectedSums);
  }

  private void reopenIndexes() {
    builds.clear();
    if (indexes != null) {
      indexes.close();
    }
    var blocks = new BlockSource(() -> firstHeight, ledger.get()::readBlock);
    summarizer =
        new BlockSummarizer(
            new AtomicFile(LocalFileSystem.INSTANCE, dataDirectory.resolve("block-summary")),
            ledger.get());
    indexes =
        new ContractIndexes(
            new IndexEnvironment(
                ledger.get(),
                blocks,
                directory,
                8,
                summarizer::getSummary,
                builds::add,
                () -> false),
            TestChain.CONTRACT_ID,
            INDEXER,
            _ -> ByteString.EMPTY);
  }

  private void commitRandomBlock() throws Exception {
    List<TestTransaction> transactions = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      String key = "open/item" + random.nextInt(40);
      String sumKey = "open/sum" + random.nextInt(30);
      int value = random.nextInt(TERM_COUNT + 1);
      TestTransaction transaction =
          createTransaction().addWrite(key, value).addDelta(sumKey, value);
      if (random.nextInt(4) == 0) {
        transaction.addRead("open/absent", 1);
      } else {
        expectedValues.put(key, value);
        expectedSums.merge(sumKey, BigInteger.valueOf(value), BigInteger::add);
      }
      transactions.add(transaction);
    }
    ledger.commit(transactions.toArray(TestTransaction[]::new));
  }

  private void mutateRandomFile() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files = paths.filter(Files::isRegularFile).sorted().toList();
      Path file = files.get(random.nextInt(files.size()));
      ByteString content = ChecksummedFile.readContent(file);
      ChecksummedFile.writeFile(
          file,
          ChecksummedFile.createWriter().writeRaw(new ByteMutator(random).mutateBytes(content)));
    }
  }

  private void damageRandomFile() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files = paths.filter(Files::isRegularFile).sorted().toList();
      if (!files.isEmpty()) {
        Path file = files.get(random.nextInt(files.size()));
        byte[] bytes = Files.readAllBytes(file);
        bytes[random.nextInt(bytes.length)] ^= 1;
        Files.write(file, bytes);
      }
    }
  }

  private TestTransaction createTransaction() {
    return new TestTransaction(++saltNumber, chain.getHeight() + 5);
  }

  private List<String> listExpectedPostings() {
    return expectedValues.entrySet().stream()
        .filter(entry -> entry.getValue() < TERM_COUNT)
        .map(entry -> "term/" + entry.getValue() + " " + entry.getKey())
        .sorted()
        .toList();
  }

  private List<String> searchTerms(long height) {
    var collector = new Collector();
    assertThat(
            indexes.searchTerms(
                height,
                "term/",
                _ -> true,
                new ContractIndexes.Candidate("term/", ByteString.EMPTY),
                collector))
        .isTrue();
    return collector.postings;
  }

  private Map<String, BigInteger> sumTotals() {
    return indexes.sumTotals(chain.getHeight(), "open/", 0, Long.MAX_VALUE);
  }

  private <T> T runUntilReady(Supplier<T> search) {
    for (int attempt = 0; attempt < 10; attempt++) {
      for (Runnable build = builds.poll(); build != null; build = builds.poll()) {
        build.run();
      }
      try {
        return search.get();
      } catch (IndexNotReadyException e) {
        assertThat(e).hasMessageContaining("building the index");
      }
    }
    throw new AssertionError("the index never became ready");
  }

  private final class Collector implements ContractIndexes.Visitor {
    private final List<String> postings = new ArrayList<>();

    @Override
    public boolean visitTerm(String term) {
      return true;
    }

    @Override
    public boolean visitCandidate(ContractIndexes.Candidate candidate) {
      String key = candidate.key().toStringUtf8();
      if (indexes.hasTerm(
          key,
          ByteBuffer.allocate(Long.BYTES).putLong(expectedValues.get(key)).array(),
          candidate.term())) {
        postings.add(candidate.term() + " " + key);
      }
      return true;
    }
  }
}
