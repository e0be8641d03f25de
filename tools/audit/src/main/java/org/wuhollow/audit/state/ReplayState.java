package org.wuhollow.audit.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replay: recent changes on the heap, above a {@link RunStore}. The changes are
 * sharded by key range, so the sorted maps stay shallow. Several threads may read it while none
 * changes it.
 */
public final class ReplayState implements StateView {
  private static final StateValue DELETED = new StateValue(0, List.of(), new byte[0]);
  private static final int MAX_SHARD_COUNT = 1 << 16;

  /** Of a cell, its map entry and its value, without the bytes of the key and the value. */
  private static final int CELL_HEAP_BYTES = 160;

  /** Of a row's lengths, version, guards and share of the index. */
  private static final int ROW_OVERHEAD_BYTES = 12;

  /** A key's latest value. A search adds it empty, before the replay reaches the change. */
  private static final class Cell {
    /** Null until the key's first change, and never after it. */
    volatile @Nullable StateValue value;
  }

  /** The result of a search for a key. It stays valid until {@link #flushChanges}. */
  public final class Location {
    private final byte[] stateKey;
    private final NavigableMap<byte[], Cell> shard;

    /** Null if the key had none at the time of the search. */
    private final @Nullable Cell cell;

    /** Meaningful only while the key is unchanged. */
    private final @Nullable StateValue storedValue;

    private Location(byte[] stateKey, boolean mayChange) {
      this.stateKey = stateKey;
      shard = shards.get(findShardIndex(stateKey));
      cell = mayChange ? findOrAddCell() : shard.get(stateKey);
      boolean isChanged = cell != null && cell.value != null;
      storedValue = isChanged ? null : store.findValue(stateKey);
    }

    public @Nullable StateValue getValue() {
      Cell current = cell == null ? shard.get(stateKey) : cell;
      StateValue changed = current == null ? null : current.value;
      StateValue value = changed == null ? storedValue : changed;
      return value == null || value.version() == 0 ? null : value;
    }

    /** Deletes the key if {@code value} is null. */
    public void setValue(@Nullable StateValue value) {
      Cell current = cell == null ? findOrAddCell() : cell;
      StateValue next = value == null ? DELETED : value;
      contentBytes.add(
          (long) next.value().length
              - Objects.requireNonNullElse(current.value, DELETED).value().length);
      current.value = next;
    }

    private Cell findOrAddCell() {
      return shard.computeIfAbsent(
          stateKey,
          _ -> {
            cellCount.increment();
            contentBytes.add(stateKey.length);
            return new Cell();
          });
    }
  }

  private final RunStore store;
  private final LongAdder cellCount = new LongAdder();
  private final LongAdder contentBytes = new LongAdder();
  private final List<NavigableMap<byte[], Cell>> shards = new ArrayList<>();

  /** Of each shard. The first is empty. */
  private byte[][] firstKeys;

  public ReplayState(RunStore store) {
    this.store = store;
    clearChanges();
  }

  public static ReplayState createEmpty() {
    return new ReplayState(new RunStore(null));
  }

  /** Estimates the heap that {@link #flushChanges} would free. */
  public long estimateHeapBytes() {
    return contentBytes.sum() + CELL_HEAP_BYTES * cellCount.sum();
  }

  /** Moves the changes from the heap to the store. No other thread may use the state meanwhile. */
  public void flushChanges() throws IOException {
    store.addChanges(
        new ChangeCursor(new byte[0], shards.size() - 1),
        Math.max(
            RunWriter.MIN_ROW_PAGE_BYTES,
            contentBytes.sum() + ROW_OVERHEAD_BYTES * cellCount.sum()));
    clearChanges();
  }

  public static byte[] buildStateKey(int contractId, byte[] key) {
    byte[] stateKey = new byte[1 + key.length];
    stateKey[0] = (byte) contractId;
    System.arraycopy(key, 0, stateKey, 1, key.length);
    return stateKey;
  }

  /**
   * Any thread may call this while another changes the state.
   *
   * @param mayChange saves a later search if the key is changed, and affects no answer
   */
  public Location locateKey(int contractId, byte[] key, boolean mayChange) {
    return new Location(buildStateKey(contractId, key), mayChange);
  }

  @Override
  public @Nullable StateValue get(int contractId, byte[] key) {
    return locateKey(contractId, key, false).getValue();
  }

