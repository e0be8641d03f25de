package org.wuhollow.peer.validate;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Zeroed native arrays of longs, outside the heap. Released ones are reused instead of freed, since
 * freeing shared memory pauses every thread; the pool thus keeps its peak size until it is closed.
 */
final class SlotPool implements AutoCloseable {
  @SuppressWarnings("MustBeClosedChecker") // The pool closes it.
  private final Arena arena = Arena.ofShared();

  private final Map<Long, Deque<MemorySegment>> freeArraysBySize = new HashMap<>();

  MemorySegment acquireArray(int slotCount) {
    long sizeBytes = (long) slotCount * Long.BYTES;
    MemorySegment array = getFreeArrays(sizeBytes).poll();
    return array == null ? arena.allocate(sizeBytes, Long.BYTES) : array.fill((byte) 0);
  }

  void releaseArray(MemorySegment array) {
    getFreeArrays(array.byteSize()).push(array);
  }

  @Override
  public void close() {
    arena.close();
  }

  private Deque<MemorySegment> getFreeArrays(long sizeBytes) {
    return freeArraysBySize.computeIfAbsent(sizeBytes, _ -> new ArrayDeque<>());
  }
}
