package org.wuhollow.peer.history;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Changes that a store applies atomically. Its reads show them, on top of a snapshot. */
final class StoreBatch {
  static final int YIELD_INTERVAL_WRITES = 64;

  private static final int MAX_PREFETCH_KEY_COUNT = 256;

  /** The net change of a key, which alone decides equality. */
  private static final class Write implements Comparable<Write> {
    private final byte[] key;
    private boolean wasStored;
    private boolean isChanged;
    private byte @Nullable [] value;

    Write(byte[] key) {
      this.key = key;
    }

    /** Keeps a hash map fast among keys whose hashes collide. */
    @Override
    public int compareTo(Write other) {
      return Arrays.compareUnsigned(key, other.key);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Write write && Arrays.equals(key, write.key);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(key);
    }
  }

  private final StoreSnapshot snapshot;
  private final Runnable yieldPoint;
  private final List<Write> writes = new ArrayList<>();

  /** Also has the entries that were only prefetched. */
  private final Map<Write, Write> openEntries = new HashMap<>();

  private int writeCount;

  StoreBatch(StoreSnapshot snapshot, Runnable yieldPoint) {
    this.snapshot = snapshot;
    this.yieldPoint = yieldPoint;
  }

  StoreSnapshot getSnapshot() {
    return snapshot;
  }

  /** {@code key} must not be that of an open entry. */
  void putValue(byte[] key, byte[] value) {
    setValue(new Write(key), value);
  }

  void prefetchOpenEntries(List<byte[]> logicalKeys) {
    byte[][] sortedKeys = logicalKeys.stream().map(StoreKeys::createOpenKey).toArray(byte[][]::new);
    KeySorter.sortItems(sortedKeys, key -> key);
    for (List<byte[]> keys : Lists.partition(Arrays.asList(sortedKeys), MAX_PREFETCH_KEY_COUNT)) {
      yieldPoint.run();
      snapshot.prefetchValues(
          keys,
          (key, value) -> {
            var write = new Write(key);
            write.value = value;
            openEntries.putIfAbsent(write, write);
          });
    }
  }

  @Nullable TemporalEntry findOpenEntry(byte[] logicalKey) {
    byte[] key = StoreKeys.createOpenKey(logicalKey);
    Write write = openEntries.get(new Write(key));
    byte[] value = write == null ? snapshot.findValue(key) : write.value;
    return value == null ? null : TemporalEntry.decode(logicalKey, value);
  }

  /** The key must have no open entry. */
  void openEntry(TemporalEntry entry) {
    setValue(getOpenWrite(entry), entry.encodeValue());
  }

  void closeEntry(TemporalEntry entry, long endVersion) {
    Write write = getOpenWrite(entry);
    write.wasStored |= !write.isChanged;
    setValue(write, null);
    if (entry.startVersion() < endVersion) {
      putValue(
          StoreKeys.createClosedKey(entry.logicalKey(), entry.startVersion(), endVersion),
          entry.encodeValue());
    }
  }

  /** {@code current} is the open entry of the same key, if it has one. */
  void replaceEntry(@Nullable TemporalEntry current, TemporalEntry next) {
    if (current != null) {
      closeEntry(current, next.startVersion());
    }
    openEntry(next);
  }

  void addWritesTo(WriteBatch output) throws RocksDBException {
    // RocksDB inserts ascending keys faster.
    Write[] sortedWrites = writes.toArray(Write[]::new);
    KeySorter.sortItems(sortedWrites, write -> write.key);
    for (Write write : sortedWrites) {
      countWrite();
      // A single delete vanishes when it meets its put, whereas plain ones would pile up in the
      // range of a short-lived term and slow its reports. It allows only one put per delete.
      if (write.wasStored && write.key[1] == StoreKeys.TERM) {
        output.singleDelete(write.key);
      } else if (write.wasStored && write.value == null) {
        output.delete(write.key);
      }
      if (write.value != null) {
        output.put(write.key, write.value);
      }
    }
  }

  private Write getOpenWrite(TemporalEntry entry) {
    return openEntries.computeIfAbsent(
        new Write(StoreKeys.createOpenKey(entry.logicalKey())), write -> write);
  }

  private void setValue(Write write, byte @Nullable [] value) {
    countWrite();
    write.value = value;
    if (!write.isChanged) {
      write.isChanged = true;
      writes.add(write);
    }
  }

  private void countWrite() {
    if (++writeCount % YIELD_INTERVAL_WRITES == 0) {
      yieldPoint.run();
    }
  }
}
