package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Counts the work that a range causes in the real store, beside its charge to the read budget. */
class DeletedKeysTest {
  private static final int KEY_COUNT = 100_000;
  private static final int ROW_LIMIT = 10_000;

  private final StateOverlay overlay = new StateOverlay();
  private StateStore store;
  private int height;
  private int scanCount;
  private int passedKeyCount;

  @BeforeEach
  void openStore() throws IOException {
    store =
        new SortedRunStateStoreFactory(
                new InMemoryFileSystem(), Path.of("/state"), 1L << 30, 1L << 30, bytes -> bytes[0])
            .create(_ -> {}, new byte[1]);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void repeatedScanDoesNotPassOverDeletedKeys() throws IOException {
    commitChanges(IntStream.range(0, KEY_COUNT), true);

    commitScan(0, KEY_COUNT);
    assertThat(passedKeyCount).isEqualTo(KEY_COUNT);
    commitScan(0, KEY_COUNT);
    assertThat(scanCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 33, 50, 300, 5_000})
  void rowsAmongDeletedKeysAreChargedForAllThatARepeatedScanPassesOver(int rowDistance)
      throws IOException {
    commitChanges(IntStream.range(0, KEY_COUNT), true);
    commitScan(0, KEY_COUNT);
    commitChanges(IntStream.range(0, KEY_COUNT / rowDistance).map(i -> i * rowDistance), false);
    commitScan(0, KEY_COUNT);

    int rowCount = commitScan(0, KEY_COUNT);
    assertThat(passedKeyCount).isLessThanOrEqualTo(36 * rowCount);
    assertThat(scanCount).isLessThanOrEqualTo(2 + rowCount / 8);
  }

  @Test
  void keysThatAreDeletedAfterAScanAreNotPassedOverAgain() throws IOException {
    commitChanges(IntStream.range(0, KEY_COUNT), false);
    commitScan(0, KEY_COUNT);
    commitChanges(IntStream.range(0, KEY_COUNT), true);
    commitScan(0, KEY_COUNT);

    commitScan(0, KEY_COUNT);
    assertThat(scanCount).isZero();
  }

  @Test
  void gapsBetweenManyIntervalsOfDeletedKeysCostNoRepeatedSeeks() throws IOException {
    commitChanges(IntStream.range(0, KEY_COUNT).filter(i -> i % 500 < 400), true);
    for (int start = 0; start < KEY_COUNT; start += 500) {
      scanRange(start, start + 400);
    }
    commitScan(0, KEY_COUNT);

    commitScan(0, KEY_COUNT);
    assertThat(scanCount).isLessThanOrEqualTo(1);
  }

  private void commitChanges(IntStream numbers, boolean isDeletion) throws IOException {
    var keys = new ProbeBatch();
    for (int number : numbers.toArray()) {
      byte[] key = createKey(number).toByteArray();
      int index = keys.addStateKey(key, 0, key.length);
      int changeIndex = overlay.startChange(keys, index, StateOverlay.hashKey(keys, index));
      if (isDeletion) {
        overlay.getChanges().setDeleted(changeIndex);
      } else {
        overlay
            .getChanges()
            .setInteger(changeIndex, Versions.of(height + 1, 0), OrganizationSet.EMPTY, 0);
      }
      overlay.finishChange(changeIndex);
    }
    commitBlock();
  }

  private int commitScan(int startNumber, int endNumber) throws IOException {
    int rowCount = scanRange(startNumber, endNumber);
    commitBlock();
    return rowCount;
  }

  /** Compares the validator's digest with the store's rows, and returns their number. */
  private int scanRange(int startNumber, int endNumber) {
    scanCount = 0;
    passedKeyCount = 0;
    ByteString startKey = createKey(startNumber);
    ByteString endKey = createKey(endNumber);
    try (StateSnapshot snapshot = new CountingSnapshot(store.createSnapshot())) {
      var expected = new RangeHasher();
      List<StateRow> rows = snapshot.scan(startKey, endKey, ROW_LIMIT);
      rows.forEach(row -> expected.addRow(row.stateKey(), row.entry().version()));
      assertThat(overlay.hashRange(snapshot, startKey, endKey, ROW_LIMIT, new ReadBudget(42_768)))
          .isEqualTo(expected.finish());
      return rows.size();
    }
  }

  private void commitBlock() throws IOException {
    store.apply(overlay.finishBlock(++height), new byte[] {(byte) height});
    overlay.raiseFloor(height);
  }

  private static ByteString createKey(int number) {
    return TestTransaction.createKey(String.format(Locale.ROOT, "open/%06d", number));
  }

  private final class CountingSnapshot implements StateSnapshot {
    private final StateSnapshot snapshot;

    CountingSnapshot(StateSnapshot snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public ScanExtent scanMetadata(
        ByteString startKey, ByteString endKey, int rowLimit, ProbeBatch rows) {
      ScanExtent extent = snapshot.scanMetadata(startKey, endKey, rowLimit, rows);
      scanCount++;
      passedKeyCount += extent.deletedCount();
      return extent;
    }

    @Override
    public @Nullable StateEntry get(StateKey key) {
      return snapshot.get(key);
    }

    @Override
    public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
      return snapshot.scan(startKey, endKey, rowLimit);
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }
}
