package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.InMemoryFileSystem;

class DuplicateIndexTest {
  private static final Path DIRECTORY = Path.of("/duplicate-index");
  private static final int BLOCK_DECISIONS = 100;
  private static final int WINDOW_BLOCKS = 10;

  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final Set<Long> readHeights = new TreeSet<>();
  private Hash commitHash = new Hash(1, 1, 1, 1);

  /** A ledger whose decision number n lies in block 1 + n / 100. */
  private final DecisionSource source =
      new DecisionSource() {
        @Override
        public boolean hasCommitHash(long height, Hash savedHash) {
          return savedHash.equals(commitHash);
        }

        @Override
        public void readDecisions(
            long height, IntPredicate isSelected, ObjLongConsumer<Decision> consumer) {
          readHeights.add(height);
          IntStream.range(0, BLOCK_DECISIONS)
              .filter(isSelected)
              .forEach(
                  index ->
                      consumer.accept(
                          createDecision((int) (height - 1) * BLOCK_DECISIONS + index),
                          height + WINDOW_BLOCKS));
        }
      };

  @AfterEach
  void assertNoFatalError() {
    assertThat(fatalErrors).isEmpty();
  }

  /** Pairs of IDs share the words that are hashed, so only the whole ID tells them apart. */
  private static Decision createDecision(int number) {
    Hash id = new Hash(new SplittableRandom(number / 2).nextLong(), 1, 2, number);
    return new Decision(
        id,
        1 + number / BLOCK_DECISIONS,
        number % BLOCK_DECISIONS,
        ValidityFlag.DELTA_OUT_OF_BOUNDS,
        number,
        new ReferenceId(1, 0, number));
  }

  private DuplicateIndex openIndex(int capacity, long firstHeight, long lastHeight)
      throws IOException {
    readHeights.clear();
    var index = new DuplicateIndex(fileSystem, DIRECTORY, capacity, fatalErrors::add);
    index.loadDecisions(firstHeight, lastHeight, source);
    index.saveThrough(lastHeight, commitHash);
    return index;
  }

  private Path getFile(int index) throws IOException {
    return DIRECTORY.resolve(fileSystem.listNames(DIRECTORY).get(index));
  }

  private static void assertHoldsExactly(DuplicateIndex index, int firstHeight, int lastHeight) {
    assertThat(index.getSize()).isEqualTo((lastHeight - firstHeight + 1L) * BLOCK_DECISIONS);
    for (int number = 0; number < (lastHeight + 1) * BLOCK_DECISIONS; number++) {
      Decision decision = createDecision(number);
      boolean isExpected = decision.height() >= firstHeight && decision.height() <= lastHeight;
      assertThat(index.find(decision.transactionId(), decision.height() + WINDOW_BLOCKS))
          .isEqualTo(index.findWithAnyExpiry(decision.transactionId()))
          .isEqualTo(isExpected ? decision : null);
      assertThat(index.isTakenAbove(decision.takenReference(), decision.height() - 1))
          .isEqualTo(isExpected);
      assertThat(index.isTakenAbove(decision.takenReference(), decision.height())).isFalse();
    }
  }

  @Test
  void generationStaysUntilItsIdsExpireAndTheHorizonPassesIt() throws IOException {
    try (var index = openIndex(2_500, 1, 60)) {
      index.evictThrough(34, 60);
      assertThat(index.isComplete(35)).isTrue();
      index.evictThrough(35, 24);
      assertThat(index.isComplete(35)).isFalse();
      assertHoldsExactly(index, 1, 60);

      index.evictThrough(35, 25);
      LongStream.rangeClosed(61, 90)
          .forEach(height -> source.readDecisions(height, _ -> true, index::add));
      assertHoldsExactly(index, 26, 90);
    }
    assertThat(getFile(0).toString()).contains(Versions.of(25, 99) + ".");
  }

  @Test
  void lateExpiryIsFoundBehindGenerationsThatExpireEarlier() throws IOException {
    try (var index = openIndex(1, 1, 0)) {
      index.add(createDecision(0), 50);
      index.add(createDecision(1), 5);

      assertThat(index.find(createDecision(0).transactionId(), 50)).isNotNull();
    }
  }

