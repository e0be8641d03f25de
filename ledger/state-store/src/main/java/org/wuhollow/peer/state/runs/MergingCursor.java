package org.wuhollow.peer.state.runs;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.EncodedRow;

/** Merges cursors. Of the rows with one key, it returns that of the first source. */
final class MergingCursor {
  private final Cursor[] sources;

  /** From {@code queueStart} on, the unfinished sources' indexes, by strictly ascending key. */
  private final int[] queue;

  private int queueStart;
  private boolean isStarted;

  MergingCursor(List<Cursor> sourcesNewestFirst) {
    sources = sourcesNewestFirst.toArray(Cursor[]::new);
    queue = new int[sources.length];
    queueStart = sources.length;
    for (int i = 0; i < sources.length; i++) {
      queue[--queueStart] = i;
      advanceFirst();
    }
  }

  /** Returns the next row, which is valid until the next call, or null at the end. */
  @Nullable EncodedRow nextRow() {
    if (isStarted && queueStart < queue.length) {
      advanceFirst();
    }
    isStarted = true;
    return queueStart == queue.length ? null : sources[queue[queueStart]];
  }

  private void advanceFirst() {
    int freeIndex = queueStart;
    int source = queue[freeIndex];
    boolean hasRow = sources[source].advance();
    while (hasRow && freeIndex + 1 < queue.length) {
      int next = queue[freeIndex + 1];
      int order = sources[source].compareKey(sources[next].key, sources[next].keyLength);
      if (order < 0) {
        break;
      }
      queue[freeIndex++] = order > 0 ? next : Math.min(source, next);
      if (order == 0) {
        source = Math.max(source, next);
        hasRow = sources[source].advance();
      }
    }
    if (hasRow) {
      queue[freeIndex] = source;
    } else {
      System.arraycopy(queue, queueStart, queue, queueStart + 1, freeIndex - queueStart);
      queueStart++;
    }
  }
}
