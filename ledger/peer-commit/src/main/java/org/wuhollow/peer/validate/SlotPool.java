package org.wuhollow.peer.validate;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import org.wuhollow.storage.HugePages;

/**
 * Zeroed native arrays of one size. Released ones are reused instead of freed, since freeing shared
 * memory pauses every thread; the pool thus keeps its peak size until it is closed.
 */
final class SlotPool implements AutoCloseable {
  private static final int MAX_ARRAYS_PER_ALLOCATION = 4;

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
    if (freeArrays.isEmpty()) {
      long arrayBytes = (long) Integer.BYTES * slotCount;
      int arrayCount = Math.clamp(HugePages.PAGE_BYTES / arrayBytes, 1, MAX_ARRAYS_PER_ALLOCATION);
      MemorySegment memory = HugePages.allocateMemory(arena, arrayCount * arrayBytes);
      for (int i = 0; i < arrayCount; i++) {
        freeArrays.add(memory.asSlice(i * arrayBytes, arrayBytes));
      }
    }
    return freeArrays.pop().fill((byte) 0);
  }

  void releaseArray(MemorySegment array) {
    freeArrays.push(array);
  }

  @Override
  public void close() {
    arena.close();
  }
}
