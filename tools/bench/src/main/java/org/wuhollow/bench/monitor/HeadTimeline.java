package org.wuhollow.bench.monitor;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When this process first learned that some peer had committed each height. Thread-safe. */
public final class HeadTimeline {
  private static final int MAX_ENTRY_COUNT = 100_000;

  private final NavigableMap<Long, Long> nanosByHeight = new TreeMap<>();
  private volatile long headHeight = -1;

  public void recordHeight(long height, long timeNanos) {
    if (height <= headHeight) {
      return;
    }
    synchronized (this) {
      headHeight = Math.max(headHeight, height);
      nanosByHeight.putIfAbsent(height, timeNanos);
      if (nanosByHeight.size() > MAX_ENTRY_COUNT) {
        nanosByHeight.pollFirstEntry();
      }
    }
  }

  /** Returns for how long, at timeNanos, a block above height had been committed elsewhere. */
  synchronized double computeLagMs(long height, long timeNanos) {
    Map.Entry<Long, Long> next = nanosByHeight.higherEntry(height);
    return next == null ? 0 : Math.max(0, timeNanos - next.getValue()) / 1e6;
  }
}
