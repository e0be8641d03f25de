package org.wuhollow.cli.warmup;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.wuhollow.peer.concurrent.IdleTime;
import org.wuhollow.peer.concurrent.ThreadPriorities;
import org.wuhollow.storage.NativeFunction;

/** Reads {@code /proc}, and moves the C2 compiler's threads to and from {@code SCHED_IDLE}. */
final class LinuxScheduler implements CompilerPriority.Scheduler {
  private static final File TASK_DIRECTORY = new File("/proc/self/task");
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final String C1_THREAD_NAME = "C1 Compiler";
  private static final String C2_THREAD_NAME = "C2 Compiler";

  /** Five times the weight of a worker, and half that of a thread that forwards blocks. */
  private static final int C2_NICE_DECREMENT = 7;

  private final NativeFunction setScheduler =
      new NativeFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

  /** The threads at the last change. One that they start later inherits their policy. */
  private final Map<String, Long> cpuNanosByThreadId = new HashMap<>();

  /**
   * Leaving {@code SCHED_IDLE} needs at most the privilege that raising a thread does. The calling
   * thread stays raised, so that it also runs on a saturated machine.
   */
  static boolean canRestorePriority() {
    return ThreadPriorities.raiseCurrentThread();
  }

  /** A thread keeps its nice value through {@code SCHED_IDLE}, under which it has no effect. */
  static void raiseCompilers() {
    ThreadPriorities.raiseThreadsNamed(ThreadPriorities.NICE_DECREMENT, C1_THREAD_NAME);
    ThreadPriorities.raiseThreadsNamed(C2_NICE_DECREMENT, C2_THREAD_NAME);
  }

  @Override
  public long readIdleNanos() throws IOException {
    return IdleTime.readIdleNanos();
  }

  @Override
  public long takeCompilerNanos() {
    long totalNanos = 0;
    for (var thread : cpuNanosByThreadId.entrySet()) {
      long cpuNanos = readCpuNanos(thread.getKey());
      totalNanos += Math.max(0, cpuNanos - thread.setValue(cpuNanos));
    }
    return totalNanos;
  }

  @Override
  public void setCompilerLowered(boolean isLowered) {
    cpuNanosByThreadId.clear();
    int policy = (isLowered ? SCHED_IDLE : SCHED_OTHER) | ThreadPriorities.SCHED_RESET_ON_FORK;
    try (Arena arena = Arena.ofConfined()) {
      for (String threadId : Objects.requireNonNullElse(TASK_DIRECTORY.list(), new String[0])) {
        if (readThreadFile(threadId, "comm").startsWith(C2_THREAD_NAME)) {
          var _ = setScheduler.invoke(Integer.parseInt(threadId), policy, arena.allocate(JAVA_INT));
          cpuNanosByThreadId.put(threadId, readCpuNanos(threadId));
        }
      }
    }
  }

  private static long readCpuNanos(String threadId) {
    String statistics = readThreadFile(threadId, "schedstat");
    return statistics.isEmpty() ? 0 : Long.parseLong(statistics.split(" ", 2)[0]);
  }

  /** Returns an empty string for a thread that has ended. */
  private static String readThreadFile(String threadId, String fileName) {
    try {
      return Files.readString(TASK_DIRECTORY.toPath().resolve(threadId, fileName));
    } catch (IOException threadHasEnded) {
      return "";
    }
  }
}
