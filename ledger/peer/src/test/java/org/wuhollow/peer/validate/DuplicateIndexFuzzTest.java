package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ValidityFlag;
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
