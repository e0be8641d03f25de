package org.wuhollow.peer.state.runs;

import java.util.function.IntPredicate;

/** Searches sequences that are neither arrays nor lists. */
final class BinarySearch {
  private BinarySearch() {}

  /** Returns the first index at which the monotonic {@code predicate} holds, or {@code size}. */
  static int findFirst(int size, IntPredicate predicate) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
