package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummarizer;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.IndexEnvironment;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.ExpectedFailure;

/** Guards rewrite, delete and recreate records at random. Every height must keep its answers. */
class ForgedHistoryTest {
  private static final List<String> SUM_NAMES = List.of("sum0", "sum1");
  private static final Change RECORD = new Change.Write(ByteString.fromHex("0007"), null);

  /** A record's first byte selects its sum, and its second counts unless member 2 guards it. */
  private static final Indexer INDEXER =
      new Indexer() {
        @Override
        public List<String> getInvariantKeyPrefixes() {
          return List.of("open/");
        }

        @Override
        public void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {
          if (entry.value().length == Long.BYTES) {
            sums.accept("sum0", -IntegerValues.decode(entry.value()));
          } else if (!entry.guards().contains(2)) {
            sums.accept(SUM_NAMES.get(entry.value()[0]), entry.value()[1]);
          }
        }
      };

  @TempDir private Path directory;
  private final TestChain chain = new TestChain();
  private HistoryCache cache;
  private long firstHeight = 1;
  private final Map<String, Long> versionsByKey = new HashMap<>();

  @BeforeEach
  void createCache() {
    cache = new HistoryCache(() -> BlockSummary.EMPTY, directory);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void entriesAndSumsOfEveryHeightStayAsTheyWere(int seed) throws Exception {
    var random = new Random(seed);
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      ledger.commit(
          new TestTransaction(0, 1)
              .addRead("open/total", Versions.ABSENT)
              .addWrite("open/total", 9));
      List<List<StateEntry>> entriesByHeight = new ArrayList<>(List.of(List.of()));
      while (chain.getHeight() <= 40) {
        entriesByHeight.add(
            readPage(ledger, indexes, chain.getHeight(), ForgedHistoryTest::scanEntries));
        // The first check starts the index, so later ones cover heights below and above its scan.
        if (chain.getHeight() % 10 == 0) {
          for (int height = entriesByHeight.size() - 1; height >= 0; height--) {
            assertState(ledger, indexes, height, entriesByHeight.get(height));
          }
        }
        commitRandomBlock(ledger, random);
      }
    }
  }

