package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.history.fixture.RandomLedger;
import org.wuhollow.peer.history.fixture.TestHistory;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ValidityFlag;

/** Whatever happens to a store, its inputs or its indexer, it answers correctly or not at all. */
class HistoryRecoveryTest {
  enum Damage {
    FLIPPED_BYTES,
    TRUNCATED,
    DELETED
  }

  @TempDir private Path directory;
  private RandomLedger model;
  private TestHistory history;
  private final AtomicReference<Function<BatchIndexer, BatchIndexer>> indexerWrapper =
      new AtomicReference<>(indexer -> indexer);

  @BeforeEach
  void createLedger() throws Exception {
    model = new RandomLedger(directory, 1);
    history =
        new TestHistory(
            model.getLedger(),
            directory,
            (configuration, id) -> {
              BatchIndexer indexer = RandomLedger.getIndexer(configuration, id);
              return id == TestChain.CONTRACT_ID ? indexerWrapper.get().apply(indexer) : indexer;
            });
    model.commitBlocks(20);
  }

  @AfterEach
  void closeLedger() throws IOException {
    history.close();
    model.close();
  }

  @ParameterizedTest
  @EnumSource
  void damageToAnyFileChangesNoAnswer(Damage damage) throws Exception {
    history.awaitHead();
    history.close();
    model.commitBlocks(5);
    history.awaitHead();
    history.close();
    Path store = history.getStoreDirectory("complete");
    Path intact = copyDirectory(store, directory.resolve("intact"));
    assertThat(listFiles(intact).stream().filter(file -> file.toString().endsWith(".sst")))
        .hasSizeGreaterThan(1);

    for (Path file : listFiles(intact)) {
      copyDirectory(intact, store);
      damageFile(store.resolve(file.getFileName()), damage);
      assertAllHeights(0);
      history.close();
    }
  }

  /** A copy of a running store is what a crash leaves, and it lacks the unflushed blocks. */
  @Test
  void storeContinuesAfterACrashOrFromAnOldDisk() throws Exception {
    history.awaitHead();
    Path store = history.getStoreDirectory("complete");
    Path crashed = copyDirectory(store, directory.resolve("crashed"));
    history.close();
    Path old = copyDirectory(store, directory.resolve("old"));
    model.commitBlocks(10);

    for (Path copy : List.of(crashed, old)) {
      copyDirectory(copy, store);
      assertAllHeights(0);
      history.close();
    }
  }

