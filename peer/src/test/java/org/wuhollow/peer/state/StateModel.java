package org.wuhollow.peer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.StateKeys;

/** The expected content of a store, with seeded changes whose keys share and extend prefixes. */
public final class StateModel {
  private static final byte[] KEY_ALPHABET = {0, 1, 'a', (byte) 0x80, (byte) 0xff};
  private static final ByteString FIRST_KEY = ByteString.copyFrom(new byte[1]);
  private static final ByteString END_KEY = StateKeys.createUpperBound(0xff);

  private final Random random;
  private final NavigableMap<ByteString, StateEntry> rows = new TreeMap<>(StateKeys::compare);
  private long version;

  public StateModel(Random random) {
    this.random = random;
  }

  public StateModel copy() {
    StateModel copy = new StateModel(random);
    copy.rows.putAll(rows);
    copy.version = version;
    return copy;
  }

  public void writeRows(StateStoreFactory.RowSink sink) {
    rows.forEach(sink::addRow);
  }

  /** Draws changes, a quarter of them deletes, and applies them to this model. */
  public List<StateChange> drawChanges(int count) {
    List<StateChange> changes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ByteString key = drawKey();
      StateEntry entry = random.nextInt(4) == 0 ? null : drawEntry();
      rows.compute(key, (_, _) -> entry);
      changes.add(new StateChange(new StateKey(key), entry));
    }
    return changes;
  }

  public void assertRandomReads(StateSnapshot snapshot) {
    List<ByteString> keys = Stream.generate(this::drawKey).limit(8).toList();
    assertThat(snapshot.get(new StateKey(keys.getFirst()))).isEqualTo(rows.get(keys.getFirst()));
    assertThat(snapshot.getAll(keys.stream().map(StateKey::new).toList()))
        .isEqualTo(keys.stream().map(rows::get).toArray());
    assertRange(snapshot, drawKey(), drawKey(), random.nextInt(40));
  }

  public void assertAllRows(StateSnapshot snapshot) {
    assertRange(snapshot, FIRST_KEY, END_KEY, Integer.MAX_VALUE);
    rows.forEach((key, entry) -> assertThat(snapshot.get(new StateKey(key))).isEqualTo(entry));
  }

  private void assertRange(StateSnapshot snapshot, ByteString start, ByteString end, int rowLimit) {
    assertThat(snapshot.scan(start, end, rowLimit))
        .isEqualTo(
            rows.tailMap(start).entrySet().stream()
                .takeWhile(row -> StateKeys.compare(row.getKey(), end) < 0)
                .limit(rowLimit)
                .map(row -> new StateRow(row.getKey(), row.getValue()))
                .toList());
  }

  private ByteString drawKey() {
    byte[] key = new byte[random.nextInt(50) == 0 ? 513 : 1 + random.nextInt(5)];
    for (int i = Math.max(0, key.length - 5); i < key.length; i++) {
      key[i] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
    }
    return ByteString.copyFrom(key);
  }

  private StateEntry drawEntry() {
    byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 20_000 : 40)];
    random.nextBytes(value);
    OrganizationSet guards =
        random.nextBoolean() ? OrganizationSet.EMPTY : OrganizationSet.of(3, Integer.MAX_VALUE);
    return new StateEntry(++version, guards, ByteString.copyFrom(value));
  }
}
