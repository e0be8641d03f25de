package org.wuhollow.contract.testing;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.StateReader;

/** One contract's state in a sorted map. */
final class MemoryState implements StateReader {
  private final NavigableMap<byte[], Row> rows = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public @Nullable Row get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    SortedMap<byte[], Row> range =
        endKey.length == 0 ? rows.tailMap(startKey) : rows.subMap(startKey, endKey);
    return range.values().stream().limit(rowLimit).toList();
  }

  /** Applies a change that was simulated against the current state, so it cannot conflict. */
  void apply(byte[] key, Change change, long version) {
    Row old = rows.getOrDefault(key, new Row(key, 0, List.of(), new byte[0]));
    switch (change) {
      case Change.Write write ->
          rows.put(
              key,
              new Row(
                  key,
                  version,
                  Objects.requireNonNullElse(write.guards(), old.guards()),
                  write.value()));
      case Change.Delete unused -> rows.remove(key);
      case Change.Add add -> {
        long sum =
            IntegerValues.decode(old.value())
                + add.deltas().stream().mapToLong(Change.Delta::amount).sum();
        rows.put(key, new Row(key, version, old.guards(), IntegerValues.encode(sum)));
      }
    }
  }
}
