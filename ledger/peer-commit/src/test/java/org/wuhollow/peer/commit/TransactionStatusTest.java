package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;
import static org.wuhollow.protocol.ValidityFlag.DUPLICATE;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.fixture.InMemoryStateStoreFactory;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.TransactionStatus.State;
import org.wuhollow.testsupport.InMemoryFileSystem;

class TransactionStatusTest {
  private static final Path INDEX_DIRECTORY =
      TestLedger.IN_MEMORY_DIRECTORY.resolve("status-index");

  private final TestChain chain = new TestChain();
  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final TestTransaction deposit = new TestTransaction(1, 20).addDelta("open/a", 5);
  private TestLedger ledger;

  @BeforeEach
  void openLedger() throws Exception {
    ledger =
        new TestLedger(
            chain, fileSystem, TestLedger.IN_MEMORY_DIRECTORY, new InMemoryStateStoreFactory());
    ledger.commit(new TestTransaction(0, 1).addWrite("open/a", 0));
  }

  @AfterEach
  void closeLedger() throws Exception {
    ledger.close();
    assertThat(ledger.getFatalErrors()).isEmpty();
  }

  private void commitEmptyBlocks(int count) throws Exception {
    for (int i = 0; i < count; i++) {
      ledger.commit();
    }
  }

  @Test
  void resubmissionIsAppliedOnceAndKeepsTheFirstStatus() throws Exception {
    assertThat(ledger.commit(deposit, deposit)).containsExactly(VALID, DUPLICATE);
    TransactionStatus firstStatus = ledger.getStatus(deposit);

    while (chain.getHeight() < deposit.getExpiryHeight()) {
      assertThat(ledger.commit(deposit)).containsExactly(DUPLICATE);
      assertThat(ledger.getStatus(deposit)).isEqualTo(firstStatus);
      if (chain.getHeight() % 3 == 1) {
        ledger.reopen();
      }
    }

    assertThat(firstStatus.getFlag()).isEqualTo(VALID);
    assertThat(firstStatus.getHeight()).isEqualTo(2);
    assertThat(ledger.readInteger("open/a")).isEqualTo(5);
  }

  @Test
  void idAdmittedUnderAWideWindowStaysConsumedAfterTheWindowShrinks() throws Exception {
    var longLived = new TestTransaction(2, 200).addDelta("open/a", 1);
    chain.appendWindowUpdate(300);
    assertThat(ledger.commit(longLived)).containsExactly(VALID);
    chain.appendWindowUpdate(4);
    commitEmptyBlocks(193);

    ledger.reopen();

    assertThat(ledger.commit(longLived)).containsExactly(DUPLICATE);
    commitEmptyBlocks(150);
    ledger.reopen();
    assertThat(ledger.getStatus(longLived).getHeight()).isEqualTo(3);
  }

  @Test
  void statusReflectsTheStatedHeight() throws Exception {
    ledger.commit(deposit);
    Hash id = chain.computeId(deposit);

    assertThat(ledger.get().getTransactionStatus(id, 20, 1).getState()).isEqualTo(State.PENDING);
    assertThat(ledger.get().getTransactionStatus(id, 20, 2).getState()).isEqualTo(State.DECIDED);
  }

  @Test
  void unorderedTransactionExpiresOnlyAtItsKnownExpiryHeight() throws Exception {
    commitEmptyBlocks(18);
    assertThat(ledger.getStatus(deposit).getState()).isEqualTo(State.PENDING);
    commitEmptyBlocks(1);
    assertThat(ledger.getStatus(deposit).getState()).isEqualTo(State.EXPIRED);
    commitEmptyBlocks(150);
    ledger.reopen();

    assertThat(ledger.getStatus(deposit).getState()).isEqualTo(State.EXPIRED);
    for (long unknownExpiry : new long[] {0, -1, Long.MIN_VALUE}) {
      assertThat(
              ledger
                  .get()
                  .getTransactionStatus(chain.computeId(deposit), unknownExpiry, 170)
                  .getState())
          .isEqualTo(State.UNKNOWN);
    }
  }

