package org.wuhollow.peer.history;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sorts the keys in one array by a multikey quicksort (Bentley and Sedgewick). It partitions by a
 * cached word of each key, so it reads a key once for each word that it shares with many others. A
 * comparison sort would miss the cache at every comparison.
 */
final class KeySorter {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A word ends in the number of bytes that its key has left, up to one more than this. */
  private static final int KEY_BYTES_PER_WORD = Long.BYTES - 1;

  private static final int LENGTH_MASK = 0xf;
  private static final int MAX_INSERTION_SORT_COUNT = 12;

  private final byte[] data;
  private final long[] keys;
  private final long[] words;

  private KeySorter(byte[] data, long[] keys, int keyCount) {
    this.data = data;
    this.keys = keys;
    words = new long[keyCount];
  }

  /** Returns a reference to a key, which 8 further bytes must follow in its array. */
  static long packKey(int offset, int length) {
    return (long) offset << Integer.SIZE | length;
  }

  static int getOffset(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  static int getLength(long key) {
    return (int) key;
  }

  /** Sorts results of {@link #packKey} by their unsigned bytes, and equal ones by their offsets. */
  static void sortKeys(byte[] data, long[] keys, int keyCount) {
    var sorter = new KeySorter(data, keys, keyCount);
    sorter.loadWords(0, keyCount, 0);
    sorter.sortRange(0, keyCount, 0);
  }

  /** The keys are equal below {@code depth}, and their words start there. */
  private void sortRange(int start, int end, int depth) {
    while (end - start > MAX_INSERTION_SORT_COUNT) {
      long pivot = selectPivot(start, end);
      int equalStart = partitionBelow(start, end, pivot);
      int equalEnd = partitionBelow(equalStart, end, pivot + 1);
      sortRange(start, equalStart, depth);
      sortRange(equalEnd, end, depth);
      start = equalStart;
      end = equalEnd;
      if ((pivot & LENGTH_MASK) <= KEY_BYTES_PER_WORD) {
        Arrays.sort(keys, start, end);
        return;
      }
      depth += KEY_BYTES_PER_WORD;
      if (end - start > 1) {
        loadWords(start, end, depth);
      }
    }
    sortByInsertion(start, end, depth);
  }

  /** Members choose the keys, so a fixed choice could be made to take quadratic time. */
  private long selectPivot(int start, int end) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long first = words[random.nextInt(start, end)];
    long second = words[random.nextInt(start, end)];
    long third = words[random.nextInt(start, end)];
    return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
  }

  /** Returns the end of the words below {@code bound}. The loop has no branch to mispredict. */
  private int partitionBelow(int start, int end, long bound) {
    int boundary = start;
    for (int index = start; index < end; index++) {
      long word = words[index];
      long key = keys[index];
      words[index] = words[boundary];
      keys[index] = keys[boundary];
      words[boundary] = word;
      keys[boundary] = key;
      boundary += (int) ((word - bound) >>> (Long.SIZE - 1));
    }
    return boundary;
  }

  private void sortByInsertion(int start, int end, int depth) {
    for (int next = start + 1; next < end; next++) {
      long word = words[next];
      long key = keys[next];
      int index = next;
      for (;
          index > start
              && (word < words[index - 1]
                  || (word == words[index - 1] && isBelow(key, keys[index - 1], depth)));
          index--) {
        words[index] = words[index - 1];
        keys[index] = keys[index - 1];
      }
      words[index] = word;
      keys[index] = key;
    }
  }

  private boolean isBelow(long key, long other, int depth) {
    int order =
        Arrays.compareUnsigned(
            data,
            getOffset(key) + depth,
            getOffset(key) + getLength(key),
            data,
            getOffset(other) + depth,
            getOffset(other) + getLength(other));
    return order < 0 || (order == 0 && key < other);
  }

  /** Words are not negative, so their differences do not overflow. */
  private void loadWords(int start, int end, int depth) {
    for (int index = start; index < end; index++) {
      int remainingBytes = Math.min(getLength(keys[index]) - depth, Long.BYTES);
      long mask = ~(-1L >>> (Math.min(remainingBytes, KEY_BYTES_PER_WORD) * Byte.SIZE));
      long bytes = (long) LONG.get(data, getOffset(keys[index]) + depth) & mask;
      words[index] = bytes >>> 1 | remainingBytes;
    }
  }
}
