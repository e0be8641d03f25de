package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import org.wuhollow.peer.state.ByteArrays;

/**
 * A most-significant-digit radix sort of a memtable's distinct keys. It caches 8 bytes of each key
 * beside its offset, so it reads a key once per word and not once per comparison, and it skips the
 * bytes that a whole range shares.
 */
final class KeySorter {
  private static final int MAX_INSERTION_SORT_KEYS = 24;

  private final byte[] arena;
  private final int[] offsets;
  private final long[] words;
  private final int[] scratchOffsets;
  private final long[] scratchWords;
  private final int[] bucketEnds = new int[1 << Byte.SIZE];

  /** Triples of start, end and depth. Clients choose the keys, so the sort does not recurse. */
  private int[] pendingRanges = new int[48];

  private int pendingSize;

  private KeySorter(byte[] arena, int[] offsets) {
    this.arena = arena;
    this.offsets = offsets;
    words = new long[offsets.length];
    scratchOffsets = new int[offsets.length];
    scratchWords = new long[offsets.length];
  }

  static void sortKeys(byte[] arena, int[] keyOffsets) {
    var sorter = new KeySorter(arena, keyOffsets);
    sorter.loadWords(0, keyOffsets.length, 0);
    while (sorter.pendingSize > 0) {
      sorter.sortPendingRange();
    }
  }

  /** Schedules keys that are equal in their first {@code depth} bytes when padded with zeros. */
  private void loadWords(int start, int end, int depth) {
    int maxLength = 0;
    for (int i = start; i < end; i++) {
      int length = MemTable.readKeyLength(arena, offsets[i]);
      words[i] =
          ByteArrays.readPaddedLong(
              arena, offsets[i] + MemTable.KEY_HEADER_BYTES + depth, length - depth);
      maxLength = Math.max(maxLength, length);
    }
    // Keys that have all ended differ only in their number of final zeros.
    for (int i = start; i < end && maxLength <= depth; i++) {
      words[i] = MemTable.readKeyLength(arena, offsets[i]);
    }
    pushRange(start, end, depth);
  }

  private void pushRange(int start, int end, int depth) {
    if (end - start > 1) {
      if (pendingSize == pendingRanges.length) {
        pendingRanges = Arrays.copyOf(pendingRanges, 2 * pendingSize);
      }
      pendingRanges[pendingSize++] = start;
      pendingRanges[pendingSize++] = end;
      pendingRanges[pendingSize++] = depth;
    }
  }

  private void sortPendingRange() {
    int depth = pendingRanges[--pendingSize];
    int end = pendingRanges[--pendingSize];
    int start = pendingRanges[--pendingSize];
    if (end - start <= MAX_INSERTION_SORT_KEYS) {
      sortByInsertion(start, end, depth);
      return;
    }
    long unionBits = 0;
    long commonBits = -1;
    for (int i = start; i < end; i++) {
      unionBits |= words[i];
      commonBits &= words[i];
    }
    if (unionBits == commonBits) {
      loadWords(start, end, depth + Long.BYTES);
      return;
    }
    int shift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(unionBits ^ commonBits)) & -Byte.SIZE;
    int minDigit = getDigit(commonBits, shift);
    int maxDigit = getDigit(unionBits, shift);
    distributeKeys(start, end, shift, minDigit, maxDigit);
    for (int digit = maxDigit; digit >= minDigit; digit--) {
      pushRange(digit == minDigit ? start : bucketEnds[digit - 1], bucketEnds[digit], depth);
      bucketEnds[digit] = 0;
    }
  }

  private void distributeKeys(int start, int end, int shift, int minDigit, int maxDigit) {
    for (int i = start; i < end; i++) {
      bucketEnds[getDigit(words[i], shift)]++;
    }
    for (int digit = minDigit, bucketStart = start; digit <= maxDigit; digit++) {
      int count = bucketEnds[digit];
      bucketEnds[digit] = bucketStart;
      bucketStart += count;
    }
    for (int i = start; i < end; i++) {
      int target = bucketEnds[getDigit(words[i], shift)]++;
      scratchWords[target] = words[i];
      scratchOffsets[target] = offsets[i];
    }
    System.arraycopy(scratchWords, start, words, start, end - start);
    System.arraycopy(scratchOffsets, start, offsets, start, end - start);
  }

  private void sortByInsertion(int start, int end, int depth) {
    for (int i = start + 1; i < end; i++) {
      long word = words[i];
      int offset = offsets[i];
      int target = i;
      for (; target > start && Long.compareUnsigned(words[target - 1], word) > 0; target--) {
        words[target] = words[target - 1];
        offsets[target] = offsets[target - 1];
      }
      words[target] = word;
      offsets[target] = offset;
    }
    for (int tieStart = start, i = start + 1; i <= end; i++) {
      if (i == end || words[i] != words[tieStart]) {
        if (i - tieStart > 1) {
          loadWords(tieStart, i, depth + Long.BYTES);
        }
        tieStart = i;
      }
    }
  }

  private static int getDigit(long word, int shift) {
    return (int) (word >>> shift) & 0xff;
  }
}
