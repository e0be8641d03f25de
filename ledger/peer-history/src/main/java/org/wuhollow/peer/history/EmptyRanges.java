package org.wuhollow.peer.history;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of logical keys in which no entry holds at one version of one snapshot. A report that
 * reads a range twice, such as for a page and a count, thus scans the other versions' entries once.
 */
final class EmptyRanges {
  /** A range with fewer stored entries is not worth its memory. */
  static final int MIN_ENTRY_COUNT = 256;

  private final NavigableMap<byte[], byte[]> endKeysByStartKey =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Both bounds are exclusive, since {@code startKey} can have another entry that holds. */
  void addRange(byte[] startKey, byte[] endKey) {
    endKeysByStartKey.put(startKey, endKey);
  }

  /** Returns the end of a range that contains {@code logicalKey}, or null if none is known. */
  byte @Nullable [] findEndKey(byte[] logicalKey) {
    Map.Entry<byte[], byte[]> range = endKeysByStartKey.lowerEntry(logicalKey);
    return range != null && Arrays.compareUnsigned(logicalKey, range.getValue()) < 0
        ? range.getValue()
        : null;
  }
}
