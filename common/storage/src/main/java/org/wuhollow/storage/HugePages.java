package org.wuhollow.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Allocates native memory for random accesses, for which huge pages save most TLB misses. */
@SuppressWarnings("restricted") // The launchers enable native access.
public final class HugePages {
  public static final int PAGE_BYTES = 2 << 20;

  private static final int MIN_ALIGNMENT_BYTES = 128;

  private HugePages() {}

  /** Returns zeroed memory, which closing {@code arena} frees. The system may use small pages. */
  public static MemorySegment allocateMemory(Arena arena, long sizeBytes) {
    if (!NativeFunction.IS_LINUX || sizeBytes < PAGE_BYTES) {
      return arena.allocate(sizeBytes, MIN_ALIGNMENT_BYTES);
    }
    // Arena.allocate would touch the pages before the advice.
    MemorySegment pointer = arena.allocate(ValueLayout.ADDRESS);
    if (Functions.POSIX_MEMALIGN.invoke(pointer, (long) PAGE_BYTES, sizeBytes) != 0) {
      throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes of native memory");
    }
    MemorySegment memory =
        pointer.get(ValueLayout.ADDRESS, 0).reinterpret(sizeBytes, arena, Functions.FREE::invoke);
    PageCacheAdvice.adviseHugePages(memory);
    // One page at a time, since a call of fill delays safepoints.
    for (long offset = 0; offset < sizeBytes; offset += PAGE_BYTES) {
      memory.asSlice(offset, Math.min(PAGE_BYTES, sizeBytes - offset)).fill((byte) 0);
    }
    return memory;
  }

  /** Linked on first use. */
  private static final class Functions {
    static final NativeFunction POSIX_MEMALIGN =
        new NativeFunction(
            "posix_memalign", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG);
    static final NativeFunction FREE = new NativeFunction("free", ValueLayout.ADDRESS);
  }
}
