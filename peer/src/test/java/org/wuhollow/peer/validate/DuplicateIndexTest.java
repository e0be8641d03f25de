package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.InMemoryFileSystem;

class DuplicateIndexTest {
  private static final Path DIRECTORY = Path.of("/duplicate-index");

  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();

  /** Pairs of IDs share the words that are hashed, so only the whole ID tells them apart. */
  private static Decision createDecision(int number) {
    Hash id = new Hash(new SplittableRandom(number / 2).nextLong(), 1, 2, number);
    return new Decision(
        id, 1 + number / 100, number % 100, ValidityFlag.READ_CONFLICT, number, null);
  }

  @Test
  void spilledDecisionsAreFoundExactlyUntilTheirGenerationExpires() throws IOException {
    try (var index = new DuplicateIndex(fileSystem, DIRECTORY, 2_500, 0)) {
      for (long expiryHeight = 127; expiryHeight < 500; expiryHeight += 128) {
        for (int i = 0; i < 5_000; i++) {
          assertThat(index.find(createDecision(i).transactionId(), expiryHeight)).isNull();
          index.add(createDecision(i), expiryHeight);
        }
        for (int i = 0; i < 5_000; i++) {
          assertThat(index.find(createDecision(i).transactionId(), expiryHeight))
              .isEqualTo(createDecision(i));
        }
        index.evictThrough(expiryHeight - 1, expiryHeight);
        assertThat(index.getSize()).isEqualTo(5_000);
        assertThat(fileSystem.listNames(DIRECTORY)).hasSize(2);
        index.evictThrough(expiryHeight, expiryHeight);
        assertThat(index.findWithAnyExpiry(createDecision(0).transactionId())).isNull();
        assertThat(fileSystem.listNames(DIRECTORY)).isEmpty();
      }
    }
  }

  @Test
  void referenceCountsFromItsLastHolderAndStaysUntilTheHorizonPassesIt() throws IOException {
    var reference = new ReferenceId(1, 2, 3);
    try (var index = new DuplicateIndex(fileSystem, DIRECTORY, 2, 0)) {
      for (int height = 5; height <= 8; height++) {
        index.add(
            new Decision(new Hash(height, 0, 0, 0), height, 0, ValidityFlag.VALID, 0, reference),
            8);
        assertThat(index.isTakenAbove(reference, height - 1)).isTrue();
        assertThat(index.isTakenAbove(reference, height)).isFalse();
      }
      assertThat(index.isTakenAbove(new ReferenceId(2, 2, 3), 0)).isFalse();

      index.evictThrough(100, 7);
      assertThat(index.isTakenAbove(reference, 7)).isTrue();
      index.evictThrough(100, 8);
      assertThat(index.getSize()).isZero();
    }
  }

  @Test
  void damagedEntryIsAnErrorAndNeverAnAnswer() throws IOException {
    try (var index = new DuplicateIndex(fileSystem, DIRECTORY, 2_500, 0)) {
      for (int i = 0; i < 2_000; i++) {
        index.add(createDecision(i), 1);
      }
      fileSystem.flipBit(DIRECTORY.resolve("0.tmp"), 20);
      assertThatThrownBy(() -> index.find(createDecision(0).transactionId(), 1))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("entry 0 of /duplicate-index/0.tmp is damaged");
    }
  }
}
