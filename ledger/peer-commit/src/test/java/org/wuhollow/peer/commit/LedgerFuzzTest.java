package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.testsupport.PayloadMutator;

/** Mutates a ledger's files, and gives them correct checksums. */
class LedgerFuzzTest {
  private static final Path DIRECTORY = TestLedger.IN_MEMORY_DIRECTORY;

  private final Random random = new Random(1);
  private final TestChain chain = new TestChain();
  private final List<TestTransaction> transactions = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"blocks", "configurations", "backfill", "state/manifest-2"})
  void ledgerOpensAndAnswersOrNamesTheFile(String name) throws Exception {
    InMemoryFileSystem original = createDisk();
    new AtomicFile(original, DIRECTORY.resolve("backfill")).write(new byte[] {1});
    var mutator = new PayloadMutator(random);
    int openedCount = 0;

    for (int i = ByteMutator.scaleIterationCount(40); i > 0; i--) {
      InMemoryFileSystem disk = original.copy();
      switch (name) {
        case "blocks", "configurations" -> mutator.mutateLogRecord(disk, DIRECTORY.resolve(name));
        default -> mutator.mutateAtomicFile(disk, DIRECTORY.resolve(name));
      }
      try (TestLedger ledger = openLedger(disk);
          LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        transactions.forEach(ledger::getStatus);
        var _ = snapshot.get(TestTransaction.createKey("open/1"));
        var _ = snapshot.scan(ByteString.EMPTY, StateKeys.createUpperBound(0xff), 100);
        openedCount++;
      } catch (IOException | StateDamagedException e) {
        assertThat(e).hasMessageContaining(DIRECTORY.toString());
      }
    }
    assertThat(openedCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1_000, Integer.MAX_VALUE})
  void statusIndexWithAHeightOutsideItsSpanIsRebuilt(int heightOffset) throws Exception {
    InMemoryFileSystem disk = createDisk();
    try (TestLedger ledger = openLedger(disk)) {
      long idPrefix = chain.computeId(transactions.getFirst()).word0();
      ByteBuffer entry =
          ByteBuffer.allocate(StatusIndexFile.ENTRY_BYTES)
              .putInt(StatusIndexFile.getFingerprint(idPrefix))
              .putInt(heightOffset)
              .clear();
      new StatusIndexWriter(
              disk, ledger.createEnvironment().getStatusIndexDirectory(), new StatusIndexFile(1, 8))
          .writeFile(
              0, group -> group == StatusIndexFile.getGroup(idPrefix) ? List.of(entry) : List.of());

      Conditions.waitUntil(
          "the rebuilt index", () -> ledger.getStatus(transactions.getFirst()).getHeight() == 1);
    }
  }

  @Test
  void mutatedStatusIndexGivesPositionsInItsSpanOrIsDamaged() throws IOException {
    var disk = new InMemoryFileSystem();
    disk.createDirectories(DIRECTORY);
    var file = new StatusIndexFile(1, 8);
    int damageCount = 0;

    for (int i = ByteMutator.scaleIterationCount(100); i > 0; i--) {
      byte[] entries = new byte[2 * StatusIndexFile.ENTRY_BYTES];
      new ByteMutator(random).mutateRange(entries, 0, entries.length);
      new StatusIndexWriter(disk, DIRECTORY, file)
          .writeFile(0, group -> group == 0 ? List.of(ByteBuffer.wrap(entries)) : List.of());
      try (var reader = new StatusIndexReader(disk, DIRECTORY, file)) {
        assertThat(reader.findCandidates(new Hash(0, 0, 0, 0)))
            .allSatisfy(position -> assertThat(position.height()).isBetween(1L, 8L));
      } catch (StatusIndexReader.DamagedIndexException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isPositive();
  }

  @Test
  void blockWithAnotherCommitHashStopsTheStartWithARemedy() throws Exception {
    InMemoryFileSystem disk = createDisk();
    try (var log = SegmentedLog.open(disk, DIRECTORY.resolve("blocks"), LogOptions.startingAt(1))) {
      StoredBlock block = log.read(chain.getHeight(), StoredBlock::parseFrom);
      log.truncateSuffix(chain.getHeight());
      log.append(
          block.toBuilder()
              .setCommitHash(new Hash(0, 0, 0, 0).toByteString())
              .build()
              .toByteArray());
    }

    assertThatThrownBy(() -> openLedger(disk))
        .hasMessageContainingAll("block 11", "Move /peer away");
  }

  private InMemoryFileSystem createDisk() throws Exception {
    for (int height = 1; height <= 10; height++) {
      transactions.add(new TestTransaction(height, height + 3).addWrite("open/" + height, height));
      chain.appendTransactions(transactions.getLast());
      if (height == 5) {
        chain.appendWindowUpdate(25);
      }
    }
    var disk = new InMemoryFileSystem();
    try (TestLedger ledger = openLedger(disk)) {
      ledger.catchUp();
    }
    return disk;
  }

  private TestLedger openLedger(InMemoryFileSystem disk) throws IOException {
    return new TestLedger(
        chain,
        disk,
        DIRECTORY,
        StateStores.createFactory(disk, DIRECTORY.resolve("state"), 128 << 10, 0));
  }
}
