package org.wuhollow.orderer.catchup;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The heights of the damaged blocks, bounded by the number of retained blocks. No orderer may have
 * an intact copy of some, so the latest report comes first, and each source is asked for all in
 * turn.
 */
final class RepairQueue {
  private final NavigableSet<Long> heights = new TreeSet<>();
  private final SequencedSet<Long> unrequestedHeights = new LinkedHashSet<>();
  private final Map<Integer, Long> nextHeightsBySource = new HashMap<>();

  void add(long height) {
    if (heights.add(height)) {
      unrequestedHeights.add(height);
    }
  }

  void remove(long height) {
    heights.remove(height);
    unrequestedHeights.remove(height);
  }

  boolean isEmpty() {
    return heights.isEmpty();
  }

  /** Returns the highest height below {@code endHeight}, or else the highest of all, or null. */
  @Nullable Long findPrecedingHeight(long endHeight) {
    Long height = heights.lower(endHeight);
    return height != null ? height : heights.floor(Long.MAX_VALUE);
  }

  void removeBelow(long firstHeight) {
    while (!heights.isEmpty() && heights.first() < firstHeight) {
      remove(heights.first());
    }
  }

  /** Returns the next height to request from a source with the given inclusive range, or null. */
  @Nullable Long selectHeight(int sourceId, long minHeight, long maxHeight) {
    Long height =
        unrequestedHeights.reversed().stream()
            .filter(each -> minHeight <= each && each <= maxHeight)
            .findFirst()
            .orElse(null);
    if (height != null) {
      unrequestedHeights.remove(height);
      return height;
    }
    long nextHeight = Math.max(minHeight, nextHeightsBySource.getOrDefault(sourceId, minHeight));
    height = findLowestHeight(nextHeight, maxHeight);
    if (height == null) {
      height = findLowestHeight(minHeight, maxHeight);
    }
    if (height != null) {
      nextHeightsBySource.put(sourceId, height + 1);
    }
    return height;
  }

  private @Nullable Long findLowestHeight(long minHeight, long maxHeight) {
    Long height = heights.ceiling(minHeight);
    return height != null && height <= maxHeight ? height : null;
  }
}