  @Test
  void referenceCountsFromItsLastHolder() throws IOException {
    var reference = new ReferenceId(1, 2, 3);
    try (var index = openIndex(2, 1, 0)) {
      for (int height = 5; height <= 8; height++) {
        index.add(
            new Decision(new Hash(height, 0, 0, 0), height, 0, ValidityFlag.VALID, 0, reference),
            8);
        assertThat(index.isTakenAbove(reference, height - 1)).isTrue();
        assertThat(index.isTakenAbove(reference, height)).isFalse();
      }
      assertThat(index.isTakenAbove(new ReferenceId(2, 2, 3), 0)).isFalse();
    }
  }

  @Test
  void startAfterAPowerLossReadsOnlyTheBlocksOfTheLastGeneration() throws IOException {
    openIndex(250, 1, 9).close();
    fileSystem.crash();

    try (var index = openIndex(250, 1, 9)) {
      assertThat(readHeights).containsExactly(8L, 9L);
      assertHoldsExactly(index, 1, 9);
    }
  }

  @Test
  void startAtAnEarlierSavepointDropsLaterGenerationsAndReadsEarlierBlocks() throws IOException {
    openIndex(250, 4, 20).close();

    try (var index = openIndex(250, 1, 10)) {
      assertThat(readHeights).containsExactly(1L, 2L, 3L, 8L, 9L, 10L);
      assertHoldsExactly(index, 1, 10);
    }
    try (var index = openIndex(250, 4, 8)) {
      assertThat(readHeights).containsExactly(8L);
      assertHoldsExactly(index, 4, 8);
    }
    fileSystem.crash();
    assertThat(fileSystem.listNames(DIRECTORY)).hasSize(4);
  }

  @Test
  void damagedOrIncompleteGenerationsAreReadFromTheBlocks() throws IOException {
    openIndex(250, 1, 15).close();
    fileSystem.flipBit(getFile(3), 200);
    try (FileHandle decisions = fileSystem.openForWriting(getFile(8))) {
      decisions.truncate(100);
    }

    try (var index = openIndex(250, 1, 15)) {
      assertThat(readHeights).containsExactly(3L, 4L, 5L, 10L, 11L, 12L, 13L, 15L);
      assertHoldsExactly(index, 1, 15);
    }
  }

  @Test
  void generationsOfAnotherLedgerOrCapacityAreIgnored() throws IOException {
    openIndex(250, 1, 9).close();
    commitHash = new Hash(2, 2, 2, 2);

    for (int capacity : new int[] {250, 600}) {
      try (var index = openIndex(capacity, 1, 9)) {
        assertThat(readHeights).hasSize(9);
        assertHoldsExactly(index, 1, 9);
      }
    }
  }

  @Test
  void closedIndexGivesNoAnswer() throws IOException {
    var index = openIndex(250, 1, 0);
    index.close();

    assertThatThrownBy(() -> index.findWithAnyExpiry(commitHash))
        .hasMessage("the ledger is closed");
    assertThatThrownBy(() -> index.isTakenAbove(new ReferenceId(1, 2, 3), 0))
        .hasMessage("the ledger is closed");
    assertThatThrownBy(() -> index.add(createDecision(0), 1)).hasMessage("the ledger is closed");
  }

  @Test
  void uncommittedGenerationIsNotSaved() throws IOException {
    try (var index = openIndex(250, 1, 2)) {
      source.readDecisions(3, _ -> true, index::add);
      index.saveThrough(2, commitHash);
    }

    assertThat(fileSystem.listNames(DIRECTORY)).singleElement().asString().endsWith(".decisions");
  }

  @Test
  void damagedEntryIsAnErrorAndTheNextStartRebuildsIt() throws IOException {
    openIndex(250, 1, 9).close();
    fileSystem.flipBit(getFile(0), 20);

    try (var index = openIndex(250, 1, 9)) {
      assertThatThrownBy(() -> index.findWithAnyExpiry(createDecision(0).transactionId()))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining(
              "entry 0 of /duplicate-index/00000000000000065536.decisions is damaged");
    }
    try (var index = openIndex(250, 1, 9)) {
      assertHoldsExactly(index, 1, 9);
    }
  }
}
