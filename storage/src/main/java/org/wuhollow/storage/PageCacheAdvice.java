package org.wuhollow.storage;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Tells Linux how files will be used, through C library calls that the JDK does not offer. Advice
 * never changes a result, so failures are ignored, and on other systems nothing happens.
 */
@SuppressWarnings("restricted") // The launchers enable native access.
final class PageCacheAdvice {
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int MADV_RANDOM = 1;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int O_RDONLY_CLOEXEC = 0x80000;

  private PageCacheAdvice() {}

  /** Makes a page fault read one page, instead of the pages around it too. */
  static void adviseRandomReads(MemorySegment mapping) {
    if (IS_LINUX && mapping.byteSize() > 0) {
      callFunction(Functions.MADVISE, mapping, mapping.byteSize(), MADV_RANDOM);
    }
  }

  static void evictFile(Path file) {
    if (!IS_LINUX) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          callFunction(Functions.OPEN, arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
      if (descriptor >= 0) {
        callFunction(Functions.POSIX_FADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        callFunction(Functions.CLOSE, descriptor);
      }
    }
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("a C library call failed: " + function, e);
    }
  }

  /** Linked on first use. */
  private static final class Functions {
    static final MethodHandle MADVISE =
        linkFunction("madvise", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    static final MethodHandle OPEN =
        linkFunction("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
    static final MethodHandle CLOSE = linkFunction("close", ValueLayout.JAVA_INT);
    static final MethodHandle POSIX_FADVISE =
        linkFunction(
            "posix_fadvise",
            ValueLayout.JAVA_INT,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_INT);

    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name),
          FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    }
  }
}
