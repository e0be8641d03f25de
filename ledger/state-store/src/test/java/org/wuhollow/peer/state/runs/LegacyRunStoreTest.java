package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateModel;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Converts a store of format 1 with two runs. The fixtures of release 0.1.0 cover real ones. */
class LegacyRunStoreTest {
  private static final Path DIRECTORY = Path.of("/state");
  private static final int FIRST_BLOCK_OFFSET = 16;

  private final Random random = new Random(1);
  private final StateModel model = new StateModel(random);
  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final StateStoreFactory factory = StateModel.createFactory(fileSystem, DIRECTORY);

  @BeforeEach
  void writeLegacyStore() throws IOException {
    fileSystem.createDirectories(DIRECTORY);
    byte[] base = writeRun(1, model.drawChanges(300));
    byte[] upperRun = writeRun(2, model.drawChanges(300));
    var manifest =
        new ByteWriter().writeUvarint(1).writeSvarint(0).writeBytes(model.getSavepoint());
    manifest.writeUvarint(2).writeRaw(upperRun).writeRaw(base);
    fileSystem.openForWriting(DIRECTORY.resolve("complete-runs-1")).close();
    new AtomicFile(fileSystem, DIRECTORY.resolve("manifest")).write(manifest.toByteArray());
  }

  @Test
  void conversionSurvivesAPowerLossAtAnyOperation() throws IOException {
    int operationCount = 0;
    for (boolean isOpened = false; !isOpened; operationCount++) {
      fileSystem.failAfterOperations(operationCount);
      try (StateStore _ = factory.open().orElseThrow()) {
        isOpened = true;
      } catch (IOException | UncheckedIOException e) {
        assertThat(e).isNotInstanceOf(StateDamagedException.class);
      }
      fileSystem.crash(random);
    }

    assertThat(operationCount).isGreaterThan(20);
    try (StateStore store = factory.open().orElseThrow();
        StateSnapshot snapshot = store.createSnapshot()) {
      assertThat(store.getSavepoint()).isEqualTo(model.getSavepoint());
      assertThat(snapshot.getMinBaseHeight()).isEqualTo(model.getHeight());
      model.assertAllRows(snapshot);
    }
    assertThat(fileSystem.listNames(DIRECTORY)).doesNotContain("1.table", "complete-runs-1");
  }

  @Test
  void damagedStoreIsAbsent() throws IOException {
    try (FileHandle file = fileSystem.openForWriting(DIRECTORY.resolve("1.table"))) {
      file.write(100, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
    }

    assertThat(factory.open()).isEmpty();
  }

  /** Writes one table of one block, and returns the run's part of the manifest. */
  private byte[] writeRun(int tableNumber, ChangeBatch changes) throws IOException {
    Map<StateKey, StateEntry> rows = new TreeMap<>();
    changes.toList().forEach(change -> rows.put(change.key(), change.entry()));
    var table = new ByteWriter().writeRaw(new byte[FIRST_BLOCK_OFFSET + 2 * Integer.BYTES]);
    rows.forEach(
        (key, entry) -> {
          var encodedEntry = new ByteWriter();
          if (entry != null) {
            entry.storedGuards().encode(encodedEntry.writeUvarint(entry.version()));
            encodedEntry.writeRaw(entry.value());
          }
          table
              .writeUvarint(0)
              .writeUvarint(key.getBytes().length)
              .writeUvarint(encodedEntry.size());
          table.writeRaw(key.getBytes()).writeRaw(encodedEntry.toByteArray());
        });
    byte[] bytes = table.toByteArray();
    int length = bytes.length - FIRST_BLOCK_OFFSET;
    ByteArrays.writeInt(bytes, FIRST_BLOCK_OFFSET + Integer.BYTES, length);
    ByteArrays.writeInt(
        bytes,
        FIRST_BLOCK_OFFSET,
        TableFormat.computeChecksum(
            tableNumber, FIRST_BLOCK_OFFSET, bytes, FIRST_BLOCK_OFFSET, length));
    try (FileHandle file = fileSystem.openForWriting(DIRECTORY.resolve(tableNumber + ".table"))) {
      file.write(0, ByteBuffer.wrap(bytes));
      file.sync();
    }
    var run = new ByteWriter();
    // The tier, the table count, and the table's number, end, counts and empty first key.
    IntStream.of(0, 1, tableNumber, bytes.length, 1, 1, 0).forEach(run::writeUvarint);
    return run.toByteArray();
  }
}