  @Test
  void searchWithoutAnExpiryHeightIsCompleteOnlyWithAllBlocks() throws Exception {
    commitEmptyBlocks(150);
    Hash id = chain.computeId(deposit);

    assertThat(ledger.get().getTransactionStatus(id, 0, chain.getHeight()).getIsSearchComplete())
        .isTrue();
    try (TestLedger installed = TestLedger.openInMemory(chain);
        LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      installed.installSnapshot(ledger.get(), snapshot);
      assertThat(
              installed.get().getTransactionStatus(id, 0, chain.getHeight()).getIsSearchComplete())
          .isFalse();
    }
  }

  @Test
  void oldDecisionIsFoundOnDiskWithOrWithoutItsExpiryHeight() throws Exception {
    var conflicting = new TestTransaction(3, 5).addRead("open/0", 0).addRead("open/a", 99);
    ledger.commit(deposit, conflicting);
    TransactionStatus expected = ledger.getStatus(conflicting);

    commitEmptyBlocks(300);

    assertThat(expected.getFlagSubject()).isEqualTo(1);
    assertThat(ledger.getStatus(conflicting)).isEqualTo(expected);
    ledger.reopen();
    assertThat(ledger.get().getTransactionStatus(chain.computeId(conflicting), 0, 302))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged", "missing", "all missing"})
  void lostIndexIsRebuiltAndNeverReportsExpiry(String fault) throws Exception {
    ledger.commit(deposit);
    TransactionStatus expected = ledger.getStatus(deposit);
    commitEmptyBlocks(200);
    ledger.close();
    Path firstFile =
        INDEX_DIRECTORY.resolve(
            listIndexFiles().stream()
                .filter(file -> file.firstHeight() == 1)
                .toList()
                .getLast()
                .getName());
    switch (fault) {
      case "damaged" -> {
        for (int offset = 8_212; offset < 16_404; offset++) {
          fileSystem.flipBit(firstFile, offset);
        }
      }
      case "missing" -> fileSystem.deleteIfExists(firstFile);
      default -> {
        for (String name : fileSystem.listNames(INDEX_DIRECTORY)) {
          fileSystem.deleteIfExists(INDEX_DIRECTORY.resolve(name));
        }
      }
    }

    ledger.reopen();

    waitUntil(
        "the index is rebuilt",
        () -> {
          TransactionStatus status = ledger.getStatus(deposit);
          assertThat(status.getState()).isIn(State.UNKNOWN, State.DECIDED);
          return status.equals(expected);
        });
  }

  @Test
  void statusesStayFinalWhileFilesAreMergedAndAcrossRestarts() throws Exception {
    List<TestTransaction> decided = new ArrayList<>();
    for (int height = 2; height <= 400; height++) {
      decided.add(new TestTransaction(height, height));
      ledger.commit(decided.getLast());
      assertThat(ledger.getStatus(decided.get(height / 3)).getHeight()).isEqualTo(height / 3 + 2);
      assertThat(ledger.getStatus(deposit).getState())
          .isEqualTo(height < 20 ? State.PENDING : State.EXPIRED);
      if (height % 100 == 0) {
        ledger.reopen();
      }
    }
    waitUntil("the 50 files are merged", () -> listIndexFiles().size() <= 10);
    for (TestTransaction transaction : decided) {
      assertThat(
              ledger.get().getTransactionStatus(chain.computeId(transaction), 0, 400).getHeight())
          .isEqualTo(transaction.getExpiryHeight());
    }
  }

  @Test
  void startDeletesTheInputOfAFinishedMerge() throws Exception {
    ledger.commit(deposit);
    commitEmptyBlocks(60);
    waitUntil(
        "the first files are merged",
        () ->
            listIndexFiles().stream()
                .anyMatch(file -> file.firstHeight() == 1 && file.lastHeight() > 8));
    ledger.close();
    StatusIndexFile input = new StatusIndexBuilder(1).writeFile(fileSystem, INDEX_DIRECTORY, 8);
    ledger.reopen();
    assertThat(listIndexFiles()).doesNotContain(input);
    assertThat(ledger.getStatus(deposit).getHeight()).isEqualTo(2);
  }

  private List<StatusIndexFile> listIndexFiles() {
    try {
      return fileSystem.listNames(INDEX_DIRECTORY).stream()
          .flatMap(name -> StatusIndexFile.parseName(name).stream())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
