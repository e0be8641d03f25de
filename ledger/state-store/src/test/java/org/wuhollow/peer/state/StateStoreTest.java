package org.wuhollow.peer.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.storage.LocalFileSystem;

/** What the state store promises to its callers. */
class StateStoreTest {
  private record Reader(StateSnapshot snapshot, StateModel expected) {}

  private final Random random = new Random(1);
  private final StateModel model = new StateModel(random);
  @TempDir private Path directory;

  @Test
  void snapshotsKeepTheirContentAcrossChangesFlushesAndRestarts() throws IOException {
    StateStoreFactory factory = createFilledStore();

    for (byte restart = 1; restart <= 3; restart++) {
      try (StateStore store = factory.open().orElseThrow()) {
        assertThat(store.getSavepoint()).isEqualTo(model.getSavepoint());
        changeAndRead(store);
        assertThat(store.getSavepoint()).isEqualTo(model.getSavepoint());
      }
    }
  }

  @Test
  void readersOnOtherThreadsSeeTheirSnapshotsWhileTheWriterContinues() throws Exception {
    try (StateStore store = createFilledStore().open().orElseThrow();
        ExecutorService pool = Executors.newFixedThreadPool(3)) {
      List<Future<?>> reads = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        model.applyBlock(store, 5);
        if (i % 10 == 0) {
          var reader = new Reader(store.createSnapshot(), model.copy());
          reads.add(pool.submit(() -> checkAndClose(reader)));
        }
      }
      for (Future<?> read : reads) {
        read.get();
      }
    }
  }

  @Test
  void savepointWithoutChangesSurvivesRestart() throws IOException {
    StateStoreFactory factory = StateModel.createFactory(LocalFileSystem.INSTANCE, directory);
    try (StateStore store = factory.create(_ -> {}, model.getSavepoint())) {
      model.applyBlock(store, 0);
    }
    try (StateStore store = factory.open().orElseThrow()) {
      assertThat(store.getSavepoint()).isEqualTo(StateModel.encodeSavepoint(1));
      checkAndClose(new Reader(store.createSnapshot(), model));
    }
  }

  @Test
  void missingIncompleteAndDiscardedStoresAreNotOpened() throws IOException {
    assertThat(StateModel.createFactory(LocalFileSystem.INSTANCE, directory).open()).isEmpty();
    StateStoreFactory factory = createFilledStore();
    try (StateStore store = factory.open().orElseThrow()) {
      factory.discard();
      model.applyBlock(store, 5);
    }
    assertThat(factory.open()).isEmpty();
    StateStoreFactory.RowSource failingSource =
        sink -> {
          model.writeRows(sink);
          throw new IOException("wrong hash");
        };
    assertThatThrownBy(() -> factory.create(failingSource, model.getSavepoint()))
        .hasMessage("wrong hash");
    assertThat(factory.open()).isEmpty();
  }

  @Test
  void tablesOfManyBlocksAnswerEveryRead() throws IOException {
    model.drawChanges(30_000);
    var factory =
        new SortedRunStateStoreFactory(
            LocalFileSystem.INSTANCE, directory, 16 << 20, 1 << 30, StateModel::decodeSavepoint);
    try (StateStore store = factory.create(model::writeRows, model.getSavepoint())) {
      for (int i = 1; i <= 300; i++) {
        model.applyBlock(store, 300);
        if (i % 60 == 0) {
          checkAndClose(new Reader(store.createSnapshot(), model));
        }
      }
    }
  }

  @Test
  void changesAboveAHeightAreListedWholeOrRefused() throws IOException {
    int maxRangeBlocks = 0;
    try (StateStore store = createFilledStore().open().orElseThrow()) {
      for (int i = 0; i < 400; i++) {
        model.applyBlock(store, 10);
        try (StateSnapshot snapshot = store.createSnapshot()) {
          long minHeight = snapshot.getMinBaseHeight();
          model.assertChangesAbove(snapshot, minHeight);
          model.assertChangesAbove(snapshot, random.nextLong(minHeight, model.getHeight() + 1));
          assertThatThrownBy(() -> model.assertChangesAbove(snapshot, minHeight - 1))
              .isInstanceOf(IllegalArgumentException.class);
          maxRangeBlocks = Math.max(maxRangeBlocks, (int) (model.getHeight() - minHeight));
        }
      }
    }
    assertThat(maxRangeBlocks).isBetween(10, 399);
  }

  @Test
  void changedRowsAdvanceAStoreFromAnyHeightAtOrAboveTheirBase(@TempDir Path otherDirectory)
      throws IOException {
    StateStoreFactory otherFactory =
        StateModel.createFactory(LocalFileSystem.INSTANCE, otherDirectory);
    try (StateStore source = createFilledStore().open().orElseThrow()) {
      long baseHeight = model.getHeight();
      try (StateStore target = otherFactory.create(model::writeRows, model.getSavepoint())) {
        ChangeBatch changes = model.drawChanges(30);
        source.apply(changes, model.getSavepoint());
        target.apply(changes, model.getSavepoint());
      }
      model.applyBlock(source, 200);
      try (StateSnapshot snapshot = source.createSnapshot();
          StateStore target = otherFactory.open().orElseThrow()) {
        target.applyRows(
            sink ->
                snapshot.visitRows(
                    baseHeight,
                    StateModel.FIRST_KEY,
                    row -> {
                      sink.addEncodedRow(row);
                      return true;
                    }),
            230,
            model.getSavepoint());
      }
    }
    try (StateStore target = otherFactory.open().orElseThrow()) {
      assertThat(target.getSavepoint()).isEqualTo(model.getSavepoint());
      checkAndClose(new Reader(target.createSnapshot(), model));
    }
  }

  /** A read of a mapped page beyond the end of its file fails like one on a bad disk. */
  @Test
  void readErrorInAMappedTableIsReportedAsDamage() throws IOException {
    StateStoreFactory factory = createFilledStore();
    assertThatThrownBy(
            () -> {
              try (StateStore store = factory.open().orElseThrow()) {
                checkAndClose(new Reader(store.createSnapshot(), model));
                for (String name : LocalFileSystem.INSTANCE.listNames(directory)) {
                  Files.write(directory.resolve(name), new byte[0]);
                }
                checkAndClose(new Reader(store.createSnapshot(), model));
              }
            })
        .isInstanceOf(StateDamagedException.class);
    assertThat(factory.open()).isEmpty();
  }

  @Test
  void damageThatNoCallReadsFailsALaterCommit() throws IOException {
    StateStoreFactory factory = createFilledStore();
    Path table = directory.resolve("1.values");
    byte[] content = Files.readAllBytes(table);
    content[content.length - 1] ^= 1;
    Files.write(table, content);

    try (StateStore store = factory.open().orElseThrow()) {
      assertThatThrownBy(
              () -> {
                for (int attempt = 0; attempt < 6_000; attempt++) {
                  model.applyBlock(store, 0);
                  Thread.sleep(10);
                }
              })
          .isInstanceOf(StateDamagedException.class);
    }
  }

  @Test
  void flippedBitInTableIsReportedOrHarmless() throws IOException {
    int detectedCount = 0;
    StateStoreFactory factory = createFilledStore();
    List<Path> tables;
    try (Stream<Path> files = Files.list(directory)) {
      tables =
          files.filter(file -> file.toString().matches(".*\\.(keys|values)")).sorted().toList();
    }
    for (int trial = 0; trial < 40; trial++) {
      Path table = tables.get(random.nextInt(tables.size()));
      byte[] original = Files.readAllBytes(table);
      byte[] damaged = original.clone();
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
      Files.write(table, damaged);
      detectedCount += isDamageDetected(factory) ? 1 : 0;
      Files.write(table, original);
    }
    assertThat(detectedCount).isGreaterThan(20);
  }

  private boolean isDamageDetected(StateStoreFactory factory) throws IOException {
    try (StateStore store = factory.open().orElse(null)) {
      if (store != null) {
        checkAndClose(new Reader(store.createSnapshot(), model));
      }
      return store == null;
    } catch (StateDamagedException e) {
      return true;
    }
  }

  private StateStoreFactory createFilledStore() throws IOException {
    model.drawChanges(1_000);
    StateStoreFactory factory = StateModel.createFactory(LocalFileSystem.INSTANCE, directory);
    factory.create(model::writeRows, model.getSavepoint()).close();
    return factory;
  }

  private void changeAndRead(StateStore store) throws IOException {
    var oldest = new Reader(store.createSnapshot(), model.copy());
    List<Reader> readers = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      model.applyBlock(store, random.nextInt(20));
      if (random.nextInt(20) == 0) {
        store.startFlush();
      }
      readers.add(new Reader(store.createSnapshot(), model.copy()));
      if (readers.size() > 4) {
        readers.remove(random.nextInt(readers.size())).snapshot().close();
      }
      readers.forEach(reader -> reader.expected().assertRandomReads(reader.snapshot()));
    }
    readers.add(oldest);
    readers.forEach(StateStoreTest::checkAndClose);
  }

  private static void checkAndClose(Reader reader) {
    try (StateSnapshot snapshot = reader.snapshot()) {
      reader.expected().assertAllRows(snapshot);
    }
  }
}
