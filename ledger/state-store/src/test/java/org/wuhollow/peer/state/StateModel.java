package org.wuhollow.peer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.storage.FileSystem;

/** The expected content of a store, with seeded changes whose keys share and extend prefixes. */
public final class StateModel {
  public static final ByteString FIRST_KEY = ByteString.copyFrom(new byte[1]);
  private static final byte[] KEY_ALPHABET = {0, 1, 'a', (byte) 0x80, (byte) 0xff};
  private static final ByteString END_KEY = StateKeys.createUpperBound(0xff);

  private final Random random;
  private final NavigableMap<ByteString, StateEntry> rows = new TreeMap<>(StateKeys::compare);
  private final NavigableMap<ByteString, Long> changeHeights = new TreeMap<>(StateKeys::compare);
  private long height;

  public StateModel(Random random) {
    this.random = random;
  }

  /** Returns a factory with memtables and tables of 2 KiB. */
  public static StateStoreFactory createFactory(FileSystem fileSystem, Path directory) {
    return new SortedRunStateStoreFactory(
        fileSystem, directory, 128 << 10, 1 << 20, StateModel::decodeSavepoint);
  }

  public static byte[] encodeSavepoint(long height) {
    return ByteBuffer.allocate(Long.BYTES).putLong(height).array();
  }

  public static long decodeSavepoint(byte[] savepoint) {
    return ByteBuffer.wrap(savepoint).getLong();
  }

  public byte[] getSavepoint() {
    return encodeSavepoint(height);
  }

  public long getHeight() {
    return height;
  }

  public StateModel copy() {
    StateModel copy = new StateModel(random);
    copy.rows.putAll(rows);
    copy.changeHeights.putAll(changeHeights);
    copy.height = height;
    return copy;
  }

  public void writeRows(StateStoreFactory.RowSink sink) {
    rows.forEach(sink::addRow);
  }

  /** Draws the next block's changes, a quarter of them deletes, and applies them to this model. */
  public ChangeBatch drawChanges(int count) {
    height++;
    var changes = new ChangeBatch();
    for (int i = 0; i < count; i++) {
      ByteString key = drawKey();
      StateEntry entry = random.nextInt(4) == 0 ? null : drawEntry(Versions.of(height, i));
      rows.compute(key, (_, _) -> entry);
      changeHeights.put(key, height);
      changes.addChange(new StateChange(new StateKey(key), entry));
    }
    return changes;
  }

  /** Applies the next block to this model and to {@code store}. */
  public void applyBlock(StateStore store, int changeCount) throws IOException {
    store.apply(drawChanges(changeCount), getSavepoint());
  }

  public void assertRandomReads(StateSnapshot snapshot) {
    List<ByteString> keys = Stream.generate(this::drawKey).limit(8).toList();
    assertPointReads(snapshot, keys);
    assertRange(snapshot, drawKey(), drawKey(), random.nextInt(40));
  }

  public void assertAllRows(StateSnapshot snapshot) {
    assertRange(snapshot, FIRST_KEY, END_KEY, Integer.MAX_VALUE);
    assertPointReads(snapshot, List.copyOf(changeHeights.keySet()));
  }

  /** Checks that the snapshot lists exactly the keys that changed above {@code baseHeight}. */
  public void assertChangesAbove(StateSnapshot snapshot, long baseHeight) {
    List<ByteString> keys = new ArrayList<>();
    snapshot.visitRows(
        baseHeight,
        FIRST_KEY,
        row -> {
          assertThat(row.isDeleted() ? null : row.copyEntry()).isEqualTo(rows.get(row.copyKey()));
          assertThat(Versions.getHeight(row.decodeVersion()))
              .isEqualTo(changeHeights.get(row.copyKey()));
          return keys.add(row.copyKey());
        });
    assertThat(keys)
        .isEqualTo(
            changeHeights.keySet().stream()
                .filter(key -> changeHeights.get(key) > baseHeight)
                .toList());
  }

