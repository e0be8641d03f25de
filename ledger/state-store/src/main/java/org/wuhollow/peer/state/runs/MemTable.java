package org.wuhollow.peer.state.runs;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.RowMetadata;

/**
 * Recent changes with all their versions, in a few primitive arrays that the garbage collector need
 * not trace. One thread writes. A reader passes the size that the table had at its snapshot, and
 * ignores the versions at or above that offset.
 */
final class MemTable {
  /** Each scan may have to skip this many keys that were added after its snapshot. */
  static final int MAX_INVISIBLE_KEYS = 1024;

  /** No key and no version has this offset. */
  static final int NO_OFFSET = 0;

  /** The index of the key's slot, its length, and whether it has more than one version. */
  static final int KEY_HEADER_BYTES = 2 * Integer.BYTES + 1;

  /** The offset of the previous version, and the lengths of the metadata and the value. */
  private static final int VERSION_HEADER_BYTES = 3 * Integer.BYTES;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private static final int BYTES_PER_KEY = 64;
  private static final int TYPICAL_ROW_BYTES = 84;
  private static final int PREFETCH_KEYS = 32;

  /** Keys and versions, each a header followed by its bytes. A key's first version follows it. */
  private final byte[] arena;

  /** In the order of insertion. */
  private final int[] keyOffsets;

  /**
   * Linear probing. 0 is free; else the upper half has hash bits above the key's offset, and the
   * lower half is the offset of its latest version.
   */
  private final AtomicLongArray slots;

  private final int offsetMask;
  private final SortedKeys sortedKeys;
  private int sizeBytes = 1;
  private int keyCount;

  MemTable(int capacityBytes, int minKeyCapacity) {
    arena = new byte[capacityBytes + 1];
    keyOffsets = new int[Math.max(minKeyCapacity, capacityBytes / BYTES_PER_KEY + 1)];
    slots = new AtomicLongArray(Integer.highestOneBit(3 * keyOffsets.length));
    offsetMask = -1 >>> Integer.numberOfLeadingZeros(arena.length);
    sortedKeys = new SortedKeys(arena, keyOffsets);
  }

  /** Returns an upper bound of the bytes that {@link #put} takes for all changes. */
  static int getMaxBytes(ChangeBatch changes) {
    long byteCount = (long) changes.size() * (KEY_HEADER_BYTES + VERSION_HEADER_BYTES);
    for (int i = 0; i < changes.size(); i++) {
      byteCount += changes.getKeyLength(i);
      byteCount += RowMetadata.getMaxBytes(changes.getGuards(i));
      byteCount += changes.getValueLength(i);
    }
    return Math.toIntExact(byteCount);
  }

