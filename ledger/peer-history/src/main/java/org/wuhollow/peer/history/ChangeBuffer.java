package org.wuhollow.peer.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.WriteBatch;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * The changes of a {@link StoreBatch}, in one array. An object for each would cost several cache
 * misses, in the sort and again in the encoding.
 *
 * <pre>
 * change := key, long start_version, long end_version, bytes value
 * </pre>
 *
 * A change with an end version removes its key, which is that of an open entry, and adds the closed
 * entry. Any other sets its key.
 */
final class ChangeBuffer {
  static final long NO_VERSION = -1;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The closed entries of one window. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Window(byte[] prefix, WriteBatchEncoder records) {}

  private final ByteWriter data = new ByteWriter(1 << 12);
  private long[] keys = new long[1 << 6];
  private int changeCount;
  private int keyOffset;

  /** The caller writes the key to the result, and then calls {@link #endChange}. */
  ByteWriter startChange() {
    keyOffset = data.size();
    return data;
  }

  /**
   * The stored value is {@code startVersion}, unless that is {@link #NO_VERSION}, and the payload.
   */
  void endChange(long startVersion, long endVersion, byte[] payload) {
    if (changeCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * changeCount);
    }
    keys[changeCount++] = KeySorter.packKey(keyOffset, data.size() - keyOffset);
    data.writeLong(startVersion).writeLong(endVersion);
    if (startVersion == NO_VERSION) {
      data.writeBytes(payload);
    } else {
      int versionBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(startVersion | 1), 7);
      data.writeUvarint(versionBytes + payload.length).writeUvarint(startVersion).writeRaw(payload);
    }
  }

  /** Returns the net change of each key. RocksDB inserts ascending keys faster. */
  WriteBatch encodeWrites(Runnable yieldPoint) {
    byte[] bytes = data.getArray();
    KeySorter.sortKeys(bytes, keys, changeCount);
    var records = new WriteBatchEncoder(data.size());
    Map<Long, Window> windowsById = new TreeMap<>();
    int firstIndex = 0;
    for (int index = 0; index < changeCount; index++) {
      if (index % StoreBatch.YIELD_INTERVAL_WRITES == 0) {
        yieldPoint.run();
      }
      writeClosedEntry(keys[index], windowsById);
      if (index + 1 == changeCount || !areEqual(bytes, keys[index], keys[index + 1])) {
        writeNetChange(keys[firstIndex], keys[index], records);
        firstIndex = index + 1;
      }
    }
    List<WriteBatchEncoder> parts = new ArrayList<>();
    windowsById.values().forEach(window -> parts.add(window.records()));
    parts.add(records);
    return WriteBatchEncoder.joinParts(parts);
  }

  private void writeClosedEntry(long key, Map<Long, Window> windowsById) {
    long startVersion = readVersion(key, 0);
    long endVersion = readVersion(key, Long.BYTES);
    if (endVersion == NO_VERSION || startVersion >= endVersion) {
      return;
    }
    Window window =
        windowsById.computeIfAbsent(
            StoreKeys.findWindowId(startVersion, endVersion),
            id -> new Window(StoreKeys.createWindowPrefix(id), new WriteBatchEncoder(1 << 12)));
    int logicalLength = KeySorter.getLength(key) - 1;
    copyValue(
        key,
        window
            .records()
            .startRecord(WriteBatchEncoder.PUT, window.prefix().length + logicalLength + Long.BYTES)
            .writeRaw(window.prefix())
            .writeRaw(data.getArray(), KeySorter.getOffset(key) + 1, logicalLength)
            .writeLong(endVersion));
  }

  private void writeNetChange(long firstKey, long lastKey, WriteBatchEncoder records) {
    boolean wasStored = readVersion(firstKey, Long.BYTES) != NO_VERSION;
    boolean isRemoved = readVersion(lastKey, Long.BYTES) != NO_VERSION;
    // A single delete vanishes when it meets its put, whereas plain ones would pile up in the
    // range of a short-lived term and slow its reports. It allows only one put per delete.
    if (wasStored && data.getArray()[KeySorter.getOffset(lastKey) + 1] == StoreKeys.TERM) {
      var _ = startRecord(WriteBatchEncoder.SINGLE_DELETE, lastKey, records);
    } else if (wasStored && isRemoved) {
      var _ = startRecord(WriteBatchEncoder.DELETE, lastKey, records);
    }
    if (!isRemoved) {
      copyValue(lastKey, startRecord(WriteBatchEncoder.PUT, lastKey, records));
    }
  }

  private ByteWriter startRecord(byte type, long key, WriteBatchEncoder records) {
    return records
        .startRecord(type, KeySorter.getLength(key))
        .writeRaw(data.getArray(), KeySorter.getOffset(key), KeySorter.getLength(key));
  }

  private void copyValue(long key, ByteWriter output) {
    int start = getEnd(key) + 2 * Long.BYTES;
    var reader = new ByteReader(data.getArray(), start, data.size());
    int length = reader.readCount();
    output.writeRaw(data.getArray(), start, reader.getPosition() + length);
  }

  private long readVersion(long key, int offset) {
    return (long) LONG.get(data.getArray(), getEnd(key) + offset);
  }

  private static int getEnd(long key) {
    return KeySorter.getOffset(key) + KeySorter.getLength(key);
  }

  private static boolean areEqual(byte[] bytes, long key, long other) {
    return Arrays.equals(
        bytes,
        KeySorter.getOffset(key),
        getEnd(key),
        bytes,
        KeySorter.getOffset(other),
        getEnd(other));
  }
}
