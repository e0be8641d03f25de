package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateModel;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

class SortedRunStateStoreTest {
  private static final Path DIRECTORY = Path.of("/state");

  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final StateStoreFactory factory =
      new SortedRunStateStoreFactory(fileSystem, DIRECTORY, 128 << 10, 0);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void powerLossAtAnyOperationLeavesTheStateOfItsSavepoint(long seed) throws IOException {
    Random random = new Random(seed);
    List<StateModel> modelBySavepoint = new ArrayList<>(List.of(new StateModel(random)));
    modelBySavepoint.getFirst().drawChanges(800);
    factory.create(modelBySavepoint.getFirst()::writeRows, encodeSavepoint(0)).close();
    int previousSavepoint = 0;
    for (int crash = 0; crash < 40; crash++) {
      try (StateStore store = factory.open().orElseThrow()) {
        int savepoint = ByteBuffer.wrap(store.getSavepoint()).getInt();
        assertThat(savepoint).isGreaterThanOrEqualTo(previousSavepoint);
        previousSavepoint = savepoint;
        modelBySavepoint.subList(savepoint + 1, modelBySavepoint.size()).clear();
        try (StateSnapshot snapshot = store.createSnapshot()) {
          modelBySavepoint.getLast().assertAllRows(snapshot);
        }
        fileSystem.failAfterOperations(random.nextInt(600));
        assertThatThrownBy(() -> applyUntilFailure(store, modelBySavepoint))
            .isInstanceOf(UncheckedIOException.class);
      } catch (UncheckedIOException e) {
        assertThat(e).isNotInstanceOf(StateDamagedException.class);
      }
      fileSystem.crash(random);
    }
    assertThat(previousSavepoint).isGreaterThan(40);
  }

  @Test
  void compactionReclaimsDeletedKeys() throws Exception {
    var entry = new StateEntry(1, OrganizationSet.EMPTY, ByteString.copyFrom(new byte[4]));
    try (StateStore store = factory.create(_ -> {}, encodeSavepoint(0))) {
      for (int i = 0; i < 5_000; i++) {
        store.apply(List.of(new StateChange(createKey(i), entry)), encodeSavepoint(0));
      }
      store.startFlush();
      store.apply(
          IntStream.range(0, 5_000).mapToObj(i -> new StateChange(createKey(i), null)).toList(),
          encodeSavepoint(0));
      store.startFlush();
    }
    try (StateStore _ = factory.open().orElseThrow()) {
      Conditions.waitUntil("an empty base", () -> fileSystem.getUsedBytes() < 200);
    }
  }

  @Test
  void missingOrTruncatedFileMakesTheStoreAbsent() throws IOException {
    StateModel model = new StateModel(new Random(1));
    model.drawChanges(100);
    for (String name : List.of("manifest", "1.table")) {
      factory.create(model::writeRows, encodeSavepoint(0)).close();
      try (FileHandle file = fileSystem.openForWriting(DIRECTORY.resolve(name))) {
        file.truncate(file.getSize() - 1);
      }
      assertThat(factory.open()).isEmpty();
      fileSystem.deleteIfExists(DIRECTORY.resolve(name));
      assertThat(factory.open()).isEmpty();
    }
  }

