package org.wuhollow.peer.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/** Changes that a store applies atomically. Its reads show them, on top of a snapshot. */
final class StoreBatch {
  static final int YIELD_INTERVAL_WRITES = 64;

  private static final int MAX_PREFETCH_KEY_COUNT = 256;
  private static final byte[] NO_PAYLOAD = {};

  /** The open entry of a key, which alone decides equality. */
  private static final class Slot implements Comparable<Slot> {
    private final byte[] logicalKey;
    private @Nullable TemporalEntry entry;

    Slot(byte[] logicalKey) {
      this.logicalKey = logicalKey;
    }

    /** Keeps a hash map fast among keys whose hashes collide. */
    @Override
    public int compareTo(Slot other) {
      return Arrays.compareUnsigned(logicalKey, other.logicalKey);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Slot slot && Arrays.equals(logicalKey, slot.logicalKey);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(logicalKey);
    }
  }

  private final StoreSnapshot snapshot;
  private final Runnable yieldPoint;
  private final ChangeBuffer changes = new ChangeBuffer();

  /** The keys that were changed or prefetched, except for terms, which no writer reads. */
  private final Map<Slot, Slot> slots = new HashMap<>();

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
    changes.startChange().writeRaw(key);
    endChange(ChangeBuffer.NO_VERSION, ChangeBuffer.NO_VERSION, value);
  }

  /** {@code entry} must be open in the snapshot, unless this batch has changed its key. */
  void cacheOpenEntry(TemporalEntry entry) {
    var slot = new Slot(entry.logicalKey());
    slot.entry = entry;
    slots.putIfAbsent(slot, slot);
  }

  void prefetchOpenEntries(List<byte[]> logicalKeys) {
    List<byte[]> unknownKeys = new ArrayList<>(logicalKeys.size());
    for (byte[] logicalKey : logicalKeys) {
      if (!slots.containsKey(new Slot(logicalKey))) {
        unknownKeys.add(StoreKeys.createOpenKey(logicalKey));
      }
    }
    // Adjacent keys share the searches of the files' indexes.
    unknownKeys.sort(Arrays::compareUnsigned);
    for (List<byte[]> keys : Lists.partition(unknownKeys, MAX_PREFETCH_KEY_COUNT)) {
      yieldPoint.run();
      snapshot.prefetchValues(
          keys,
          (key, value) ->
              cacheOpenEntry(TemporalEntry.decode(Arrays.copyOfRange(key, 1, key.length), value)));
    }
  }

  @Nullable TemporalEntry findOpenEntry(byte[] logicalKey) {
    Slot slot = slots.get(new Slot(logicalKey));
    if (slot != null) {
      return slot.entry;
    }
    byte[] value = snapshot.findValue(StoreKeys.createOpenKey(logicalKey));
    return value == null ? null : TemporalEntry.decode(logicalKey, value);
  }

  /** The key must have no open entry. */
  void openEntry(TemporalEntry entry) {
    getSlot(entry.logicalKey()).entry = entry;
    addChange(entry, ChangeBuffer.NO_VERSION);
  }

  void closeEntry(TemporalEntry entry, long endVersion) {
    getSlot(entry.logicalKey()).entry = null;
    addChange(entry, endVersion);
  }

  /** {@code current} is the open entry of the same key, if it has one. */
  void replaceEntry(@Nullable TemporalEntry current, TemporalEntry next) {
    if (current != null) {
      addChange(current, next.startVersion());
    }
    openEntry(next);
  }

  /** Opens a term of {@code row}, or closes it unless {@code endVersion} is {@code NO_VERSION}. */
  void changeTerm(String term, TemporalEntry row, long endVersion) {
    StoreKeys.writePart(
            changes.startChange().writeByte(StoreKeys.OPEN).writeByte(StoreKeys.TERM),
            term.getBytes(UTF_8))
        .writeRaw(row.logicalKey(), 1, row.logicalKey().length - 1);
    endChange(row.startVersion(), endVersion, NO_PAYLOAD);
  }

  /** The caller must close the result. */
  WriteBatch encodeWrites() {
    return changes.encodeWrites(yieldPoint);
  }

  private Slot getSlot(byte[] logicalKey) {
    return slots.computeIfAbsent(new Slot(logicalKey), slot -> slot);
  }

  private void addChange(TemporalEntry entry, long endVersion) {
    changes.startChange().writeByte(StoreKeys.OPEN).writeRaw(entry.logicalKey());
    endChange(entry.startVersion(), endVersion, entry.payload());
  }

  private void endChange(long startVersion, long endVersion, byte[] payload) {
    changes.endChange(startVersion, endVersion, payload);
    if (++writeCount % YIELD_INTERVAL_WRITES == 0) {
      yieldPoint.run();
    }
  }
}
