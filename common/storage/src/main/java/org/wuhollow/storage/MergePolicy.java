package org.wuhollow.storage;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Chooses adjacent immutable files to merge, so that their number and the rewrites of each entry
 * grow logarithmically. Sizes are in any one unit.
 *
 * @param growthFactor the minimum ratio of the output to the largest input
 * @param maxOutputSize bounds the free space that a merge needs
 */
public record MergePolicy(int minInputCount, int growthFactor, long maxOutputSize) {
  /**
   * Returns the longest sublist that is due, or an empty one.
   *
   * @param isMergeable once it rejects a sublist, no longer one with the same start is tried
   */
  public <T> List<T> selectInputs(
      List<T> files, ToLongFunction<T> sizeFunction, Predicate<List<T>> isMergeable) {
    List<T> best = List.of();
    for (int start = 0; start < files.size(); start++) {
      long totalSize = 0;
      long maxSize = 0;
      for (int end = start + 1; end <= files.size(); end++) {
        List<T> inputs = files.subList(start, end);
        long size = sizeFunction.applyAsLong(inputs.getLast());
        totalSize += size;
        maxSize = Math.max(maxSize, size);
        if (totalSize > maxOutputSize || !isMergeable.test(inputs)) {
          break;
        }
        if (totalSize >= growthFactor * maxSize
            && inputs.size() >= minInputCount
            && inputs.size() > best.size()) {
          best = inputs;
        }
      }
    }
    return best;
  }
}
