package org.wuhollow.peer.state.runs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The order of a memtable's keys, computed on demand so that a commit does not pay for it:
 * immutable sequences of key offsets, each several times as long as the next. Without scans, the
 * flush sorts all keys at once.
 */
final class SortedKeys {
  private static final int LENGTH_RATIO = 2;

  private final byte[] arena;
  private final int[] keyOffsets;
  private final List<int[]> sequences = new ArrayList<>();
  private int sortedCount;

  SortedKeys(byte[] arena, int[] keyOffsets) {
    this.arena = arena;
    this.keyOffsets = keyOffsets;
  }

  /** Returns ascending sequences that hold at least the first {@code keyCount} keys. */
  synchronized List<int[]> extendTo(int keyCount) {
    if (keyCount > sortedCount) {
      int start = sortedCount;
      while (!sequences.isEmpty()
          && sequences.getLast().length <= LENGTH_RATIO * (keyCount - start)) {
        start -= sequences.removeLast().length;
      }
      int[] sequence = Arrays.copyOfRange(keyOffsets, start, keyCount);
      KeySorter.sortKeys(arena, sequence);
      sequences.add(sequence);
      sortedCount = keyCount;
    }
    return List.copyOf(sequences);
  }
}