  /** Sets a key, or deletes it if {@code value} is null. */
  public void put(int contractId, byte[] key, @Nullable StateValue value) {
    locateKey(contractId, key, true).setValue(value);
  }

  @Override
  public void scan(int contractId, byte[] startKey, byte[] endKey, RowVisitor visitor) {
    scanRange(
        contractId,
        buildStateKey(contractId, startKey),
        endKey.length == 0 ? null : buildStateKey(contractId, endKey),
        visitor);
  }

  @Override
  public void forEachRowInParallel(int contractId, BiConsumer<byte[], StateValue> action) {
    RowVisitor visitor =
        (key, value) -> {
          action.accept(key, value);
          return true;
        };
    IntStream.range(0, firstKeys.length)
        .parallel()
        .forEach(
            i ->
                scanRange(
                    contractId,
                    firstKeys[i],
                    i + 1 < firstKeys.length ? firstKeys[i + 1] : null,
                    visitor));
  }

  /** Hashes the rows of all contracts, on several threads. */
  public RowSum sumRows() {
    var sum = new RowSum();
    IntStream.range(0, firstKeys.length).parallel().forEach(index -> addShardRows(index, sum));
    return sum;
  }

  private void addShardRows(int shardIndex, RowSum sum) {
    byte[] start = firstKeys[shardIndex];
    byte[] end = shardIndex + 1 < firstKeys.length ? firstKeys[shardIndex + 1] : null;
    RowCursor rows =
        RowCursor.merge(new ChangeCursor(start, shardIndex), store.createCursor(start));
    for (StateRow row = rows.readRow();
        row != null && (end == null || Arrays.compareUnsigned(row.key(), end) < 0);
        row = rows.readRow()) {
      if (!row.isDeletion()) {
        sum.addRow(row);
      }
    }
  }

  /** Returns the rows of all contracts from a state key on, and deletions. */
  RowCursor createCursor(byte[] startKey) {
    return RowCursor.merge(
        new ChangeCursor(startKey, shards.size() - 1), store.createCursor(startKey));
  }

  /** Visits a contract's rows between two state keys, of which the second is excluded or null. */
  private void scanRange(int contractId, byte[] start, byte @Nullable [] end, RowVisitor visitor) {
    RowCursor rows =
        RowCursor.merge(
            new ChangeCursor(start, end == null ? shards.size() - 1 : findShardIndex(end)),
            store.createCursor(start));
    for (StateRow row = rows.readRow(); row != null; row = rows.readRow()) {
      byte[] key = row.key();
      int rowContractId = Byte.toUnsignedInt(key[0]);
      if (rowContractId > contractId || (end != null && Arrays.compareUnsigned(key, end) >= 0)) {
        return;
      }
      if (rowContractId == contractId
          && !row.isDeletion()
          && !visitor.visitRow(Arrays.copyOfRange(key, 1, key.length), row.value())) {
        return;
      }
    }
  }

  private void clearChanges() {
    firstKeys =
        Stream.concat(Stream.of(new byte[0]), store.listBoundaryKeys(MAX_SHARD_COUNT).stream())
            .toArray(byte[][]::new);
    shards.clear();
    while (shards.size() < firstKeys.length) {
      shards.add(new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
    }
    cellCount.reset();
    contentBytes.reset();
  }

  private int findShardIndex(byte[] stateKey) {
    int index = Arrays.binarySearch(firstKeys, stateKey, Arrays::compareUnsigned);
    return index >= 0 ? index : -index - 2;
  }

  /** Reads the changes on the heap, deletions included. */
  private final class ChangeCursor implements RowCursor {
    private final int lastShardIndex;
    private int shardIndex;
    private Iterator<Map.Entry<byte[], Cell>> cells;

    ChangeCursor(byte[] startKey, int lastShardIndex) {
      this.lastShardIndex = lastShardIndex;
      shardIndex = findShardIndex(startKey);
      cells = shards.get(shardIndex).tailMap(startKey).entrySet().iterator();
    }

    @Override
    public @Nullable StateRow readRow() {
      while (cells.hasNext() || shardIndex < lastShardIndex) {
        if (!cells.hasNext()) {
          cells = shards.get(++shardIndex).entrySet().iterator();
          continue;
        }
        Map.Entry<byte[], Cell> entry = cells.next();
        StateValue value = entry.getValue().value;
        if (value != null) {
          return new StateRow(entry.getKey(), value);
        }
      }
      return null;
    }
  }
}
