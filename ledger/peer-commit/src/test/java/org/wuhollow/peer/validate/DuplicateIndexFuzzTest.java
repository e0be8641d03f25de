package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Mutates the saved tables of a generation. The ledger has one block. */
class DuplicateIndexFuzzTest implements DecisionSource {
  private static final Path DIRECTORY = Path.of("/duplicate-index");
  private static final Hash COMMIT_HASH = new Hash(1, 1, 1, 1);
  private static final List<Decision> DECISIONS =
      IntStream.range(0, 4)
          .mapToObj(
              i ->
                  new Decision(
                      new Hash(i, 1, 2, 3), 1, i, ValidityFlag.VALID, 0, new ReferenceId(1, 0, i)))
          .toList();

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  @Test
  void mutatedTablesLoseNoDecision() throws IOException {
    var original = new InMemoryFileSystem();
    assertHasAllDecisions(original);
    Path path = DIRECTORY.resolve(original.listNames(DIRECTORY).getLast());
    assertThat(path.toString()).endsWith(".tables");

    try (FileHandle tables = original.openForReading(path)) {
      new ByteMutator(new Random(1))
          .countRefusals(
              ByteString.copyFrom(tables.readBytes(0, (int) tables.getSize())),
              300,
              mutated -> {
                InMemoryFileSystem disk = original.copy();
                try (FileHandle file = disk.openForWriting(path)) {
                  file.truncate(0);
                  file.write(0, mutated.asReadOnlyByteBuffer());
                }
                assertHasAllDecisions(disk);
              });
    }

    assertThat(fatalErrors).isEmpty();
  }

  /** Behind a correct checksum, a well-formed table can hide a decision, but invent none. */
  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void mutatedTablesWithACorrectChecksumAreSearchedOrRebuilt() throws IOException {
    var original = new InMemoryFileSystem();
    assertHasAllDecisions(original);
    Path path = DIRECTORY.resolve(original.listNames(DIRECTORY).getLast());
    var mutator = new ByteMutator(new Random(1));
    for (int i = ByteMutator.scaleIterationCount(500); i > 0; i--) {
      InMemoryFileSystem disk = original.copy();
      var file = new AtomicFile(disk, path);
      byte[] payload = file.read().orElseThrow();
      mutator.mutateRange(payload, 0, payload.length);
      file.write(payload);
      try (var index = new DuplicateIndex(disk, DIRECTORY, DECISIONS.size(), fatalErrors::add)) {
        index.loadDecisions(1, 1, this);
        for (Decision decision : DECISIONS) {
          assertThat(index.find(decision.transactionId(), 10)).isIn(decision, null);
          assertThat(index.isTakenAbove(decision.takenReference(), 1)).isFalse();
        }
      }
    }
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void tableWithoutAFreeSlotIsRebuilt() throws IOException {
    var disk = new InMemoryFileSystem();
    assertHasAllDecisions(disk);
    var file = new AtomicFile(disk, DIRECTORY.resolve(disk.listNames(DIRECTORY).getLast()));
    ByteBuffer payload = ByteBuffer.wrap(file.read().orElseThrow()).order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 1; i <= 4 * DECISIONS.size(); i++) {
      payload.putInt(payload.limit() - i * Integer.BYTES, 1);
    }
    file.write(payload.array());

    assertHasAllDecisions(disk);
  }

  @Override
  public boolean hasCommitHash(long height, Hash savedHash) {
    return savedHash.equals(COMMIT_HASH);
  }

  @Override
  public void readDecisions(
      long height, IntPredicate isSelected, ObjLongConsumer<Decision> consumer) {
    IntStream.range(0, DECISIONS.size())
        .filter(isSelected)
        .forEach(index -> consumer.accept(DECISIONS.get(index), 10));
  }

  private void assertHasAllDecisions(InMemoryFileSystem disk) throws IOException {
    try (var index = new DuplicateIndex(disk, DIRECTORY, DECISIONS.size(), fatalErrors::add)) {
      index.loadDecisions(1, 1, this);
      index.saveThrough(1, COMMIT_HASH);
      for (Decision decision : DECISIONS) {
        assertThat(index.find(decision.transactionId(), 10)).isEqualTo(decision);
        assertThat(index.isTakenAbove(decision.takenReference(), 0)).isTrue();
      }
    }
  }
}
