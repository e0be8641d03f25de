package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Changes that a store applies atomically. Its reads show them, on top of a snapshot. */
final class StoreBatch {
  /** The net change of a key. */
  private static final class Write {
    private final boolean wasStored;
    private byte @Nullable [] value;

    Write(boolean wasStored) {
      this.wasStored = wasStored;
    }
  }

  private static final int YIELD_INTERVAL_WRITES = 64;

  private final StoreSnapshot snapshot;
  private final Runnable yieldPoint;
  private int writeCount;

  /** RocksDB inserts ascending keys faster. */
  private final NavigableMap<byte[], Write> writesByKey = new TreeMap<>(Arrays::compareUnsigned);

  private Map<ByteString, byte[]> prefetchedValues = Map.of();

  StoreBatch(StoreSnapshot snapshot, Runnable yieldPoint) {
    this.snapshot = snapshot;
    this.yieldPoint = yieldPoint;
  }

  StoreSnapshot getSnapshot() {
    return snapshot;
  }

  void putValue(byte[] key, byte[] value) {
    countWrite();
    writesByKey.computeIfAbsent(key, _ -> new Write(false)).value = value;
  }

  void prefetchOpenEntries(List<byte[]> logicalKeys) {
    prefetchedValues =
        snapshot.prefetchValues(logicalKeys.stream().map(StoreKeys::createOpenKey).toList());
  }

  @Nullable TemporalEntry findOpenEntry(byte[] logicalKey) {
    byte[] key = StoreKeys.createOpenKey(logicalKey);
    Write write = writesByKey.get(key);
    byte[] value = write == null ? findStoredValue(key) : write.value;
    return value == null ? null : TemporalEntry.decode(logicalKey, value);
  }

  /** The key must have no open entry. */
  void openEntry(TemporalEntry entry) {
    putValue(StoreKeys.createOpenKey(entry.logicalKey()), entry.encodeValue());
  }

  void closeEntry(TemporalEntry entry, long endVersion) {
    writesByKey.computeIfAbsent(StoreKeys.createOpenKey(entry.logicalKey()), _ -> new Write(true))
            .value =
        null;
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

  void addWritesTo(WriteBatch writes) throws RocksDBException {
    for (Map.Entry<byte[], Write> entry : writesByKey.entrySet()) {
      countWrite();
      byte[] key = entry.getKey();
      Write write = entry.getValue();
      // A single delete vanishes when it meets its put, whereas plain ones would pile up in the
      // range of a short-lived term and slow its reports. It allows only one put per delete.
      if (write.wasStored && key[1] == StoreKeys.TERM) {
        writes.singleDelete(key);
      } else if (write.wasStored && write.value == null) {
        writes.delete(key);
      }
      if (write.value != null) {
        writes.put(key, write.value);
      }
    }
  }

  private void countWrite() {
    if (++writeCount % YIELD_INTERVAL_WRITES == 0) {
      yieldPoint.run();
    }
  }

  private byte @Nullable [] findStoredValue(byte[] key) {
    byte[] value = prefetchedValues.get(UnsafeByteOperations.unsafeWrap(key));
    return value == null ? snapshot.findValue(key) : value;
  }
}
