package org.wuhollow.peer.validate;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Zeroed native arrays of one size. Released ones are reused instead of freed, since freeing shared
 * memory pauses every thread; the pool thus keeps its peak size until it is closed.
 */
final class SlotPool implements AutoCloseable {
  @SuppressWarnings("MustBeClosedChecker") // The pool closes it.
  private final Arena arena = Arena.ofShared();

  private final Deque<MemorySegment> freeArrays = new ArrayDeque<>();
  private final int slotCount;

  SlotPool(int slotCount) {
    this.slotCount = slotCount;
  }

  int getSlotCount() {
    return slotCount;
  }

  MemorySegment acquireArray() {
    MemorySegment array = freeArrays.poll();
    return array == null ? arena.allocate(ValueLayout.JAVA_INT, slotCount) : array.fill((byte) 0);
  }

  void releaseArray(MemorySegment array) {
    freeArrays.push(array);
  }

  @Override
  public void close() {
    arena.close();
  }
}
