package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.KeyBatch;
import org.wuhollow.peer.state.StateKey;

/**
 * The current rows of the key intervals that one block has scanned. Deleted keys cost time but no
 * read budget, and with this cache a block passes over each of them at most once.
 */
final class RangeCache {
  record Row(long version, int valueBytes) {}

  /** Half-open intervals that neither overlap nor touch. */
  private final NavigableMap<ByteString, ByteString> endKeyByStartKey =
      new TreeMap<>(StateKeys::compare);

  private final NavigableMap<StateKey, Row> rows = new TreeMap<>();

  /** Returns the end of the interval that contains {@code key}, or null if none does. */
  @Nullable ByteString findCachedEnd(ByteString key) {
    Map.Entry<ByteString, ByteString> interval = endKeyByStartKey.floorEntry(key);
    return interval != null && StateKeys.compare(key, interval.getValue()) < 0
        ? interval.getValue()
        : null;
  }

  @Nullable ByteString findNextStart(ByteString key) {
    return endKeyByStartKey.higherKey(key);
  }

  /** Adds an interval that overlaps no other. The caller then puts its rows. */
  void addInterval(ByteString startKey, ByteString endKey) {
    Map.Entry<ByteString, ByteString> previous = endKeyByStartKey.lowerEntry(startKey);
    endKeyByStartKey.put(
        previous != null && previous.getValue().equals(startKey) ? previous.getKey() : startKey,
        Objects.requireNonNullElse(endKeyByStartKey.remove(endKey), endKey));
  }

  void putRow(KeyBatch keys, int index) {
    var key = new StateKey(keys.copyKey(index));
    if (keys.getVersion(index) == Versions.ABSENT) {
      rows.remove(key);
    } else {
      rows.put(key, new Row(keys.getVersion(index), keys.getValueLength(index)));
    }
  }

  SortedMap<StateKey, Row> getRows(ByteString startKey, ByteString endKey) {
    return rows.subMap(new StateKey(startKey), new StateKey(endKey));
  }
}