  static int readKeyLength(byte[] arena, int keyOffset) {
    return (int) INT.get(arena, keyOffset + Integer.BYTES);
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

  /** Adds the change at {@code index} as a version of its key. */
  void put(ChangeBatch changes, int index, long hash, long deletionVersion) {
    int keyLength = changes.getKeyLength(index);
    int slotIndex = findSlot(changes.getKeyBuffer(), changes.getKeyOffset(index), keyLength, hash);
    long slot = slots.getPlain(slotIndex);
    int keyOffset = getKeyOffset(slot);
    if (slot == 0) {
      keyOffset = sizeBytes;
      keyOffsets[keyCount++] = keyOffset;
      INT.set(arena, keyOffset + Integer.BYTES, keyLength);
      System.arraycopy(
          changes.getKeyBuffer(),
          changes.getKeyOffset(index),
          arena,
          keyOffset + KEY_HEADER_BYTES,
          keyLength);
      sizeBytes += KEY_HEADER_BYTES + keyLength;
      INT.set(arena, keyOffset, slotIndex);
    } else {
      arena[keyOffset + KEY_HEADER_BYTES - 1] = 1;
    }
    int versionOffset = sizeBytes;
    INT.set(arena, versionOffset, (int) slot);
    appendVersion(changes, index, deletionVersion);
    long taggedKeyOffset = ((int) hash & ~offsetMask) | keyOffset;
    slots.setRelease(slotIndex, (taggedKeyOffset << Integer.SIZE) | versionOffset);
  }

  /**
   * Returns the offset of the key's last version below {@code visibleBytes}, or {@link #NO_OFFSET}.
   */
  int findVersion(byte[] key, int offset, int length, long hash, int visibleBytes) {
    // The writer may have given the free slot to another key meanwhile; its versions are invisible.
    return findVisibleVersion(findSlot(key, offset, length, hash), visibleBytes);
  }

  /** Points {@code row}, except for its key, at a version. */
  @SuppressWarnings("ReferenceEquality")
  void readVersion(int versionOffset, EncodedRow row) {
    // The comparison saves the garbage collector's write barrier.
    if (row.metadataBuffer != arena) {
      row.metadataBuffer = arena;
    }
    row.metadataOffset = versionOffset + VERSION_HEADER_BYTES;
    row.metadataLength = readInt(versionOffset + Integer.BYTES);
    row.valueLength = readInt(versionOffset + 2 * Integer.BYTES);
  }

  /** Brings in the cache lines that look-ups of the first {@code count} hashes read first. */
  void prefetchKeys(long[] hashes, int count) {
    int loadedSum = 0;
    for (int i = 0; i < count; i++) {
      loadedSum += (int) slots.getPlain(getFirstSlotIndex(hashes[i]));
    }
    for (int i = 0; i < count; i++) {
      long slot = slots.getOpaque(getFirstSlotIndex(hashes[i]));
      if (hasTag(slot, hashes[i])) {
        loadedSum += arena[getKeyOffset(slot)] + arena[(int) slot];
      }
    }
    Prefetch.keepLoads(loadedSum);
  }

  /** Returns sorted sequences of the first {@code visibleKeyCount} keys, and of few later ones. */
  List<int[]> listSequences(int visibleKeyCount, int visibleBytes) {
    List<int[]> sequences = sortedKeys.extendTo(visibleKeyCount);
    int sortedCount = sequences.stream().mapToInt(sequence -> sequence.length).sum();
    if (sortedCount - visibleKeyCount <= MAX_INVISIBLE_KEYS) {
      return sequences;
    }
    return sequences.stream()
        .map(sequence -> Arrays.stream(sequence).filter(offset -> offset < visibleBytes).toArray())
        .toList();
  }

  /** Adds cursors with disjoint keys, which together cover the keys from {@code startKey} on. */
  void addCursors(byte[] startKey, int visibleBytes, List<int[]> sequences, List<Cursor> cursors) {
    for (int[] sequence : sequences) {
      cursors.add(new SequenceCursor(sequence, startKey, visibleBytes));
    }
  }

  /** Returns a cursor over the first {@code visibleKeyCount} keys, in the order of insertion. */
  Cursor createUnsortedCursor(int visibleKeyCount, int visibleBytes) {
    return new SequenceCursor(
        Arrays.copyOf(keyOffsets, visibleKeyCount), Cursor.FIRST_KEY, visibleBytes);
  }

  private int getFirstSlotIndex(long hash) {
    return (int) (hash >>> Integer.SIZE) & (slots.length() - 1);
  }

  private int getKeyOffset(long slot) {
    return (int) (slot >>> Integer.SIZE) & offsetMask;
  }

  private boolean hasTag(long slot, long hash) {
    return (((int) (slot >>> Integer.SIZE) ^ (int) hash) & ~offsetMask) == 0;
  }

  /** Returns the index of the key's slot, or of the free slot that ends its probe sequence. */
  private int findSlot(byte[] key, int offset, int length, long hash) {
    int index = getFirstSlotIndex(hash);
    for (long slot;
        (slot = slots.getAcquire(index)) != 0;
        index = (index + 1) & (slots.length() - 1)) {
      if (hasTag(slot, hash) && compareKey(getKeyOffset(slot), key, offset, length) == 0) {
        break;
      }
    }
    return index;
  }

  private int findVisibleVersion(int slotIndex, int visibleBytes) {
    int offset = (int) slots.getAcquire(slotIndex);
    while (offset >= visibleBytes) {
      offset = readInt(offset);
    }
    return offset;
  }

  private void appendVersion(ChangeBatch changes, int index, long deletionVersion) {
    int start = sizeBytes + VERSION_HEADER_BYTES;
    boolean isDeleted = changes.isDeleted(index);
    int end =
        isDeleted
            ? ByteArrays.writeUvarint(arena, start, deletionVersion)
            : RowMetadata.encode(arena, start, changes.getVersion(index), changes.getGuards(index));
    int valueLength = changes.getValueLength(index);
    INT.set(arena, sizeBytes + Integer.BYTES, end - start);
    int storedLength = isDeleted ? EncodedRow.DELETED : valueLength;
    INT.set(arena, sizeBytes + 2 * Integer.BYTES, storedLength);
    if (changes.isInteger(index)) {
      ByteArrays.writeLong(arena, end, changes.getInteger(index));
    } else if (valueLength > 0) {
      System.arraycopy(
          changes.getValueBuffer(), changes.getValueOffset(index), arena, end, valueLength);
    }
    sizeBytes = end + valueLength;
  }

  private int compareKey(int keyOffset, byte[] other, int otherOffset, int otherLength) {
    return ByteArrays.compare(
        arena,
        keyOffset + KEY_HEADER_BYTES,
        readKeyLength(arena, keyOffset),
        other,
        otherOffset,
        otherLength);
  }

  private int readInt(int offset) {
    return (int) INT.get(arena, offset);
  }

  private final class SequenceCursor extends Cursor {
    private final int[] sequence;
    private final int visibleBytes;
    private int nextIndex;

    /** A short scan prefetches nothing. */
    private int nextPrefetchIndex;

    SequenceCursor(int[] sequence, byte[] startKey, int visibleBytes) {
      this.sequence = sequence;
      this.visibleBytes = visibleBytes;
      for (int high = sequence.length; nextIndex < high; ) {
        int middle = (nextIndex + high) >>> 1;
        if (MemTable.this.compareKey(sequence[middle], startKey, 0, startKey.length) >= 0) {
          high = middle;
        } else {
          nextIndex = middle + 1;
        }
      }
      nextPrefetchIndex = nextIndex + PREFETCH_KEYS / 4;
    }

    @Override
    boolean advance() {
      while (nextIndex < sequence.length) {
        if (nextIndex == nextPrefetchIndex) {
          prefetchRows();
        }
        int keyOffset = sequence[nextIndex++];
        if (keyOffset < visibleBytes) {
          int keyStart = keyOffset + KEY_HEADER_BYTES;
          setKey(0, arena, keyStart, readKeyLength(arena, keyOffset));
          // If the flag is being set concurrently, both branches give the first version.
          boolean hasLaterVersions = arena[keyStart - 1] != 0;
          readVersion(
              hasLaterVersions
                  ? findVisibleVersion(readInt(keyOffset), visibleBytes)
                  : keyStart + keyLength,
              this);
          return true;
        }
      }
      return false;
    }

    private void prefetchRows() {
      nextPrefetchIndex = Math.min(sequence.length, nextIndex + PREFETCH_KEYS);
      int loadedSum = 0;
      for (int i = nextIndex; i < nextPrefetchIndex; i++) {
        int lastOffset = Math.min(sequence[i] + TYPICAL_ROW_BYTES, arena.length - 1);
        loadedSum +=
            arena[sequence[i]] + arena[(sequence[i] + lastOffset) >>> 1] + arena[lastOffset];
      }
      Prefetch.keepLoads(loadedSum);
    }
  }
}
