package org.wuhollow.peer.state.runs;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;

/**
 * Recent changes with all their versions, in a few primitive arrays that the garbage collector need
 * not trace. One thread writes. A reader passes the size that the table had at its snapshot, and
 * ignores the versions at or above that offset.
 */
final class MemTable implements SortedKeys.KeyOrder {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int KEY_HEADER_BYTES = Integer.BYTES;
  private static final int VERSION_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int NO_VERSION = -1;
  private static final int TYPICAL_KEY_BYTES = 40;
  private static final int BYTES_PER_KEY = 64;

  /** Each scan may have to skip this many keys that were added after its snapshot. */
  static final int MAX_INVISIBLE_KEYS = 1024;

  /**
   * A key is its length and bytes. A version is the previous one's offset, a length and a value.
   */
  private final byte[] arena;

  private final int[] keyOffsets;
  private final AtomicIntegerArray latestVersionOffsets;

  /**
   * Linear probing. 0 is free; else the key's number plus 1 under {@code slotMask}, and hash bits.
   */
  private final AtomicIntegerArray slots;

  private final int slotMask;
  private final SortedKeys sortedKeys = new SortedKeys(this);
  private int sizeBytes;
  private int keyCount;

  MemTable(int capacityBytes, int minKeyCapacity) {
    int keyCapacity = Math.max(minKeyCapacity, capacityBytes / BYTES_PER_KEY + 1);
    arena = new byte[capacityBytes];
    keyOffsets = new int[keyCapacity];
    latestVersionOffsets = new AtomicIntegerArray(keyCapacity);
    slots = new AtomicIntegerArray(Integer.highestOneBit(3 * keyCapacity));
    slotMask = slots.length() - 1;
  }

