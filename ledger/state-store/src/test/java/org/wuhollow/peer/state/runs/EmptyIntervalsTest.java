package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateModel;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.testsupport.InMemoryFileSystem;

class EmptyIntervalsTest {
  private static final int KEY_COUNT = 20_000;

  private record Version(StateSnapshot snapshot, BitSet presentKeys) {}

  /** All other keys below {@link #KEY_COUNT} are deleted. */
  private final BitSet presentKeys = new BitSet();

  private EmptyIntervals intervals = new EmptyIntervals(1 << 20);
  private int visitedKeyCount;
  private int seekCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void scansOfOldAndNewSnapshotsReturnExactlyTheirRows(long seed) throws IOException {
    var random = new Random(seed);
    List<Version> versions = new ArrayList<>();
    try (StateStore store =
        StateModel.createFactory(new InMemoryFileSystem(), Path.of("/state"))
            .create(_ -> {}, StateModel.encodeSavepoint(0))) {
      for (int height = 1; height <= 150; height++) {
        int first = random.nextInt(4_000);
        boolean isDeletion = random.nextBoolean();
        IntStream keys =
            isDeletion
                ? IntStream.range(first, first + random.nextInt(1, 1_500))
                : IntStream.iterate(first, key -> key + random.nextInt(1, 600)).limit(3);
        store.apply(createChanges(keys, isDeletion), StateModel.encodeSavepoint(height));
        versions.add(new Version(store.createSnapshot(), (BitSet) presentKeys.clone()));
        for (int i = 0; i < 8; i++) {
          assertRandomScan(
              i % 2 == 0 ? versions.getLast() : versions.get(random.nextInt(versions.size())),
              random);
        }
        if (versions.size() > 4) {
          versions.removeFirst().snapshot().close();
        }
      }
      versions.forEach(version -> version.snapshot().close());
    }
  }

  @Test
  void laterVersionsPassOnlyOverKeysThatWereDeletedSince() {
    assertThat(scanAllKeys()).isEmpty();
    assertThat(visitedKeyCount).isEqualTo(KEY_COUNT);

    for (int key = 100; key < KEY_COUNT; key += 1_000) {
      intervals = intervals.createSuccessor(createChanges(IntStream.of(key), false));
      assertThat(scanAllKeys()).containsExactly(key);
      assertThat(visitedKeyCount).isLessThanOrEqualTo(3);

      intervals = intervals.createSuccessor(createChanges(IntStream.of(key), true));
      assertThat(scanAllKeys()).isEmpty();
      assertThat(visitedKeyCount).isLessThanOrEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100, 257, 258, 300, 5_000})
  void repeatedScanCostsAtMostAboutOneSeekForEachRow(int rowDistance) {
    IntStream.range(0, KEY_COUNT).filter(key -> key % rowDistance == 0).forEach(presentKeys::set);
    scanAllKeys();

    assertThat(scanAllKeys()).isEqualTo(presentKeys.stream().boxed().toList());
    assertThat(visitedKeyCount + 256 * (seekCount - 1))
        .isLessThanOrEqualTo(258 * presentKeys.cardinality());
  }

  @Test
  void writesIntoAnIntervalDoNotExceedTheCapacity() {
    intervals = new EmptyIntervals(4_096);
    scanAllKeys();

    for (int key = 0; key < 1_000; key += 10) {
      intervals = intervals.createSuccessor(createChanges(IntStream.of(key), false));
      assertThat(intervals.getSizeBytes()).isLessThanOrEqualTo(4_096);
    }
    assertThat(scanAllKeys()).isEqualTo(presentKeys.stream().boxed().toList());
  }

  private static void assertRandomScan(Version version, Random random) {
    int start = random.nextInt(5_000);
    int end = random.nextInt(6_000);
    int rowLimit = random.nextInt(12);
    assertThat(version.snapshot().scan(encodeKey(start), encodeKey(end), rowLimit))
        .map(row -> row.stateKey())
        .isEqualTo(
            version.presentKeys().stream()
                .filter(key -> key >= start && key < end)
                .limit(rowLimit)
                .mapToObj(EmptyIntervalsTest::encodeKey)
                .toList());
  }

  private ChangeBatch createChanges(IntStream keys, boolean isDeletion) {
    var changes = new ChangeBatch();
    var entry = new StateEntry(Versions.INITIAL, OrganizationSet.EMPTY, ByteString.EMPTY);
    keys.forEach(
        key -> {
          presentKeys.set(key, !isDeletion);
          changes.addChange(
              new StateChange(new StateKey(encodeKey(key)), isDeletion ? null : entry));
        });
    return changes;
  }

  private List<Integer> scanAllKeys() {
    visitedKeyCount = 0;
    seekCount = 0;
    var cursor =
        new PresentRowCursor(
            this::createCursor, intervals, Ints.toByteArray(0), Ints.toByteArray(KEY_COUNT));
    List<Integer> keys = new ArrayList<>();
    for (EncodedRow row; (row = cursor.nextRow()) != null; ) {
      keys.add(Ints.fromByteArray(row.key));
    }
    return keys;
  }

  private MergingCursor createCursor(byte[] startKey) {
    seekCount++;
    var source =
        new Cursor() {
          int nextKey = Ints.fromByteArray(startKey) + (startKey.length > Integer.BYTES ? 1 : 0);

          @Override
          boolean advance() {
            if (nextKey >= KEY_COUNT) {
              return false;
            }
            visitedKeyCount++;
            valueLength = presentKeys.get(nextKey) ? 0 : DELETED;
            setKey(0, Ints.toByteArray(nextKey++), 0, Integer.BYTES);
            return true;
          }
        };
    return new MergingCursor(List.of(source));
  }

  private static ByteString encodeKey(int key) {
    return ByteString.copyFrom(Ints.toByteArray(key));
  }
}