  private void assertPointReads(StateSnapshot snapshot, List<ByteString> keys) {
    var batch = new ProbeBatch();
    for (ByteString key : keys) {
      assertThat(snapshot.get(new StateKey(key))).isEqualTo(rows.get(key));
      batch.addStateKey(key.toByteArray(), 0, key.size());
    }
    assertThat(snapshot.getAll(keys)).isEqualTo(keys.stream().map(rows::get).toArray());
    snapshot.probe(batch, 0, batch.size());
    assertMetadata(batch, keys);
  }

  private void assertMetadata(ProbeBatch batch, List<ByteString> expectedKeys) {
    assertThat(IntStream.range(0, batch.size()).mapToObj(batch::copyKey).toList())
        .isEqualTo(expectedKeys);
    var absent = new StateEntry(Versions.ABSENT, OrganizationSet.EMPTY, ByteString.EMPTY);
    for (int i = 0; i < batch.size(); i++) {
      StateEntry expected = rows.getOrDefault(expectedKeys.get(i), absent);
      assertThat(batch.getVersion(i)).isEqualTo(expected.version());
      assertThat(batch.getGuards(i)).isEqualTo(expected.storedGuards());
      assertThat(batch.getValueLength(i)).isEqualTo(expected.value().size());
      if (batch.isInteger(i)) {
        assertThat(batch.getInteger(i)).isEqualTo(IntegerValues.decode(expected.value()));
      }
    }
  }

  private void assertRange(StateSnapshot snapshot, ByteString start, ByteString end, int rowLimit) {
    List<StateRow> expected =
        rows.tailMap(start).entrySet().stream()
            .takeWhile(row -> StateKeys.compare(row.getKey(), end) < 0)
            .limit(rowLimit)
            .map(row -> new StateRow(row.getKey(), row.getValue()))
            .toList();
    assertThat(snapshot.scan(start, end, rowLimit)).isEqualTo(expected);
    var batch = new ProbeBatch();
    ByteString nextKey =
        expected.isEmpty() ? start : StateKeys.createSuccessor(expected.getLast().stateKey());
    assertThat(snapshot.scanMetadata(start, end, rowLimit, batch).endKey())
        .isEqualTo(expected.size() < rowLimit ? end : nextKey);
    assertMetadata(batch, expected.stream().map(StateRow::stateKey).toList());
  }

  private ByteString drawKey() {
    if (random.nextInt(4) == 0) {
      return ByteString.copyFromUtf8(
          "receipt/"
              + random.nextInt(12)
              + "/0000"
              + (random.nextLong(1L << 40) >>> random.nextInt(40)));
    }
    byte[] key = new byte[random.nextInt(50) == 0 ? 513 : 1 + random.nextInt(5)];
    for (int i = Math.max(0, key.length - 5); i < key.length; i++) {
      key[i] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
    }
    return ByteString.copyFrom(key);
  }

  private StateEntry drawEntry(long version) {
    byte[] value =
        new byte
            [random.nextInt(
                random.nextInt(200) == 0 ? 20_000 : random.nextInt(20) == 0 ? 300 : 40)];
    random.nextBytes(value);
    ByteString text =
        ByteString.copyFromUtf8(
            "wheat,US2,site" + random.nextInt(30) + ",".repeat(value.length % 99));
    OrganizationSet guards =
        switch (random.nextInt(20)) {
          case 0 -> OrganizationSet.of(random.ints(random.nextInt(150), 1, 1_000).toArray());
          case 1, 2, 3, 4 -> OrganizationSet.of(3, Integer.MAX_VALUE);
          default -> OrganizationSet.of(random.ints(random.nextInt(3), 1, 15).toArray());
        };
    return new StateEntry(
        version, guards, random.nextInt(3) == 0 ? ByteString.copyFrom(value) : text);
  }
}
