package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A lock-free, direct-mapped cache of hot keys that all snapshots of another store share.
 *
 * <p>Each {@link #apply} starts a generation and overwrites the slot of every key that it changes.
 * Invariant: a slot's entry is the key's content from the slot's generation up to the latest
 * complete one. A snapshot therefore uses, and replaces, only slots that are not newer than itself.
 */
public final class CachingStateStore implements StateStore {
  /** Larger values are not cached, which bounds the memory per slot. */
  private static final int MAX_CACHED_VALUE_BYTES = 512;

  /** A null key only records that the slot was invalidated in that generation. */
  private record Slot(@Nullable StateKey key, @Nullable StateEntry entry, long generation) {}

  private final StateStore store;
  private final AtomicReferenceArray<Slot> slots;
  private final int indexShift;
  private long generation;

  /** Rounds {@code slotCount}, which must be at least 2, down to a power of two. */
  public CachingStateStore(StateStore store, int slotCount) {
    this.store = store;
    this.slots = new AtomicReferenceArray<>(Integer.highestOneBit(slotCount));
    this.indexShift = Integer.numberOfLeadingZeros(slots.length()) + 1;
    Slot empty = new Slot(null, null, 0);
    for (int i = 0; i < slots.length(); i++) {
      slots.setPlain(i, empty);
    }
  }

  @Override
  public byte[] getSavepoint() throws IOException {
    return store.getSavepoint();
  }

  @Override
  public void apply(List<StateChange> changes, byte[] savepoint) throws IOException {
    generation++;
    store.apply(changes, savepoint);
    for (StateChange change : changes) {
      slots.setRelease(
          getSlotIndex(change.key()), createSlot(change.key(), change.entry(), generation));
    }
  }

  @Override
  public StateSnapshot createSnapshot() {
    return new CachingSnapshot(store.createSnapshot(), generation);
  }

  @Override
  public void startFlush() throws IOException {
    store.startFlush();
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  private int getSlotIndex(StateKey key) {
    return key.hashCode() >>> indexShift;
  }

  private static Slot createSlot(StateKey key, @Nullable StateEntry entry, long generation) {
    boolean isTooLarge = entry != null && entry.value().size() > MAX_CACHED_VALUE_BYTES;
    return isTooLarge ? new Slot(null, null, generation) : new Slot(key, entry, generation);
  }

  private final class CachingSnapshot implements StateSnapshot {
    private final StateSnapshot snapshot;
    private final long snapshotGeneration;

    CachingSnapshot(StateSnapshot snapshot, long snapshotGeneration) {
      this.snapshot = snapshot;
      this.snapshotGeneration = snapshotGeneration;
    }

    @Override
    public @Nullable StateEntry get(StateKey key) {
      Slot slot = slots.getAcquire(getSlotIndex(key));
      if (isHit(slot, key)) {
        return slot.entry();
      }
      StateEntry entry = snapshot.get(key);
      fillSlot(key, entry);
      return entry;
    }

    @Override
    public @Nullable StateEntry[] getAll(List<StateKey> keys) {
      @Nullable StateEntry[] entries = new StateEntry[keys.size()];
      List<StateKey> missedKeys = new ArrayList<>(keys.size());
      int[] missedIndexes = new int[keys.size()];
      for (int i = 0; i < entries.length; i++) {
        StateKey key = keys.get(i);
        Slot slot = slots.getAcquire(getSlotIndex(key));
        if (isHit(slot, key)) {
          entries[i] = slot.entry();
        } else {
          missedIndexes[missedKeys.size()] = i;
          missedKeys.add(key);
        }
      }
      @Nullable StateEntry[] missedEntries = snapshot.getAll(missedKeys);
      for (int i = 0; i < missedEntries.length; i++) {
        entries[missedIndexes[i]] = missedEntries[i];
        fillSlot(missedKeys.get(i), missedEntries[i]);
      }
      return entries;
    }

    @Override
    public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
      return snapshot.scan(startKey, endKey, rowLimit);
    }

    @Override
    public void visitRows(ByteString startKey, EncodedRowVisitor visitor) {
      snapshot.visitRows(startKey, visitor);
    }

    @Override
    public void close() {
      snapshot.close();
    }

    private boolean isHit(Slot slot, StateKey key) {
      return slot.generation() <= snapshotGeneration && key.equals(slot.key());
    }

    private void fillSlot(StateKey key, @Nullable StateEntry entry) {
      int index = getSlotIndex(key);
      Slot current = slots.getAcquire(index);
      if (current.generation() <= snapshotGeneration) {
        slots.compareAndSet(index, current, createSlot(key, entry, snapshotGeneration));
      }
    }
  }
}
