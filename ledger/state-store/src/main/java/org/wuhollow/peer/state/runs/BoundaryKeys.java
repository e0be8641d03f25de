package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import org.wuhollow.peer.state.ByteArrays;

/**
 * The ascending first keys of tables or partitions. A search compares their first three words,
 * which lie in one array, and reads a whole key only on a tie.
 */
final class BoundaryKeys {
  private static final int WORD_COUNT = 3;

  private final byte[][] keys;

  private final long[] words;

  BoundaryKeys(byte[][] keys) {
    this.keys = keys;
    words = new long[WORD_COUNT * keys.length];
    Arrays.setAll(
        words, i -> readWord(keys[i / WORD_COUNT], 0, keys[i / WORD_COUNT].length, i % WORD_COUNT));
  }

  byte[] getKey(int index) {
    return keys[index];
  }

  /** Returns the index of the last boundary that is not above the key, or 0. */
  int findFloorIndex(byte[] key, int offset, int length) {
    if (keys.length <= 1) {
      return 0;
    }
    long first = readWord(key, offset, length, 0);
    long second = readWord(key, offset, length, 1);
    long third = readWord(key, offset, length, 2);
    int low = 0;
    for (int count = keys.length; count > 1; count -= count >>> 1) {
      int middle = low + (count >>> 1);
      int order =
          4 * compareWords(first, words[WORD_COUNT * middle])
              + 2 * compareWords(second, words[WORD_COUNT * middle + 1])
              + compareWords(third, words[WORD_COUNT * middle + 2]);
      if (order == 0) {
        order = ByteArrays.compare(key, offset, length, keys[middle], 0, keys[middle].length);
      }
      low += (count >>> 1) & ~(order >> (Integer.SIZE - 1));
    }
    return low;
  }

  /**
   * Returns -1 if {@code left} is below {@code right}, both unsigned, and else 0. Has no branch.
   */
  static int computeBorrow(long left, long right) {
    return (int) (((~left & right) | (~(left ^ right) & (left - right))) >> (Long.SIZE - 1));
  }

  private static int compareWords(long left, long right) {
    return computeBorrow(left, right)
        | (int) (((left ^ right) | -(left ^ right)) >>> (Long.SIZE - 1));
  }

  private static long readWord(byte[] key, int offset, int length, int wordIndex) {
    return ByteArrays.readPaddedLong(
        key, offset + Long.BYTES * wordIndex, length - Long.BYTES * wordIndex);
  }
}
