package org.wuhollow.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * Tells Linux how files and memory will be used, through C library calls that the JDK does not
 * offer. Advice never changes a result, so failures are ignored, and on other systems nothing
 * happens.
 */
public final class PageCacheAdvice {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_HUGEPAGE = 14;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int O_RDONLY_CLOEXEC = 0x80000;

  private PageCacheAdvice() {}

  /** Makes a page fault read one page, instead of the pages around it too. */
  public static void adviseRandomReads(MemorySegment mapping) {
    adviseMemory(mapping, MADV_RANDOM);
  }

  static void adviseHugePages(MemorySegment memory) {
    adviseMemory(memory, MADV_HUGEPAGE);
  }

  private static void adviseMemory(MemorySegment mapping, int advice) {
    if (NativeFunction.IS_LINUX && mapping.byteSize() > 0) {
      Functions.MADVISE.invoke(mapping, mapping.byteSize(), advice);
    }
  }

  /**
   * Keeps a mapping resident until it is unlocked or unmapped. Returns false if the limits forbid
   * that.
   */
  public static boolean lockInMemory(MemorySegment mapping) {
    return NativeFunction.IS_LINUX && Functions.MLOCK.invoke(mapping, mapping.byteSize()) == 0;
  }

  public static void unlockMemory(MemorySegment mapping) {
    if (NativeFunction.IS_LINUX) {
      Functions.MUNLOCK.invoke(mapping, mapping.byteSize());
    }
  }

  static void evictFile(Path file, long sizeBytes) {
    if (!NativeFunction.IS_LINUX) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = Functions.OPEN.invoke(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
      if (descriptor >= 0) {
        Functions.POSIX_FADVISE.invoke(descriptor, 0L, sizeBytes, POSIX_FADV_DONTNEED);
        Functions.CLOSE.invoke(descriptor);
      }
    }
  }

  /** Linked on first use. */
  private static final class Functions {
    static final NativeFunction MADVISE =
        new NativeFunction(
            "madvise", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    static final NativeFunction MLOCK =
        new NativeFunction("mlock", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG);
    static final NativeFunction MUNLOCK =
        new NativeFunction("munlock", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG);
    static final NativeFunction OPEN =
        new NativeFunction("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
    static final NativeFunction CLOSE = new NativeFunction("close", ValueLayout.JAVA_INT);
    static final NativeFunction POSIX_FADVISE =
        new NativeFunction(
            "posix_fadvise",
            ValueLayout.JAVA_INT,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_INT);
  }
}
