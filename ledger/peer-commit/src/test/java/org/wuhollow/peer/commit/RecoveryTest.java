package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.InMemoryStateStoreFactory;
import org.wuhollow.peer.fixture.RandomBlockGenerator;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;
import org.wuhollow.testsupport.InMemoryFileSystem;

class RecoveryTest {
  private final TestChain chain = new TestChain();
  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final InMemoryStateStoreFactory storeFactory = new InMemoryStateStoreFactory();
  @TempDir Path directory;

  private TestLedger openFaultyLedger() throws IOException {
    return new TestLedger(chain, fileSystem, TestLedger.IN_MEMORY_DIRECTORY, storeFactory);
  }

  private static List<StateRow> readState(TestLedger ledger) {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return snapshot.scan(ByteString.EMPTY, StateKeys.createUpperBound(255), 10_000);
    }
  }

  private static void assertEqualLedgers(TestLedger actual, TestLedger expected) {
    assertThat(actual.get().getHead().commitHash())
        .isEqualTo(expected.get().getHead().commitHash());
    assertThat(readState(actual)).isEqualTo(readState(expected));
    assertThat(actual.get().getConfigurationUpdates(0, 100))
        .isEqualTo(expected.get().getConfigurationUpdates(0, 100));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void powerLossesAtRandomOperationsLoseNoPublishedBlock(long seed) throws Exception {
    runPowerLosses(seed, () -> 0);
  }

  /** Half of the starts flush the state after their first block. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void powerLossesWithRandomFlushOffsetsLoseNoPublishedBlock(long seed) throws Exception {
    Random random = new Random(seed);
    long maxOffsetBytes = TestLedger.FLUSH_INTERVAL_BYTES - 1;
    runPowerLosses(seed, () -> Math.min(maxOffsetBytes, random.nextLong(2 * maxOffsetBytes)));
  }

  private void runPowerLosses(long seed, LongSupplier flushOffsets) throws Exception {
    Random random = new Random(seed);
    var generator = new RandomBlockGenerator(chain, seed);
    try (TestLedger expected = TestLedger.openInMemory(chain);
        TestLedger actual = openFaultyLedger()) {
      generator.appendBlocks(150, expected);
      int crashCount = 0;
      while (actual.get().getHeight() < chain.getHeight()) {
        fileSystem.failAfterOperations(random.nextInt(40));
        var _ = catchThrowable(actual::catchUp);
        var _ = catchThrowable(actual::close);
        long publishedHeight = actual.get().getHeight();
        actual.setFlushOffsetBytes(flushOffsets.getAsLong());
        fileSystem.crash(random);
        if (random.nextBoolean()) {
          fileSystem.failAfterOperations(random.nextInt(10));
          var _ = catchThrowable(actual::reopen);
          var _ = catchThrowable(actual::close);
          fileSystem.crash(random);
        }
        actual.reopen();
        assertThat(actual.get().getHeight()).isGreaterThanOrEqualTo(publishedHeight);
        crashCount++;
      }

      assertThat(crashCount).isGreaterThan(3);
      assertEqualLedgers(actual, expected);
      for (TestTransaction transaction : generator.getTransactions()) {
        assertThat(actual.getStatus(transaction)).isEqualTo(expected.getStatus(transaction));
      }
    }
    assertThat(storeFactory.getOpenSnapshotCount()).isZero();
  }

  @Test
  void cleanStopSealsTheStatusIndex() throws Exception {
    try (TestLedger ledger = openFaultyLedger()) {
      TestTransaction[] transactions =
          IntStream.range(0, 5)
              .mapToObj(number -> new TestTransaction(number, 1))
              .toArray(TestTransaction[]::new);
      ledger.commit(transactions);
      ledger.reopen();

      assertThat(fileSystem.listNames(ledger.createEnvironment().getStatusIndexDirectory()))
          .hasSize(1);
      assertThat(ledger.getStatus(transactions[4]).getIndex()).isEqualTo(4);
    }
  }

  @Test
  void replayVerifiesEndorsementsOnlyInBlocksWithABadOne() throws Exception {
    try (TestLedger ledger = openFaultyLedger()) {
      ledger.commit(new TestTransaction(1, 5).addWrite("open/a", 1).setEndorsers(1, 2));
      ledger.reopen();
      assertThat(ledger.readInteger("open/a")).isEqualTo(1);
      assertThat(ledger.countEndorsementVerifications()).isZero();

      var transaction = new TestTransaction(2, 5).addWrite("open/a", 2).setEndorsers(1, 2);
      byte[] forged = chain.endorse(List.of(transaction)).encode().toByteArray();
      forged[forged.length - 40] ^= 1;
      chain.appendBundles(List.of(ByteString.copyFrom(forged)));
      ledger.catchUp();
      ledger.reopen();

      assertThat(ledger.getFlags(2)).containsExactly(ValidityFlag.BAD_ENDORSEMENT);
      assertThat(ledger.countEndorsementVerifications()).isEqualTo(2);
    }
  }

  @Test
  void rebuildVerifiesEveryEndorsement() throws Exception {
    try (TestLedger ledger = openFaultyLedger()) {
      ledger.commit(new TestTransaction(1, 5).addWrite("open/a", 1).setEndorsers(1, 2));
      ledger.close();
      storeFactory.discard();
      ledger.reopen();

      assertThat(ledger.countEndorsementVerifications()).isEqualTo(2);
    }
  }

  @Test
  void fullDiskPublishesNothingAndNeedsNoRepair() throws Exception {
    try (TestLedger ledger = openFaultyLedger()) {
      ledger.commit(new TestTransaction(1, 5).addWrite("open/a", 1));
      fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + 100);

      assertThatThrownBy(() -> ledger.commit(new TestTransaction(2, 5).addWrite("open/a", 2)))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(ledger.readInteger("open/a")).isEqualTo(1);

      fileSystem.setCapacityBytes(Long.MAX_VALUE);
      ledger.reopen();
      ledger.catchUp();
      assertThat(ledger.readInteger("open/a")).isEqualTo(2);
    }
  }

  @Test
  void startReportsAFailureThatTheStoreThrowsAgainAtClose() throws Exception {
    TestLedger ledger = openFaultyLedger();
    ledger.commit(new TestTransaction(1, 5).addRead("open/a", 0));
    ledger.close();
    var error = new UncheckedIOException(new IOException("No space left on device"));
    storeFactory.setReadError(error);
    storeFactory.setCloseError(error);

    assertThatThrownBy(ledger::reopen).isSameAs(error);
  }

  @Test
  void stateReadErrorStopsThePeerAndNeverBecomesAFlag() throws Exception {
    try (TestLedger ledger = openFaultyLedger()) {
      ledger.get().setReady(true);
      var error = new StateDamagedException("injected", null);
      storeFactory.setReadError(error);

      assertThatThrownBy(() -> ledger.commit(new TestTransaction(1, 5).addRead("open/a", 0)))
          .isSameAs(error);
      assertThat(ledger.getFatalErrors().getFirst())
          .hasRootCauseMessage("injected")
          .hasMessageContaining("damaged, and the next start rebuilds it");
      assertThat(ledger.get().getHeight()).isZero();
      assertThat(ledger.get().isReady()).isFalse();
      assertThat(storeFactory.open()).isEmpty();

      storeFactory.setReadError(null);
      ledger.reopen();
      ledger.catchUp();
      assertThat(ledger.getFlags(1)).containsExactly(ValidityFlag.VALID);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "state/*",
        "state/*.keys",
        "state/*.values",
        "state/manifest-2",
        "configurations/*"
      })
  void damagedOrMissingDerivedFilesAreRebuiltFromTheLog(String pattern) throws Exception {
    try (TestLedger expected = TestLedger.openInMemory(chain);
        TestLedger actual = TestLedger.openOnDisk(chain, directory)) {
      chain.appendWindowUpdate(10);
      new RandomBlockGenerator(chain, 7).appendBlocks(30, expected);
      actual.catchUp();
      for (boolean shouldDelete : new boolean[] {false, true}) {
        actual.close();
        List<Path> files = findFiles(pattern);
        assertThat(files).isNotEmpty();
        for (Path file : files) {
          byte[] garbage = new byte[(int) Files.size(file)];
          Arrays.fill(garbage, (byte) 0x5a);
          Files.write(file, garbage);
          if (shouldDelete) {
            Files.delete(file);
          }
        }

        actual.reopen();

        assertEqualLedgers(actual, expected);
      }
    }
  }

  @Test
  void unreadDamageInASmallStateIsRepairedBeforeTheLedgerOpens() throws Exception {
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory)) {
      commitValuesAndDamageThem(ledger, 1);

      ledger.reopen();

      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        assertThat(snapshot.get(TestTransaction.createKey("open/0"))).isNotNull();
      }
      assertThat(ledger.getFatalErrors()).isEmpty();
    }
  }

  @Test
  void unreadDamageInALargeStateStopsAnIdleLedger() throws Exception {
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory)) {
      commitValuesAndDamageThem(ledger, 600);

      ledger.reopen();

      Conditions.waitUntil("the ledger stops", () -> !ledger.getFatalErrors().isEmpty());
      assertThat(ledger.getFatalErrors().getFirst()).hasMessageContaining("next start rebuilds it");
    }
  }

  /** Each value has 32 KiB. Closes the ledger, and flips the last bit of each value file. */
  private void commitValuesAndDamageThem(TestLedger ledger, int valueCount) throws Exception {
    var random = new Random(1);
    byte[] value = new byte[32 << 10];
    for (int index = 0; index < valueCount; index++) {
      random.nextBytes(value);
      chain.appendTransactions(
          new TestTransaction(index, index + 1L)
              .addChange("open/" + index, new Change.Write(ByteString.copyFrom(value), null)));
    }
    // A snapshot leaves one run, which no compaction reads.
    try (TestLedger source = TestLedger.openInMemory(chain)) {
      source.catchUp();
      try (LedgerSnapshot snapshot = source.get().acquireSnapshot()) {
        ledger.installSnapshot(source.get(), snapshot);
      }
    }
    ledger.close();
    for (Path file : findFiles("state/*.values")) {
      byte[] content = Files.readAllBytes(file);
      if (content.length > value.length) {
        content[content.length - 1] ^= 1;
        Files.write(file, content);
      }
    }
  }

  @Test
  void stateAheadOfTheLogIsRebuilt() throws Exception {
    try (TestLedger expected = TestLedger.openInMemory(chain);
        TestLedger actual = TestLedger.openOnDisk(chain, directory)) {
      new RandomBlockGenerator(chain, 8).appendBlocks(40, expected);
      actual.catchUp();
      actual.close();
      Files.delete(findFiles("blocks/*.log").getLast());

      actual.reopen();
      assertThat(actual.get().getHeight()).isLessThan(40);
      actual.catchUp();

      assertEqualLedgers(actual, expected);
    }
  }

  @Test
  void ledgerOfAnotherNetworkIsRefused() throws Exception {
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory)) {
      ledger.commit();
    }
    var other =
        new TestChain(
            TestChain.createGenesis().setNetworkName("other").build().toByteString(),
            TestChain::getKey);

    assertThatThrownBy(() -> TestLedger.openOnDisk(other, directory))
        .hasMessageContaining("does not belong to the network");
  }

  @Test
  void initialStateIsLoadedOnlyIfItsHashMatches() throws Exception {
    Hash hash = writeInitialState(7);
    var preloaded =
        new TestChain(
            TestChain.createGenesis()
                .setInitialStateHash(hash.toByteString())
                .build()
                .toByteString(),
            TestChain::getKey);
    Files.delete(directory.resolve("initial-state.bin"));
    assertThatThrownBy(() -> TestLedger.openOnDisk(preloaded, directory))
        .hasMessageContaining("is missing");
    writeInitialState(8);
    assertThatThrownBy(() -> TestLedger.openOnDisk(preloaded, directory))
        .hasMessageContaining("the genesis names");
    Files.delete(directory.resolve("initial-state.bin"));
    writeInitialState(7);

    try (TestLedger ledger = TestLedger.openOnDisk(preloaded, directory)) {
      assertThat(
              ledger.commit(
                  new TestTransaction(1, 5).addRead("open/1999", 1).addDelta("open/1000", 1)))
          .containsExactly(ValidityFlag.VALID);
      ledger.reopen();
      assertThat(ledger.readInteger("open/1000")).isEqualTo(8);
      assertThat(readState(ledger)).hasSize(1000);
    }
  }

  private Hash writeInitialState(long value) {
    try (var writer =
        new StateFileWriter(LocalFileSystem.INSTANCE, directory.resolve("initial-state.bin"))) {
      for (int i = 1000; i < 2000; i++) {
        writer.add(
            new StateRecord(
                TestTransaction.createKey("open/" + i),
                1,
                OrganizationSet.EMPTY,
                IntegerValues.encode(value)));
      }
      return writer.finish();
    }
  }

  private List<Path> findFiles(String pattern) throws IOException {
    var matcher = directory.getFileSystem().getPathMatcher("glob:" + pattern);
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> matcher.matches(directory.relativize(file))).sorted().toList();
    }
  }
}