  @Test
  void mutatedFileGivesTheStoredRowsOrIsDamaged() throws IOException {
    Random random = new Random(1);
    ByteMutator mutator = new ByteMutator(random);
    StateModel model = new StateModel(random);
    model.drawChanges(100);
    int damageCount = 0;
    for (int i = ByteMutator.scaleIterationCount(200); i > 0; i--) {
      factory.create(model::writeRows, encodeSavepoint(0)).close();
      Path path = DIRECTORY.resolve(random.nextInt(4) == 0 ? "manifest" : "1.table");
      try (FileHandle file = fileSystem.openForWriting(path)) {
        ByteString content = ByteString.copyFrom(file.readBytes(0, (int) file.getSize()));
        file.truncate(0);
        file.write(0, mutator.mutateBytes(content).asReadOnlyByteBuffer());
      }
      try (StateStore store =
              factory.open().orElseThrow(() -> new StateDamagedException("absent", null));
          StateSnapshot snapshot = store.createSnapshot()) {
        model.assertAllRows(snapshot);
      } catch (StateDamagedException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isPositive();
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void mutatedTableWithCorrectChecksumsIsReadOrDamaged() throws IOException {
    Random random = new Random(1);
    int damageCount = 0;
    for (int i = ByteMutator.scaleIterationCount(200); i > 0; i--) {
      TableMetadata table = createTable(5);
      int lineNumber = random.nextInt(4);
      int offset =
          lineNumber < 2 ? table.getLineOffset(lineNumber) : TableFormat.FIRST_BLOCK_OFFSET;
      changeTable(
          table, offset, bytes -> new ByteMutator(random).mutateRange(bytes, 4, bytes.length - 4));
      try {
        readTable();
      } catch (StateDamagedException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isPositive();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void hashIndexWithoutAFreeEntryIsDamaged() throws IOException {
    TableMetadata table = createTable(1);
    changeTable(
        table,
        table.getLineOffset(0),
        line -> {
          for (int offset = 0; offset < line.length; offset += Integer.BYTES) {
            ByteBuffer.wrap(line).putInt(offset, 1);
          }
        });

    assertThatThrownBy(this::readTable).isInstanceOf(StateDamagedException.class);
  }

  private TableMetadata createTable(int rowCount) throws IOException {
    var entry = new StateEntry(1, OrganizationSet.of(1), ByteString.copyFromUtf8("v"));
    factory
        .create(
            sink ->
                IntStream.range(0, rowCount)
                    .forEach(i -> sink.addRow(ByteString.copyFrom(createKey(i).getBytes()), entry)),
            encodeSavepoint(0))
        .close();
    return Manifest.decode(
            new AtomicFile(fileSystem, DIRECTORY.resolve("manifest")).read().orElseThrow())
        .runs()
        .getFirst()
        .tables()
        .getFirst();
  }

  /** Changes the block or line at {@code offset}, and gives it a correct checksum. */
  private void changeTable(TableMetadata table, int offset, Consumer<byte[]> change)
      throws IOException {
    try (FileHandle file = fileSystem.openForWriting(DIRECTORY.resolve("1.table"))) {
      int length =
          offset < table.blocksEndOffset()
              ? ByteBuffer.wrap(file.readBytes(offset, 8)).getInt(4)
              : TableFormat.LINE_BYTES;
      byte[] bytes = file.readBytes(offset, length);
      change.accept(bytes);
      file.write(
          offset,
          ByteBuffer.wrap(bytes)
              .putInt(0, TableFormat.computeChecksum(table.number(), offset, bytes, 0, length)));
    }
  }

  private void readTable() throws IOException {
    try (StateStore store = factory.open().orElseThrow();
        StateSnapshot snapshot = store.createSnapshot()) {
      List<StateKey> keys =
          IntStream.range(0, 6).mapToObj(SortedRunStateStoreTest::createKey).toList();
      var _ = snapshot.scan(ByteString.fromHex("00"), ByteString.fromHex("ffff"), 100);
      keys.forEach(snapshot::get);
      var _ = snapshot.getAll(keys);
    }
  }

  private static void applyUntilFailure(StateStore store, List<StateModel> modelBySavepoint)
      throws IOException {
    for (int i = 0; i < 10_000; i++) {
      StateModel model = modelBySavepoint.getLast().copy();
      List<StateChange> changes = model.drawChanges(15);
      modelBySavepoint.add(model);
      store.apply(changes, encodeSavepoint(modelBySavepoint.size() - 1));
    }
  }

  private static StateKey createKey(int number) {
    return new StateKey(ByteString.copyFromUtf8("key" + number));
  }

  private static byte[] encodeSavepoint(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
