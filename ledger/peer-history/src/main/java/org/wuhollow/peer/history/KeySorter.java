package org.wuhollow.peer.history;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Function;

/**
 * A stable sort by unsigned keys. It sorts a few bytes of each key as one primitive, and then each
 * group that these do not decide. A comparison sort would miss the cache at every comparison.
 */
final class KeySorter<T> {
  private static final int MIN_PACKED_ITEM_COUNT = 8;

  /** The position of an item takes the rest of a non-negative {@code long}. */
  private static final int CHUNK_BYTES = 5;

  private static final int POSITION_BITS = Long.SIZE - 1 - CHUNK_BYTES * Byte.SIZE;

  private final T[] items;
  private final Function<T, byte[]> keyGetter;
  private final long[] packedChunks;

  private KeySorter(T[] items, Function<T, byte[]> keyGetter) {
    this.items = items;
    this.keyGetter = keyGetter;
    packedChunks = new long[items.length];
  }

  static <T> void sortItems(T[] items, Function<T, byte[]> keyGetter) {
    new KeySorter<>(items, keyGetter).sortRange(0, items.length, 0);
  }

  /** The keys, padded with zeros, are equal below {@code offset}. */
  private void sortRange(int start, int end, int offset) {
    int chunkOffset =
        end - start < MIN_PACKED_ITEM_COUNT || end - start > 1 << POSITION_BITS
            ? -1
            : findCommonLength(start, end, offset);
    if (chunkOffset < 0) {
      Arrays.sort(items, start, end, Comparator.comparing(keyGetter, Arrays::compareUnsigned));
      return;
    }
    T[] unsorted = Arrays.copyOfRange(items, start, end);
    for (int position = 0; position < unsorted.length; position++) {
      packedChunks[start + position] =
          readChunk(keyGetter.apply(unsorted[position]), chunkOffset) << POSITION_BITS | position;
    }
    Arrays.sort(packedChunks, start, end);
    for (int index = start; index < end; index++) {
      items[index] = unsorted[(int) packedChunks[index] & ((1 << POSITION_BITS) - 1)];
    }
    int groupStart = start;
    for (int index = start + 1; index <= end; index++) {
      if (index == end || (packedChunks[index] ^ packedChunks[groupStart]) >>> POSITION_BITS != 0) {
        if (index - groupStart > 1) {
          sortRange(groupStart, index, chunkOffset + CHUNK_BYTES);
        }
        groupStart = index;
      }
    }
  }

  /** Returns the length of the keys' common prefix, or -1 if a key ends below {@code offset}. */
  private int findCommonLength(int start, int end, int offset) {
    byte[] firstKey = keyGetter.apply(items[start]);
    int length = firstKey.length;
    for (int index = start; index < end; index++) {
      byte[] key = keyGetter.apply(items[index]);
      length = Math.min(length, key.length);
      if (length < offset) {
        return -1;
      }
      int mismatch = Arrays.mismatch(firstKey, offset, length, key, offset, length);
      length = mismatch < 0 ? length : offset + mismatch;
    }
    return length;
  }

  private static long readChunk(byte[] key, int offset) {
    long chunk = 0;
    for (int index = offset; index < offset + CHUNK_BYTES; index++) {
      chunk = chunk << Byte.SIZE | (index < key.length ? key[index] & 0xff : 0);
    }
    return chunk;
  }
}