  @Test
  void summarySparesTheBlocksAboveTheLastDeletion() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      var file = new AtomicFile(LocalFileSystem.INSTANCE, directory.resolve("block-summary"));
      try (var summarizer = new BlockSummarizer(file, ledger.get())) {
        commitChange(ledger, "open/1", RECORD);
        commitChange(ledger, "open/1", new Change.Delete());
        commitChange(ledger, "open/2", RECORD);
        assertThat(summarizer.extendSummary()).isTrue();
        commitChange(ledger, "open/2", new Change.Delete());
        commitChange(ledger, "open/3", RECORD);
        for (int index = 0; index < 4; index++) {
          assertThat(summarizer.extendSummary()).isEqualTo(index < 3);
        }
      }
      try (var reopened = new BlockSummarizer(file, ledger.get())) {
        cache = new HistoryCache(reopened::getSummary, directory);
        assertThat(findEntry(ledger, indexes, 3, "open/2")).isPresent();
        assertThat(findEntry(ledger, indexes, 1, "open/1")).isPresent();

        cache = new HistoryCache(reopened::getSummary, directory);
        firstHeight = Long.MAX_VALUE;
        assertThat(findEntry(ledger, indexes, 4, "open/2")).isEmpty();
      }
    }
  }

  @Test
  void sumAtAnOnlineHeightNeedsNoOfflineBlock() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      commitChange(ledger, "open/1", RECORD);
      commitChange(ledger, "open/2", RECORD);
      firstHeight = 2;
      try (ContractIndexes indexes = openIndexes(ledger)) {
        assertThat(indexes.getInvariantMonitor().checkNextBlock()).isFalse();
        commitChange(ledger, "open/1", RECORD);
        assertThat(indexes.getInvariantMonitor().checkNextBlock()).isTrue();
      }

      try (ContractIndexes reopened = openIndexes(ledger)) {
        BigInteger sum = readPage(ledger, reopened, 2, source -> source.getInvariant("sum0"));
        assertThat(sum).isEqualTo(14);
      }
    }
  }

  @Test
  @ExpectedFailure(
      "a block that the monitor missed needs the blocks of the values that it replaced")
  void sumBelowAnUnmonitoredBlockNeedsNoOfflineBlock() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      commitChange(ledger, "open/1", RECORD);
      commitChange(ledger, "open/2", RECORD);
      firstHeight = 2;
      commitChange(ledger, "open/1", RECORD);

      assertThatCode(() -> readPage(ledger, indexes, 2, source -> source.getInvariant("sum1")))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void monitorHidesNoChangeOfASum() throws Exception {
    var random = new Random(1);
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      List<List<StateEntry>> entriesByHeight = new ArrayList<>(List.of(List.of()));
      for (int height = 1; height <= 60; height++) {
        byte[] value = {(byte) random.nextInt(2), 7};
        commitChange(
            ledger,
            "open/" + random.nextInt(4),
            new Change.Write(ByteString.copyFrom(value), null));
        entriesByHeight.add(readPage(ledger, indexes, height, ForgedHistoryTest::scanEntries));
        for (int stepCount = random.nextInt(4); stepCount > 0; stepCount--) {
          indexes.getInvariantMonitor().checkNextBlock();
        }
      }

      assertThat(indexes.getInvariantMonitor().getUnchangedHeights().asRanges())
          .hasSizeGreaterThan(3);
      for (int height = 0; height <= 60; height++) {
        assertState(ledger, indexes, height, entriesByHeight.get(height));
      }
    }
  }

  @Test
  void deletionsOfOtherKeysDoNotFailAReport() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      commitChange(ledger, "open/1", RECORD);
      for (int height = 2; height < 270; height++) {
        var transaction = new TestTransaction(height, height);
        for (int index = 0; index < 100; index++) {
          transaction.addChange("open/" + index + "x".repeat(400), new Change.Delete());
        }
        ledger.commit(transaction);
      }

      assertThatCode(() -> findEntry(ledger, indexes, 1, "open/2")).doesNotThrowAnyException();
    }
  }

  @Test
  void manyDeletedKeysExistAtTheirHeightDespiteADamagedRun() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      List<String> keys =
          IntStream.range(0, 30_000)
              .mapToObj(index -> "open/" + index + "x".repeat(400))
              .sorted()
              .toList();
      for (int height = 1; height <= 600; height++) {
        var transaction = new TestTransaction(height, height);
        int firstIndex = (height - 1) % 300 * 100;
        for (int index = firstIndex; index < firstIndex + 100; index++) {
          String key = keys.get(index);
          if (height <= 300) {
            transaction.addRead(key, Versions.ABSENT).addChange(key, RECORD);
          } else if (index % 50 != 0) {
            transaction
                .addRead(key, Versions.of(height - 300, 0))
                .addChange(key, new Change.Delete());
          }
        }
        assertThat(ledger.commit(transaction)).containsOnly(ValidityFlag.VALID);
      }

      // The first prefix is in the run, and the second in the buffer.
      for (String prefix : List.of("open/1", "open/9")) {
        List<StateEntry> page =
            readPage(
                ledger, indexes, 300, source -> source.listEntries(List.of(prefix + "99"), 200));
        assertThat(page)
            .extracting(StateEntry::key)
            .isNotEmpty()
            .isEqualTo(keys.stream().filter(key -> key.startsWith(prefix + "99")).toList());
        Path run = directory.resolve("1-deletions/1.run");
        assertThat(run).isNotEmptyFile();
        Files.write(run, new byte[0]);
      }
    }
  }

  @Test
  void scanPassesMoreDeletedKeysThanItsLimit() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      for (String key : List.of("open/8", "open/9", "open/1", "open/2", "open/3", "open/4")) {
        commitChange(ledger, key, RECORD);
      }
      for (String key : List.of("open/8", "open/1", "open/2", "open/3", "open/4")) {
        commitChange(ledger, key, new Change.Delete());
      }

      List<StateEntry> page =
          readPage(ledger, indexes, 2, source -> source.listEntries(List.of("open/"), 2));
      assertThat(page).extracting(StateEntry::key).containsExactly("open/8", "open/9");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void sumsAreRolledBackAcrossContractUpgrades(int lastVersion) throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        ContractIndexes indexes = openIndexes(ledger)) {
      ledger.commit(
          new TestTransaction(0, 1)
              .addRead("open/total", Versions.ABSENT)
              .addWrite("open/total", 0));
      Map<Long, Integer> sumsByHeight = new HashMap<>();
      for (int version : IntStream.rangeClosed(1, lastVersion).toArray()) {
        if (version > 1) {
          chain.appendUpdate(
              next -> next.setContracts(1, next.getContracts(1).toBuilder().setVersion(version)));
          ledger.catchUp();
        }
        sumsByHeight.put(chain.getHeight(), -5 * (version - 1));
        ledger.commit(
            new TestTransaction(version, chain.getHeight() + 1)
                .setContractVersion(version)
                .addDelta("open/total", 5));
        sumsByHeight.put(chain.getHeight(), -5 * version);
      }

      sumsByHeight.forEach(
          (height, expected) -> {
            BigInteger sum =
                readPage(ledger, indexes, height, source -> source.getInvariant("sum0"));
            assertThat(sum)
                .as("the sum at height %d", height)
                .isEqualTo(BigInteger.valueOf(expected));
          });
    }
  }

  private void commitChange(TestLedger ledger, String key, Change change) throws Exception {
    long height = chain.getHeight() + 1;
    TestTransaction transaction =
        new TestTransaction(height, height)
            .addRead(key, versionsByKey.getOrDefault(key, Versions.ABSENT))
            .addChange(key, change);
    assertThat(ledger.commit(transaction)).containsOnly(ValidityFlag.VALID);
    versionsByKey.put(
        key, change instanceof Change.Delete ? Versions.ABSENT : Versions.of(height, 0));
  }

  private Optional<StateEntry> findEntry(
      TestLedger ledger, ContractIndexes indexes, long height, String key) {
    return readPage(ledger, indexes, height, source -> source.findEntry(key));
  }

  private void assertState(
      TestLedger ledger, ContractIndexes indexes, long height, List<StateEntry> expected) {
    assertThat(formatEntries(readPage(ledger, indexes, height, ForgedHistoryTest::scanEntries)))
        .as("entries at height %d", height)
        .isEqualTo(formatEntries(expected))
        .isEqualTo(
            formatEntries(
                readPage(
                    ledger, indexes, height, source -> source.listEntries(List.of("open/"), 99))));
    Map<String, Long> sums = new HashMap<>();
    expected.forEach(
        entry ->
            INDEXER.addInvariants(entry, (name, amount) -> sums.merge(name, amount, Long::sum)));
    for (String name : SUM_NAMES) {
      BigInteger sum = readPage(ledger, indexes, height, source -> source.getInvariant(name));
      assertThat(sum)
          .as("%s at height %d", name, height)
          .isEqualTo(BigInteger.valueOf(sums.getOrDefault(name, 0L)));
    }
  }

  private void commitRandomBlock(TestLedger ledger, Random random) throws Exception {
    long height = chain.getHeight() + 1;
    var transactions = new TestTransaction[4];
    for (int index = 0; index < transactions.length; index++) {
      String key = "open/" + random.nextInt(8);
      long version = Versions.of(height, index);
      byte[] value = {(byte) random.nextInt(2), (byte) random.nextInt(100)};
      OrganizationSet guards =
          random.nextBoolean() ? null : OrganizationSet.of(1 + random.nextInt(2));
      boolean isDeletion = random.nextInt(4) == 0;
      transactions[index] =
          new TestTransaction(version, height)
              .addRead(key, versionsByKey.getOrDefault(key, Versions.ABSENT))
              .addChange(
                  key,
                  isDeletion
                      ? new Change.Delete()
                      : new Change.Write(ByteString.copyFrom(value), guards))
              .addDelta("open/total", random.nextInt(9));
      versionsByKey.put(key, isDeletion ? Versions.ABSENT : version);
    }
    assertThat(ledger.commit(transactions)).containsOnly(ValidityFlag.VALID);
  }

  private static List<StateEntry> scanEntries(PageSource source) {
    return source.scanEntries("open/", _ -> true, _ -> true);
  }

  private static List<String> formatEntries(List<StateEntry> entries) {
    return entries.stream()
        .map(entry -> entry.key() + "=" + HexFormat.of().formatHex(entry.value()) + entry.guards())
        .toList();
  }

  private ContractIndexes openIndexes(TestLedger ledger) {
    return new ContractIndexes(
        new IndexEnvironment(
            ledger.get(),
            createBlockSource(ledger),
            directory,
            16,
            () -> BlockSummary.EMPTY,
            Runnable::run,
            () -> false),
        TestChain.CONTRACT_ID,
        INDEXER,
        _ -> ByteString.EMPTY);
  }

  private BlockSource createBlockSource(TestLedger ledger) {
    return new BlockSource(() -> firstHeight, ledger.get()::readBlock);
  }

  /** Repeats {@code handler} until its answer is one complete page. */
  private <T> T readPage(
      TestLedger ledger, ContractIndexes indexes, long height, Function<PageSource, T> handler) {
    var contract = chain.getConfiguration().findContract(TestChain.CONTRACT_ID);
    var progress = new ReportProgress(cache);
    for (int attempt = 0; attempt < 20; attempt++) {
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot();
          var initialValues =
              new InitialValues(
                  directory, directory, ByteString.EMPTY, Runnable::run, () -> false)) {
        var state =
            new HistoricalState(
                snapshot,
                contract,
                indexes,
                height,
                createBlockSource(ledger),
                initialValues,
                progress);
        var source = new PageSource(state, indexes, PageCursor.ofFirstPage(height, 0), 99);
        T answer = handler.apply(source);
        if (source.getNextCursor() == null) {
          return answer;
        }
      } catch (IndexNotReadyException _) {
        // The next attempt continues the work.
      }
    }
    throw new AssertionError("the report at height " + height + " never completed");
  }
}