  /**
   * A power loss keeps the synced files, and can leave any part of the manifest's last records. The
   * ledger is ahead, since the history only reads blocks that are synced.
   */
  @Test
  void storeContinuesFromEveryPrefixOfItsManifest() throws Exception {
    history.awaitHead();
    history.close();
    model.commitBlocks(5);
    history.awaitHead();
    Path store = history.getStoreDirectory("complete");
    Path image = copyDirectory(store, directory.resolve("image"));
    history.close();
    // The flush at the stop has added a table, and records that name it.
    for (Path file : listFiles(store)) {
      Files.copy(file, image.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
    String manifestName = Files.readString(image.resolve("CURRENT")).strip();
    byte[] manifest = Files.readAllBytes(image.resolve(manifestName));
    model.commitBlocks(3);

    for (int length = manifest.length; length > 0; length -= 41) {
      copyDirectory(image, store);
      Files.write(store.resolve(manifestName), Arrays.copyOf(manifest, length));
      assertAllHeights(0);
      history.close();
    }
  }

  @Test
  void heightsBeforeAContractUpgradeKeepTheirAnswers() throws Exception {
    history.awaitHead();
    upgradeContract();
    assertAllHeights(0);

    history.close();
    Store.deleteDirectory(history.getStoreDirectory("complete"));
    assertAllHeights(0);
  }

  @Test
  void everyHeightIsCorrectAcrossManyCheckpoints() throws Exception {
    for (int restartCount = 0; restartCount < 6; restartCount++) {
      model.commitBlocks(1 + restartCount);
      model.commitEmptyBlocks(restartCount % 2);
      history.awaitHead();
      history.close();
    }

    assertAllHeights(0);
  }

  /** A running history takes replaced rows from the state at the end of its previous batch. */
  @Test
  void everyHeightIsCorrectWhileFollowingInBatchesOfAnyLength() throws Exception {
    for (int blockCount : new int[] {1, 1, 2, 9, 1, 5, 1, 14}) {
      history.awaitHead();
      model.commitBlocks(blockCount);
    }

    assertAllHeights(0);
  }

  @Test
  void identityHistoryHasAnEnrollmentBetweenBlocksThatItSkips() throws Exception {
    history.awaitHead();
    model.commitBlocks(3);
    TestTransaction enrollment =
        new TestTransaction(-1, 24)
            .setEnrollment("clerk", TestChain.getKey(99))
            .setContractVersion(model.getChain().getConfiguration().findContract(0).getVersion())
            .setTimestampMs(model.getBlockTime(23));
    assertThat(model.getLedger().commit(enrollment)).containsExactly(ValidityFlag.VALID);
    model.commitEmptyBlocks(3);

    assertThat(history.readView(StateKeys.IDENTITY_CONTRACT_ID, 23, HistoryRecoveryTest::listRows))
        .isEmpty();
    assertThat(history.readView(StateKeys.IDENTITY_CONTRACT_ID, 27, HistoryRecoveryTest::listRows))
        .hasSize(1);
  }

  @Test
  void importThatWasInterruptedStartsAgain() throws Exception {
    var isFailing = new AtomicBoolean(true);
    indexerWrapper.set(indexer -> new FailingIndexer(indexer, isFailing));
    assertThatThrownBy(history::awaitHead).isInstanceOf(HistoryUnavailableException.class);
    history.close();
    isFailing.set(false);

    assertAllHeights(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {19, 20, 21})
  void storeOfAnotherChainIsNeverServed(int foreignHeight) throws Exception {
    Path foreignDirectory = Files.createDirectory(directory.resolve("foreign"));
    try (var foreign = new RandomLedger(foreignDirectory, 2);
        var foreignHistory =
            new TestHistory(foreign.getLedger(), foreignDirectory, RandomLedger::getIndexer)) {
      foreign.commitBlocks(foreignHeight);
      foreignHistory.awaitHead();
      foreignHistory.close();
      copyDirectory(
          foreignHistory.getStoreDirectory("complete"), history.getStoreDirectory("complete"));
    }

    assertAllHeights(0);
  }

  @Test
  void blocksThatWentOfflineAfterTheirIndexingAreNotNeeded() throws Exception {
    history.awaitHead();
    history.close();
    history.setFirstHeight(21);
    Files.delete(directory.resolve("initial-state.bin"));
    model.commitBlocks(5);

    assertAllHeights(0);
  }

  /** A crash or a failed write would otherwise leave the store below its blocks. */
  @Test
  void archivedBlocksAreFlushedAtOnce() throws Exception {
    history.awaitHead();
    Path store = history.getStoreDirectory("complete");
    List<Path> files = listFiles(store);
    long startNanos = System.nanoTime();

    history.setFirstHeight(21);

    while (listFiles(store).stream()
        .noneMatch(file -> file.toString().endsWith(".sst") && !files.contains(file))) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the time to the flush, which is otherwise a minute")
          .isLessThan(Duration.ofSeconds(45));
      Thread.sleep(20);
    }
  }

  @Test
  void historyWithoutEarlyBlocksStartsAtTheStateUntilTheyReturn() throws Exception {
    history.setFirstHeight(10);
    history.awaitHead();
    model.commitBlocks(10);
    history.awaitHead();
    history.close();

    assertAllHeights(20);
    assertRefusedBelow(20);
    assertThatThrownBy(() -> history.readView(30, view -> view.findHeight(0)))
        .hasMessageContaining("starts at height 20");

    history.setFirstHeight(1);
    Conditions.waitUntil(
        "the complete store has replaced it",
        () -> !Files.exists(history.getStoreDirectory("recent")));
    assertAllHeights(0);
  }

  @Test
  void gapInTheBlocksIsRefusedAndBothSidesAreServed() throws Exception {
    history.awaitHead();
    history.close();
    model.commitBlocks(10);
    history.setFirstHeight(25);
    history.awaitHead();
    model.commitBlocks(5);

    assertAllHeights(30);
    assertHeight(20);
    assertRefusedBelow(30);
  }

  @Test
  void recentStoreIsKeptDuringAGapAndContinuesAfterIt() throws Exception {
    history.setFirstHeight(10);
    history.awaitHead();
    model.commitBlocks(5);
    history.awaitHead();
    history.close();
    model.commitBlocks(10);
    history.setFirstHeight(30);
    history.awaitHead();
    history.close();

    LongStream.of(20, 25, 35).forEach(this::assertHeight);
    assertRefusedBelow(35);

    history.setFirstHeight(10);
    Conditions.waitUntil(
        "the earlier store has replaced the later one",
        () -> !Files.exists(history.getStoreDirectory("recent-35")));
    assertAllHeights(20);
  }

  @Test
  void storeThatFallsBehindWhileRunningStartsNoImport() throws Exception {
    history.setMaxLagBlocks(25);
    history.awaitHead();
    history.stopFollowing();
    model.commitEmptyBlocks(30);
    assertThatThrownBy(() -> assertHeight(50)).hasMessageContaining("is paused");
    Thread.sleep(Duration.ofSeconds(3));

    assertThat(history.getStoreDirectory("recent")).doesNotExist();
    history.resumeFollowing();
    Conditions.waitUntil(
        "the history continues",
        () -> history.get().getStatusByContractId().get(TestChain.CONTRACT_ID).failure() == null);
    assertAllHeights(0);
  }

  @Test
  void storeThatStartsFarBehindImportsTheCurrentState() throws Exception {
    history.setMaxLagBlocks(25);
    history.awaitHead();
    history.close();
    history.stopFollowing();
    model.commitEmptyBlocks(30);

    Conditions.waitUntil(
        "the import has ended",
        () -> history.get().getStatusByContractId().get(TestChain.CONTRACT_ID).height() == 50);
    assertThat(history.getStoreDirectory("recent")).exists();
  }

  @Test
  void storeWaitsForASlowBackfillInsteadOfImporting() throws Exception {
    history.awaitHead();
    history.close();
    model.commitBlocks(10);
    history.setFirstHeight(25);
    history.setBackfillPending(true);
    assertHeight(20);
    Thread.sleep(Duration.ofSeconds(8));

    assertThat(history.getStoreDirectory("recent")).doesNotExist();
    history.setFirstHeight(1);
    assertAllHeights(0);
  }

  @Test
  void fallbackEndsWhenAKeeperReturnsAndContinuesAtTheNextAbsence() throws Exception {
    var areKeepersAbsent = new AtomicBoolean(true);
    history.setFallbackCondition(areKeepersAbsent::get);
    assertHeight(20);

    areKeepersAbsent.set(false);
    Conditions.waitUntil(
        "the fallback has ended", () -> history.get().getStatusByContractId().isEmpty());
    assertThatThrownBy(() -> assertHeight(20)).hasMessageContaining("keeps no history");

    model.commitBlocks(5);
    areKeepersAbsent.set(true);
    assertAllHeights(0);
  }

  @Test
  void storeThatCannotBeOpenedForAWhileIsKept() throws Exception {
    history.awaitHead();
    history.close();
    history.setFirstHeight(21);
    Path lockFile = history.getStoreDirectory("complete").resolve("LOCK");
    Files.delete(lockFile);
    Files.createDirectory(lockFile);

    assertThatThrownBy(() -> assertHeight(20)).hasMessageContaining("is paused");
    assertThat(history.get().isBehind()).isTrue();
    Files.delete(lockFile);
    Conditions.waitUntil(
        "the history continues",
        () -> history.get().getStatusByContractId().get(TestChain.CONTRACT_ID).failure() == null);
    assertAllHeights(0);
    Conditions.waitUntil("every contract is current", () -> !history.get().isBehind());
  }

  @ParameterizedTest
  @CsvSource({
    "IOError, While open a file for appending: 000012.sst: Too many open files, false",
    "IOError, Unable to persist Options file: No space left on device, false",
    "IOError, While pread offset 0 len 4096: 000012.sst: Input/output error, false",
    "TryAgain, Writes have been stopped, false",
    "Corruption, Can't access /000012.sst: IO error: Permission denied, false",
    "Corruption, block checksum mismatch, true",
    "IOError, While open a file for random read: 000012.sst: No such file or directory, true"
  })
  void onlyCorruptionAndMissingFilesAreDamage(Status.Code code, String message, boolean isDamage)
      throws Exception {
    try (var engine = new StoreEngine(directory.resolve("engine"), 0);
        Store store = Store.open(engine, directory.resolve("engine/store"))) {
      var _ = store.recordFailure(new RocksDBException(new Status(code, null, message)));

      assertThat(store.hasFailed()).isTrue();
      assertThat(store.isDamaged()).isEqualTo(isDamage);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, true, true", "2, false, false", "1, true, false", "61, true, false"})
  void pageThatStaysUnreadableIsDamageIfAllBlocksAreOnline(
      long intervalSeconds, boolean canRebuild, boolean isDamage) throws Exception {
    var nowNanos = new AtomicLong();
    var readErrors = new ReadErrorTracker(nowNanos::get, () -> canRebuild);
    var status =
        new Status(
            Status.Code.IOError,
            null,
            "While pread offset 0 len 4096: 000012.sst: Input/output error");
    try (var engine = new StoreEngine(directory.resolve("engine"), 0);
        Store store = Store.open(engine, directory.resolve("engine/store"), readErrors)) {
      for (int attempt = 0; attempt < 4; attempt++) {
        assertThat(store.isDamaged()).isFalse();
        var _ = store.recordFailure(new RocksDBException(status));
        nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(intervalSeconds));
      }

      assertThat(store.isDamaged()).isEqualTo(isDamage);
    }
  }

  @Test
  void laggingHistoryFindsTheHeightOfATimeThatItHasPassed() throws Exception {
    history.awaitHead();
    history.stopFollowing();
    model.commitEmptyBlocks(3);
    long timeMs = Math.min(model.getBlockTime(20), model.getBlockTime(23)) - 1;

    try (LedgerSnapshot state = model.getLedger().get().acquireSnapshot()) {
      assertThat(history.get().findHeight(state, TestChain.CONTRACT_ID, 23, timeMs))
          .isPositive()
          .isEqualTo(model.findHeight(timeMs, 23));
      assertThatThrownBy(
              () ->
                  history
                      .get()
                      .findHeight(state, TestChain.CONTRACT_ID, 23, model.getBlockTime(20)))
          .isInstanceOf(HistoryUnavailableException.class);
    }
  }

  /** The data volume may forbid execution. */
  @Test
  void nativeLibraryIsNotLoadedFromTheHistoryDirectory() throws Exception {
    history.awaitHead();

    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(line -> line.contains("librocksdbjni"))
        .isNotEmpty()
        .allMatch(line -> line.contains("/wuhollow-rocksdb") && line.endsWith("(deleted)"));
  }

  @Test
  void peerRestoredFromASnapshotServesFromThere() throws Exception {
    model.commitBlocks(20);
    Path restoredDirectory = Files.createDirectory(directory.resolve("restored"));
    Files.copy(
        directory.resolve("initial-state.bin"), restoredDirectory.resolve("initial-state.bin"));
    try (TestLedger restored = TestLedger.openOnDisk(model.getChain(), restoredDirectory)) {
      try (LedgerSnapshot state = model.getLedger().get().acquireSnapshot()) {
        restored.installSnapshot(model.getLedger().get(), state);
      }
      history = new TestHistory(restored, restoredDirectory, RandomLedger::getIndexer);
      history.awaitHead();
      model.commitBlocks(5);
      restored.catchUp();

      assertAllHeights(40);
      assertRefusedBelow(40);
      history.close();
    }
  }

  @Test
  void damagedInitialStateIsNeverServed() throws Exception {
    Path file = directory.resolve("initial-state.bin");
    byte[] bytes = Files.readAllBytes(file);
    // This is the last byte of the last value, so only the file's hash shows the damage.
    bytes[bytes.length - Integer.BYTES - 1] ^= 1;
    Path intact = Files.copy(file, directory.resolve("intact.bin"));
    Files.write(file, bytes);
    Files.setLastModifiedTime(intact, Files.getLastModifiedTime(file));

    assertAllHeights(20);
    assertRefusedBelow(20);

    // The peer fetches only a missing file, and this fails if the damaged one is still there.
    Files.move(intact, file);
    Conditions.waitUntil(
        "the complete store has replaced it",
        () -> !Files.exists(history.getStoreDirectory("recent")));
    assertAllHeights(0);
  }

  @Test
  void failingIndexerPausesOnlyItsContractAndLosesNothing() throws Exception {
    var isFailing = new AtomicBoolean();
    indexerWrapper.set(indexer -> new FailingIndexer(indexer, isFailing));
    history.awaitHead();
    isFailing.set(true);
    model.commitBlocks(5);

    assertThatThrownBy(() -> assertHeight(25))
        .hasMessageContaining("paused: the indexer's process has ended");
    assertHeight(20);
    assertThat(history.readView(StateKeys.IDENTITY_CONTRACT_ID, 25, HistoryView::getHeight))
        .isEqualTo(25);

    isFailing.set(false);
    Conditions.waitUntil(
        "the history continues",
        () -> history.get().getStatusByContractId().get(TestChain.CONTRACT_ID).failure() == null);
    assertAllHeights(0);
  }

  /** Each upgrade changes the indexer, and so replaces the store that the readers use. */
  @Test
  void readsDuringContractUpgradesGetTheRowsOfTheirHeight() throws Exception {
    history.awaitHead();
    List<HistoryRow> expected = model.getRows(10);
    var isStopped = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              do {
                assertThat(history.readView(10, HistoryRecoveryTest::listRows)).isEqualTo(expected);
              } while (!isStopped.get());
            },
            task -> Thread.ofPlatform().start(task));
    try {
      for (int index = 0; index < 4; index++) {
        boolean hasIndexer = index % 2 == 1;
        indexerWrapper.set(indexer -> hasIndexer ? indexer : BatchIndexer.of(Indexer.NONE));
        upgradeContract();
        history.awaitHead();
      }
    } finally {
      isStopped.set(true);
      reader.join();
    }
    assertAllHeights(0);
  }

  @Test
  void historyWithoutItsIndexerRetainsNoEarlierState() throws Exception {
    history.awaitHead();
    indexerWrapper.set(
        _ -> {
          throw new IllegalStateException("the JAR is missing");
        });
    model.getChain().appendWindowUpdate(TestChain.WINDOW_BLOCKS + 1);
    model.commitEmptyBlocks(1);

    Conditions.waitUntil(
        "only the head's state is retained",
        () -> model.getLedger().get().countRetainedStates() == 1);
  }

  @Test
  void newIndexerVersionRebuildsItsStore() throws Exception {
    indexerWrapper.set(_ -> BatchIndexer.of(Indexer.NONE));
    history.awaitHead();
    indexerWrapper.set(indexer -> indexer);
    model.getChain().appendWindowUpdate(TestChain.WINDOW_BLOCKS + 1);
    model.commitEmptyBlocks(0);
    assertHeight(20);

    assertAllHeights(0);
  }

  @Test
  void contractThatWasInstalledLaterNeedsNoEarlierBlock() throws Exception {
    model
        .getChain()
        .appendUpdate(
            next ->
                next.addContracts(
                    TestChain.createContract().toBuilder().setId(2).setName("later")));
    model.commitEmptyBlocks(2);
    history.setFirstHeight(21);

    assertThat(history.readView(2, 0, HistoryRecoveryTest::listRows)).isEmpty();
    assertThat(history.readView(2, 23, HistoryRecoveryTest::listRows)).isEmpty();
  }

  private record FailingIndexer(BatchIndexer delegate, AtomicBoolean isFailing)
      implements BatchIndexer {
    @Override
    public Scope getScope() {
      return delegate.getScope();
    }

    @Override
    public List<IndexedEntry> indexEntries(List<StateEntry> entries) {
      if (isFailing.get()) {
        throw new IllegalStateException("the indexer's process has ended");
      }
      return delegate.indexEntries(entries);
    }

    @Override
    public List<List<Amount>> indexEffects(List<Indexer.KeyEffect> effects) {
      return delegate.indexEffects(effects);
    }
  }

  private void upgradeContract() throws Exception {
    model
        .getChain()
        .appendUpdate(
            next -> {
              next.getContractsBuilderList().stream()
                  .filter(contract -> contract.getId() == TestChain.CONTRACT_ID)
                  .forEach(contract -> contract.setVersion(contract.getVersion() + 1));
              return next;
            });
    model.commitEmptyBlocks(2);
  }

  private void assertRefusedBelow(long firstHeight) {
    assertThatThrownBy(() -> assertHeight(firstHeight - 1))
        .isInstanceOf(HistoryUnavailableException.class)
        .hasMessageContaining("starts at height " + firstHeight);
  }

  private void assertAllHeights(long firstHeight) {
    LongStream.rangeClosed(firstHeight, model.getHeight()).forEach(this::assertHeight);
  }

  private void assertHeight(long height) {
    assertThat(history.readView(height, HistoryRecoveryTest::listRows))
        .as("rows at %d", height)
        .isEqualTo(model.getRows(height));
    assertThat(history.readView(height, HistoryRecoveryTest::listTerms))
        .as("terms at %d", height)
        .isEqualTo(model.listTerms(height));
    assertThat(history.readView(height, HistoryRecoveryTest::listInvariants))
        .as("sums at %d", height)
        .isEqualTo(model.sumInvariants(height));
    if (!Files.exists(history.getStoreDirectory("recent"))) {
      assertThat(
              history.<Map<String, BigInteger>>readView(
                  height, view -> listSums(view.getTotals(height))))
          .as("totals at %d", height)
          .isEqualTo(model.sumTotals(0, height));
    }
  }

  private static List<HistoryRow> listRows(HistoryView view) {
    List<HistoryRow> rows = new ArrayList<>();
    view.visitRows(ByteString.EMPTY, ByteString.EMPTY, rows::add);
    return rows;
  }

  private static List<String> listTerms(HistoryView view) {
    List<String> terms = new ArrayList<>();
    view.visitTerms(
        TermRange.ofPrefix(""),
        ByteString.EMPTY,
        _ -> true,
        new HistoryView.TermVisitor() {
          @Override
          public boolean skipTerm(String term) {
            return false;
          }

          @Override
          public boolean visitRow(String term, HistoryRow row) {
            return terms.add(term + " " + row.key().toStringUtf8());
          }
        });
    return terms;
  }

  private static Map<String, BigInteger> listInvariants(HistoryView view) {
    return listSums(view.getInvariants());
  }

  private static Map<String, BigInteger> listSums(SumReader reader) {
    Map<String, BigInteger> sums = new HashMap<>();
    reader.visitSums("", "", (name, sum) -> sums.put(name, sum) == null);
    return sums;
  }

  private static void damageFile(Path file, Damage damage) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    switch (damage) {
      case FLIPPED_BYTES -> {
        for (int index = bytes.length / 8; index < bytes.length / 2; index += 97) {
          bytes[index] ^= 1;
        }
        Files.write(file, bytes);
      }
      case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, bytes.length * 3 / 4));
      case DELETED -> Files.delete(file);
    }
  }

  private static Path copyDirectory(Path source, Path target) throws IOException {
    Store.deleteDirectory(target);
    Files.createDirectories(target);
    for (Path file : listFiles(source)) {
      Files.copy(file, target.resolve(file.getFileName()));
    }
    return target;
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.sorted().toList();
    }
  }
}