  /** Returns an upper bound of the bytes that {@link #put} takes for {@code change}. */
  static int getMaxChangeBytes(StateChange change) {
    StateEntry entry = change.entry();
    return KEY_HEADER_BYTES
        + change.key().getBytes().length
        + VERSION_HEADER_BYTES
        + (entry == null ? 0 : entry.getMaxEncodedBytes());
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  int getKeyCount() {
    return keyCount;
  }

  boolean hasCapacity(int byteCount, int changeCount) {
    return byteCount <= arena.length - sizeBytes && changeCount <= keyOffsets.length - keyCount;
  }

  /** Adds a version of {@code key}. An empty {@code value} is a tombstone. */
  void put(byte[] key, long hash, ByteBuffer value) {
    int slotIndex = findSlot(key, hash);
    int slot = slots.getPlain(slotIndex);
    if (slot != 0) {
      int keyNumber = (slot & slotMask) - 1;
      latestVersionOffsets.setRelease(
          keyNumber, appendVersion(latestVersionOffsets.getPlain(keyNumber), value));
      return;
    }
    keyOffsets[keyCount] = sizeBytes;
    INT.set(arena, sizeBytes, key.length);
    System.arraycopy(key, 0, arena, sizeBytes + KEY_HEADER_BYTES, key.length);
    sizeBytes += KEY_HEADER_BYTES + key.length;
    latestVersionOffsets.setPlain(keyCount, appendVersion(NO_VERSION, value));
    slots.setRelease(slotIndex, ((int) hash & ~slotMask) | ++keyCount);
  }

  /**
   * Returns a copy of the value, which is empty for a tombstone, or null if there is no version.
   */
  byte @Nullable [] find(byte[] key, long hash, int visibleBytes) {
    int keyNumber = (slots.getAcquire(findSlot(key, hash)) & slotMask) - 1;
    // The writer may have given the free slot to another key meanwhile; its versions are invisible.
    int offset = keyNumber < 0 ? NO_VERSION : findVersion(keyNumber, visibleBytes);
    if (offset == NO_VERSION) {
      return null;
    }
    int valueOffset = offset + VERSION_HEADER_BYTES;
    return Arrays.copyOfRange(arena, valueOffset, valueOffset + readInt(offset + Integer.BYTES));
  }

  /** Loads the first slot for {@code hash}, only to bring its cache line in. */
  int touchSlot(long hash) {
    return slots.getPlain((int) (hash >>> Integer.SIZE) & slotMask);
  }

  /** Orders the first {@code visibleKeyCount} keys ahead of the scan or flush that needs them. */
  void sortKeys(int visibleKeyCount) {
    sortedKeys.extendTo(visibleKeyCount);
  }

  /** Returns sorted sequences of the first {@code visibleKeyCount} keys, and of few later ones. */
  List<int[]> listSequences(int visibleKeyCount) {
    List<int[]> sequences = sortedKeys.extendTo(visibleKeyCount);
    int sortedCount = sequences.stream().mapToInt(sequence -> sequence.length).sum();
    if (sortedCount - visibleKeyCount <= MAX_INVISIBLE_KEYS) {
      return sequences;
    }
    return sequences.stream()
        .map(sequence -> Arrays.stream(sequence).filter(n -> n < visibleKeyCount).toArray())
        .toList();
  }

  /** Adds cursors with disjoint keys, which together cover the keys from {@code startKey} on. */
  void addCursors(byte[] startKey, int visibleBytes, List<int[]> sequences, List<Cursor> cursors) {
    for (int[] keyNumbers : sequences) {
      cursors.add(new SequenceCursor(keyNumbers, startKey, visibleBytes));
    }
  }

  /** Returns the index of the key's slot, or of the free slot that ends its probe sequence. */
  private int findSlot(byte[] key, long hash) {
    int index = (int) (hash >>> Integer.SIZE) & slotMask;
    for (int slot; (slot = slots.getAcquire(index)) != 0; index = (index + 1) & slotMask) {
      if (((slot ^ (int) hash) & ~slotMask) == 0
          && compareKey((slot & slotMask) - 1, key, 0, key.length) == 0) {
        break;
      }
    }
    return index;
  }

  private int findVersion(int keyNumber, int visibleBytes) {
    int offset = latestVersionOffsets.getAcquire(keyNumber);
    while (offset >= visibleBytes) {
      offset = readInt(offset);
    }
    return offset;
  }

  private int appendVersion(int previousOffset, ByteBuffer value) {
    int offset = sizeBytes;
    int length = value.remaining();
    INT.set(arena, offset, previousOffset);
    INT.set(arena, offset + Integer.BYTES, length);
    value.get(arena, offset + VERSION_HEADER_BYTES, length);
    sizeBytes += VERSION_HEADER_BYTES + length;
    return offset;
  }

  @Override
  public void prefetchKeys(int[] keyNumbers, int startIndex) {
    int endIndex = Math.min(keyNumbers.length, startIndex + SortedKeys.PREFETCH_KEYS);
    int loadedSum = 0;
    for (int i = startIndex; i < endIndex; i++) {
      int offset = keyOffsets[keyNumbers[i]];
      loadedSum += arena[offset] + arena[Math.min(offset + TYPICAL_KEY_BYTES, arena.length - 1)];
    }
    Prefetch.keepLoads(loadedSum);
  }

  @Override
  public int compareKeys(int leftNumber, int rightNumber) {
    int offset = keyOffsets[rightNumber];
    return compareKey(leftNumber, arena, offset + KEY_HEADER_BYTES, readInt(offset));
  }

  private int compareKey(int keyNumber, byte[] other, int otherOffset, int otherLength) {
    int start = keyOffsets[keyNumber] + KEY_HEADER_BYTES;
    int end = start + readInt(keyOffsets[keyNumber]);
    return Arrays.compareUnsigned(arena, start, end, other, otherOffset, otherOffset + otherLength);
  }

  private int readInt(int offset) {
    return (int) INT.get(arena, offset);
  }

  private final class SequenceCursor extends Cursor {
    private final int[] keyNumbers;
    private final int visibleBytes;
    private int nextIndex;

    SequenceCursor(int[] keyNumbers, byte[] startKey, int visibleBytes) {
      this.keyNumbers = keyNumbers;
      this.visibleBytes = visibleBytes;
      valueBuffer = arena;
      nextIndex =
          BinarySearch.findFirst(
              keyNumbers.length,
              i -> MemTable.this.compareKey(keyNumbers[i], startKey, 0, startKey.length) >= 0);
    }

    @Override
    boolean advance() {
      while (nextIndex < keyNumbers.length) {
        if (nextIndex % SortedKeys.PREFETCH_KEYS == 0) {
          prefetchKeys(keyNumbers, nextIndex);
        }
        int keyNumber = keyNumbers[nextIndex++];
        int offset = findVersion(keyNumber, visibleBytes);
        if (offset != NO_VERSION) {
          int keyOffset = keyOffsets[keyNumber];
          setKey(0, arena, keyOffset + KEY_HEADER_BYTES, readInt(keyOffset));
          valueOffset = offset + VERSION_HEADER_BYTES;
          valueLength = readInt(offset + Integer.BYTES);
          return true;
        }
      }
      return false;
    }
  }
}
