package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateModel;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

class SortedRunStateStoreTest {
  private static final Path DIRECTORY = Path.of("/state");

  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final StateStoreFactory factory = StateModel.createFactory(fileSystem, DIRECTORY);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void powerLossAtAnyOperationLeavesTheStateOfItsSavepoint(long seed) throws IOException {
    Random random = new Random(seed);
    List<StateModel> modelBySavepoint = new ArrayList<>(List.of(new StateModel(random)));
    modelBySavepoint.getFirst().drawChanges(800);
    factory.create(modelBySavepoint.getFirst()::writeRows, StateModel.encodeSavepoint(1)).close();
    int previousSavepoint = 0;
    for (int crash = 0; crash < 40; crash++) {
      try (StateStore store = factory.open().orElseThrow()) {
        int savepoint = (int) StateModel.decodeSavepoint(store.getSavepoint()) - 1;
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
  @Timeout(90)
  void compactionReclaimsDeletedKeys() throws Exception {
    var entry = new StateEntry(1, OrganizationSet.EMPTY, ByteString.copyFrom(new byte[4]));
    try (StateStore store = factory.create(_ -> {}, StateModel.encodeSavepoint(0))) {
      for (int i = 0; i < 5_000; i++) {
        store.apply(
            ChangeBatch.copyOf(List.of(new StateChange(createKey(i), entry))),
            StateModel.encodeSavepoint(0));
      }
      store.startFlush();
      store.apply(
          ChangeBatch.copyOf(
              IntStream.range(0, 5_000)
                  .mapToObj(i -> new StateChange(createKey(i), null))
                  .toList()),
          StateModel.encodeSavepoint(0));
      store.startFlush();
    }
    try (StateStore _ = factory.open().orElseThrow()) {
      while (fileSystem.getUsedBytes() >= 200) {
        Thread.sleep(5);
      }
    }
  }

  @Test
  void repeatedScanDoesNotPassOverDeletedKeys() throws IOException {
    var largeFactory =
        new SortedRunStateStoreFactory(
            fileSystem, DIRECTORY, 1L << 30, 1L << 30, StateModel::decodeSavepoint);
    int deletedCount = 100_000;
    try (StateStore store = largeFactory.create(_ -> {}, StateModel.encodeSavepoint(0))) {
      store.apply(
          ChangeBatch.copyOf(
              IntStream.range(0, deletedCount)
                  .mapToObj(i -> new StateChange(createKey(i), null))
                  .toList()),
          StateModel.encodeSavepoint(1));
      try (StateSnapshot snapshot = store.createSnapshot()) {
        ByteString endKey = StateKeys.createUpperBound(0xff);

        assertThat(measureScanNanos(snapshot, ByteString.EMPTY, endKey))
            .isLessThan(10 * measureScanNanos(snapshot, endKey, endKey));
      }
    }
  }

  /** Returns the least CPU time of several scans, which does not depend on the machine's load. */
  private static long measureScanNanos(
      StateSnapshot snapshot, ByteString startKey, ByteString endKey) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long minNanos = Long.MAX_VALUE;
    for (int i = 0; i < 20; i++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      var _ = snapshot.scan(startKey, endKey, 1);
      minNanos = Math.min(minNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return minNanos;
  }

  @Test
  @Timeout(90)
  void requestFileStartsAMergeThatIsNotDue() throws Exception {
    StateModel model = new StateModel(new Random(1));
    model.drawChanges(800);
    Path requestFile = DIRECTORY.resolve(Compactor.REQUEST_FILE_NAME);
    try (StateStore store = factory.create(model::writeRows, StateModel.encodeSavepoint(0))) {
      fileSystem.openForWriting(requestFile).close();
      store.apply(
          ChangeBatch.copyOf(List.of(new StateChange(createKey(0), null))),
          StateModel.encodeSavepoint(1));
      store.startFlush();
      while (fileSystem.exists(requestFile)) {
        Thread.sleep(5);
      }
    }
    assertThat(
            Manifest.readFile(fileSystem, DIRECTORY.resolve(Manifest.FILE_NAME), Manifest::decode)
                .runs())
        .hasSize(1);
  }

  /** The memtable has 1 MiB, and each block writes one value. */
  @ParameterizedTest
  @CsvSource({"2000, 256, 256", "800, 300, 328"})
  @Timeout(90)
  void memTableIsFlushedEarlyWithEnoughBlocksAndBytes(
      int valueBytes, long minHeight, long maxHeight) throws Exception {
    var largeFactory =
        new SortedRunStateStoreFactory(
            fileSystem, DIRECTORY, 64 << 20, 64 << 20, StateModel::decodeSavepoint);
    var entry = new StateEntry(1, OrganizationSet.EMPTY, ByteString.copyFrom(new byte[valueBytes]));
    try (StateStore store = largeFactory.create(_ -> {}, StateModel.encodeSavepoint(0))) {
      for (int height = 1; height <= 400; height++) {
        store.apply(
            ChangeBatch.copyOf(List.of(new StateChange(createKey(height), entry))),
            StateModel.encodeSavepoint(height));
      }
      while (readDurableHeight() == 0) {
        Thread.sleep(5);
      }
      assertThat(readDurableHeight()).isBetween(minHeight, maxHeight);
    }
  }

  private long readDurableHeight() {
    return StateModel.decodeSavepoint(
        Manifest.readFile(fileSystem, DIRECTORY.resolve(Manifest.FILE_NAME), Manifest::decode)
            .savepoint());
  }

  @Test
  void missingOrTruncatedFileMakesTheStoreAbsent() throws IOException {
    StateModel model = new StateModel(new Random(1));
    model.drawChanges(100);
    for (String name : List.of(Manifest.FILE_NAME, "1.keys", "1.values")) {
      factory.create(model::writeRows, StateModel.encodeSavepoint(0)).close();
      try (FileHandle file = fileSystem.openForWriting(DIRECTORY.resolve(name))) {
        file.truncate(file.getSize() - 1);
      }
      assertThat(factory.open()).isEmpty();
      fileSystem.deleteIfExists(DIRECTORY.resolve(name));
      assertThat(factory.open()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.keys", "1.values"})
  void readErrorInTableHeaderLeadsToRebuild(String fileName, @TempDir Path directory)
      throws IOException {
    FileSystem disk = LocalFileSystem.INSTANCE;
    StateStoreFactory diskFactory = StateModel.createFactory(disk, directory);
    StateModel model = new StateModel(new Random(1));
    model.drawChanges(100);
    diskFactory.create(model::writeRows, StateModel.encodeSavepoint(0)).close();

    FileSystem failingDisk = injectMappingError(disk, directory.resolve(fileName));
    assertThat(StateModel.createFactory(failingDisk, directory).open()).isEmpty();

    try (StateStore store = diskFactory.create(model::writeRows, StateModel.encodeSavepoint(0));
        StateSnapshot snapshot = store.createSnapshot()) {
      model.assertAllRows(snapshot);
    }
  }

  /**
   * Truncates {@code path} once it is mapped, so that a read raises SIGBUS as on a failing disk.
   */
  private static FileSystem injectMappingError(FileSystem disk, Path path) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          if (result instanceof MemorySegment && arguments[0].equals(path)) {
            Files.write(path, new byte[0]);
          }
          return result;
        };
    return (FileSystem)
        Proxy.newProxyInstance(
            FileSystem.class.getClassLoader(), new Class<?>[] {FileSystem.class}, handler);
  }

  @Test
  void mutatedFileGivesTheStoredRowsOrIsDamaged() throws IOException {
    Random random = new Random(1);
    ByteMutator mutator = new ByteMutator(random);
    StateModel model = new StateModel(random);
    model.drawChanges(100);
    int damageCount = 0;
    for (int i = ByteMutator.scaleIterationCount(200); i > 0; i--) {
      factory.create(model::writeRows, StateModel.encodeSavepoint(0)).close();
      Path path =
          DIRECTORY.resolve(
              random.nextInt(4) == 0
                  ? Manifest.FILE_NAME
                  : random.nextBoolean() ? "1.keys" : "1.values");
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
      int offset = random.nextBoolean() ? table.indexOffset() : TableFormat.FILE_HEADER_BYTES;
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
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void mutatedTableWithCorrectChecksumsIsCompactedOrDamaged() throws Exception {
    Random random = new Random(1);
    int iterationCount = ByteMutator.scaleIterationCount(150);
    int damageCount = 0;
    for (int i = 0; i < iterationCount; i++) {
      TableMetadata table = createTable(5);
      int offset = random.nextInt(4) == 0 ? table.indexOffset() : TableFormat.FILE_HEADER_BYTES;
      changeTable(
          table, offset, bytes -> new ByteMutator(random).mutateRange(bytes, 4, bytes.length - 4));
      try {
        compactTable();
        readTable();
      } catch (StateDamagedException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isStrictlyBetween(0, iterationCount);
  }

  private void compactTable() throws IOException, InterruptedException {
    Path requestFile = DIRECTORY.resolve(Compactor.REQUEST_FILE_NAME);
    StateStore store = factory.open().orElseThrow();
    try {
      fileSystem.openForWriting(requestFile).close();
      store.apply(
          ChangeBatch.copyOf(List.of(new StateChange(createKey(2), null))),
          StateModel.encodeSavepoint(1));
      store.startFlush();
      while (fileSystem.exists(requestFile)) {
        Thread.sleep(1);
        // Throws the failure of the compaction.
        store.apply(ChangeBatch.copyOf(List.of()), StateModel.encodeSavepoint(1));
      }
    } finally {
      store.close();
    }
  }

  private TableMetadata createTable(int rowCount) throws IOException {
    var entry =
        new StateEntry(
            1, OrganizationSet.of(1), ByteString.copyFromUtf8("a value outside the key file"));
    factory
        .create(
            sink ->
                IntStream.range(0, rowCount)
                    .forEach(i -> sink.addRow(ByteString.copyFrom(createKey(i).getBytes()), entry)),
            StateModel.encodeSavepoint(0))
        .close();
    return Manifest.readFile(fileSystem, DIRECTORY.resolve(Manifest.FILE_NAME), Manifest::decode)
        .runs()
        .getFirst()
        .tables()
        .getFirst();
  }

  /** Changes the block or index at {@code offset}, and gives it a correct checksum. */
  private void changeTable(TableMetadata table, int offset, Consumer<byte[]> change)
      throws IOException {
    try (FileHandle file = fileSystem.openForWriting(DIRECTORY.resolve("1.keys"))) {
      int length =
          (offset < table.indexOffset() ? table.indexOffset() : table.keyFileBytes()) - offset;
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
      var batch = new ProbeBatch();
      keys.forEach(key -> batch.addStateKey(key.getBytes(), 0, key.getBytes().length));
      snapshot.probe(batch, 0, batch.size());
    }
  }

  private static void applyUntilFailure(StateStore store, List<StateModel> modelBySavepoint)
      throws IOException {
    for (int i = 0; i < 10_000; i++) {
      StateModel model = modelBySavepoint.getLast().copy();

      modelBySavepoint.add(model);
      model.applyBlock(store, 15);
    }
  }

  private static StateKey createKey(int number) {
    return new StateKey(ByteString.copyFromUtf8("key" + number));
  }
}
