package org.wuhollow.peer.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.node.StateStoreKind;
import org.wuhollow.peer.fixture.TestLedger;

/** What every state store promises. */
class StateStoreConformanceTest {
  private record Reader(StateSnapshot snapshot, StateModel expected) {}

  private static final byte[] FIRST_SAVEPOINT = {0};

  private final Random random = new Random(1);
  private final StateModel model = new StateModel(random);
  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void snapshotsKeepTheirContentAcrossChangesFlushesAndRestarts(StateStoreKind kind)
      throws IOException {
    StateStoreFactory factory = createFilledStore(kind);
    byte[] savepoint = FIRST_SAVEPOINT;
    for (byte restart = 1; restart <= 3; restart++) {
      try (StateStore store = factory.open().orElseThrow()) {
        assertThat(store.getSavepoint()).isEqualTo(savepoint);
        savepoint = new byte[] {restart};
        changeAndRead(store, savepoint);
        assertThat(store.getSavepoint()).isEqualTo(savepoint);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void readersOnOtherThreadsSeeTheirSnapshotsWhileTheWriterContinues(StateStoreKind kind)
      throws Exception {
    try (StateStore store = createFilledStore(kind).open().orElseThrow();
        ExecutorService pool = Executors.newFixedThreadPool(3)) {
      List<Future<?>> reads = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        store.apply(model.drawChanges(5), FIRST_SAVEPOINT);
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

  @ParameterizedTest
  @EnumSource
  void savepointWithoutChangesSurvivesRestart(StateStoreKind kind) throws IOException {
    StateStoreFactory factory = TestLedger.createStoreFactory(kind, directory);
    try (StateStore store = factory.create(_ -> {}, FIRST_SAVEPOINT)) {
      store.apply(List.of(), new byte[] {7});
    }
    try (StateStore store = factory.open().orElseThrow()) {
      assertThat(store.getSavepoint()).containsExactly(7);
      checkAndClose(new Reader(store.createSnapshot(), model));
    }
  }

  @ParameterizedTest
  @EnumSource
  void missingIncompleteAndDiscardedStoresAreNotOpened(StateStoreKind kind) throws IOException {
    assertThat(TestLedger.createStoreFactory(kind, directory).open()).isEmpty();
    StateStoreFactory factory = createFilledStore(kind);
    try (StateStore store = factory.open().orElseThrow()) {
      factory.discard();
      store.apply(model.drawChanges(5), FIRST_SAVEPOINT);
    }
    assertThat(factory.open()).isEmpty();
    StateStoreFactory.RowSource failingSource =
        sink -> {
          model.writeRows(sink);
          throw new IOException("wrong hash");
        };
    assertThatThrownBy(() -> factory.create(failingSource, FIRST_SAVEPOINT))
        .hasMessage("wrong hash");
    assertThat(factory.open()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void storeOfTheOtherKindIsIgnoredAndReplaced(StateStoreKind kind) throws IOException {
    StateStoreFactory first = createFilledStore(kind);
    StateStoreKind otherKind = EnumSet.complementOf(EnumSet.of(kind)).iterator().next();
    assertThat(TestLedger.createStoreFactory(otherKind, directory).open()).isEmpty();
    try (StateStore store = createFilledStore(otherKind).open().orElseThrow()) {
      checkAndClose(new Reader(store.createSnapshot(), model));
    }
    assertThat(first.open()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void flippedBitInTableIsReportedOrHarmless(StateStoreKind kind) throws IOException {
    int detectedCount = 0;
    StateStoreFactory factory = createFilledStore(kind);
    List<Path> tables;
    try (Stream<Path> files = Files.list(directory)) {
      tables = files.filter(file -> file.toString().matches(".*\\.(sst|table)")).sorted().toList();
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

  private StateStoreFactory createFilledStore(StateStoreKind kind) throws IOException {
    model.drawChanges(1_000);
    StateStoreFactory factory = TestLedger.createStoreFactory(kind, directory);
    factory.create(model::writeRows, FIRST_SAVEPOINT).close();
    return factory;
  }

  private void changeAndRead(StateStore store, byte[] savepoint) throws IOException {
    var oldest = new Reader(store.createSnapshot(), model.copy());
    List<Reader> readers = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      store.apply(model.drawChanges(random.nextInt(20)), savepoint);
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
    readers.forEach(StateStoreConformanceTest::checkAndClose);
  }

  private static void checkAndClose(Reader reader) {
    try (StateSnapshot snapshot = reader.snapshot()) {
      reader.expected().assertAllRows(snapshot);
    }
  }
}
