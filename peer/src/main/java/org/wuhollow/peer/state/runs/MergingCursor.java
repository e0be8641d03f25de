package org.wuhollow.peer.state.runs;

import java.util.List;

/** Merges cursors. Of the records with one key, it returns that of the first source. */
final class MergingCursor extends Cursor {
  private final Cursor[] sources;

  /** From {@code queueStart} on, the indexes of the unfinished sources, by key and then index. */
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

  @Override
  boolean advance() {
    if (isStarted && queueStart < queue.length) {
      skipShadowedRecords();
      advanceFirst();
    }
    isStarted = true;
    if (queueStart == queue.length) {
      return false;
    }
    referTo(sources[queue[queueStart]]);
    return true;
  }

  /** Takes the first source out of the queue meanwhile, since it holds the current key's bytes. */
  private void skipShadowedRecords() {
    int current = queue[queueStart++];
    while (queueStart < queue.length
        && sources[queue[queueStart]].compareKey(key, keyLength) == 0) {
      advanceFirst();
    }
    queue[--queueStart] = current;
  }

  private void advanceFirst() {
    int source = queue[queueStart];
    if (!sources[source].advance()) {
      queueStart++;
      return;
    }
    int position = queueStart;
    for (; position + 1 < queue.length && isBefore(queue[position + 1], source); position++) {
      queue[position] = queue[position + 1];
    }
    queue[position] = source;
  }

  private boolean isBefore(int left, int right) {
    int order = sources[left].compareKey(sources[right].key, sources[right].keyLength);
    return order < 0 || (order == 0 && left < right);
  }
}
