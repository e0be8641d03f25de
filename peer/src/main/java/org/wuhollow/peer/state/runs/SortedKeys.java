package org.wuhollow.peer.state.runs;

import java.util.ArrayList;
import java.util.List;

/**
 * The order of a memtable's keys, computed on demand so that a commit does not pay for it. It is a
 * merge sort in progress: immutable sequences, each more than twice as long as the next.
 */
final class SortedKeys {
  /** A pass over a sequence prefetches this many keys at a time. */
  static final int PREFETCH_KEYS = 64;

  /** The keys of a shorter merge are in the cache from the merges before it. */
  private static final int MAX_CACHED_KEYS = 2048;

  interface KeyOrder {
    int compareKeys(int leftNumber, int rightNumber);

    /** Prefetches up to {@link #PREFETCH_KEYS} keys of a sequence. */
    void prefetchKeys(int[] keyNumbers, int startIndex);
  }

  private final KeyOrder order;
  private final List<int[]> sequences = new ArrayList<>();
  private int sortedCount;

  SortedKeys(KeyOrder order) {
    this.order = order;
  }

  /** Returns ascending sequences that hold at least the key numbers below {@code keyCount}. */
  synchronized List<int[]> extendTo(int keyCount) {
    if (keyCount > sortedCount) {
      int[] sequence = sortRange(sortedCount, keyCount);
      while (!sequences.isEmpty() && sequences.getLast().length <= 2 * sequence.length) {
        sequence = mergeSequences(sequences.removeLast(), sequence);
      }
      sequences.add(sequence);
      sortedCount = keyCount;
    }
    return List.copyOf(sequences);
  }

  private int[] sortRange(int start, int end) {
    int middle = (start + end) >>> 1;
    return end - start == 1
        ? new int[] {start}
        : mergeSequences(sortRange(start, middle), sortRange(middle, end));
  }

  private int[] mergeSequences(int[] left, int[] right) {
    int[] merged = new int[left.length + right.length];
    int leftIndex = 0;
    int rightIndex = 0;
    for (int i = 0; i < merged.length; i++) {
      if (i % PREFETCH_KEYS == 0 && merged.length > MAX_CACHED_KEYS) {
        order.prefetchKeys(left, leftIndex);
        order.prefetchKeys(right, rightIndex);
      }
      boolean isLeftNext =
          rightIndex == right.length
              || (leftIndex < left.length
                  && order.compareKeys(left[leftIndex], right[rightIndex]) < 0);
      merged[i] = isLeftNext ? left[leftIndex++] : right[rightIndex++];
    }
    return merged;
  }
}
