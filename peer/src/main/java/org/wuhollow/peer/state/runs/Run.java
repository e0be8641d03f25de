package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tables with disjoint, ascending key ranges.
 *
 * @param tier the number of merges that the records have passed through
 */
record Run(int tier, List<Table> tables) {
  long getSizeBytes() {
    return tables.stream().mapToLong(table -> table.getMetadata().getFileBytes()).sum();
  }

  /** Returns as {@link Table#find}. */
  byte @Nullable [] find(byte[] key, long hash, byte[] lineBuffer) {
    return tables.isEmpty() ? null : tables.get(findTableIndex(key)).find(key, hash, lineBuffer);
  }

  /** {@code shouldPreload} suits a cursor that will read whole tables. */
  Cursor createCursor(byte[] startKey, boolean shouldPreload) {
    return new RunCursor(
        tables.subList(findTableIndex(startKey), tables.size()), startKey, shouldPreload);
  }

  /** Returns the index of the last table that starts at or before {@code key}, or 0. */
  int findTableIndex(byte[] key) {
    // Written out, since a shared search would call its predicate virtually on every point read.
    int low = 0;
    int high = tables.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (Arrays.compareUnsigned(tables.get(middle).getMetadata().firstKey(), key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
