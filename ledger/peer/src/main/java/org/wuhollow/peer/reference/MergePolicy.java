package org.wuhollow.peer.reference;

import java.util.List;
import java.util.function.ToLongFunction;

/** Chooses runs to merge, so that their number and each holder's rewrites grow logarithmically. */
final class MergePolicy {
  private static final int GROWTH_FACTOR = 4;

  /** Smaller runs count as this size, so that nearly empty ones are merged too. */
  private static final long MIN_HOLDERS = 4096;

  /** A run of this size has 17 GiB, which its merge needs as free space. */
  private static final long MAX_HOLDERS = 1L << 28;

  private MergePolicy() {}

  /** Returns the most adjacent runs whose merge is 4 times the largest of them, or none. */
  static <T> List<T> selectRuns(List<T> runs, ToLongFunction<T> holderCounter) {
    List<T> best = List.of();
    for (int start = 0; start < runs.size(); start++) {
      long total = 0;
      long largest = 0;
      for (int end = start + 1; end <= runs.size(); end++) {
        long size = Math.max(MIN_HOLDERS, holderCounter.applyAsLong(runs.get(end - 1)));
        total += size;
        largest = Math.max(largest, size);
        if (total >= GROWTH_FACTOR * largest && total <= MAX_HOLDERS && end - start > best.size()) {
          best = runs.subList(start, end);
        }
      }
    }
    return best;
  }
}
