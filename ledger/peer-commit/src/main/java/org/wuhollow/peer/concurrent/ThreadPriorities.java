package org.wuhollow.peer.concurrent;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Objects;
import org.wuhollow.storage.NativeFunction;

/**
 * Raises the Linux scheduling priority of the threads that a relay's subtree waits for. The kernel
 * permits that only with {@code CAP_SYS_NICE} or a sufficient {@code RLIMIT_NICE}. Lowering the
 * other threads needs neither, but starves them: see journal/one-core-peers.md.
 */
public final class ThreadPriorities {
  /** Subtracted from the process's nice value, which gives a thread nine times the weight. */
  public static final int NICE_DECREMENT = 10;

  /** Only {@code CAP_SYS_NICE} permits a later change of a raised thread's policy without it. */
  public static final int SCHED_RESET_ON_FORK = 0x4000_0000;

  private static final int CURRENT_THREAD_ID = 0;
  private static final int PRIO_PROCESS = 0;

  private ThreadPriorities() {}

  /** Returns whether the kernel permitted it. Threads that the caller starts do not inherit it. */
  public static boolean raiseCurrentThread() {
    return raiseThread(CURRENT_THREAD_ID, NICE_DECREMENT);
  }

  /** Raises the JVM's existing collector threads, since the JIT compiler runs on during a pause. */
  public static void raisePauseThreads() {
    raiseThreadsNamed(NICE_DECREMENT, "GC Thread#", "VM Thread");
  }

  /** Raises the existing threads whose names start with one of {@code prefixes}. */
  public static void raiseThreadsNamed(int niceDecrement, String... prefixes) {
    File[] tasks = new File("/proc/self/task").listFiles();
    for (File task : Objects.requireNonNullElse(tasks, new File[0])) {
      if (hasName(task, prefixes)) {
        var _ = raiseThread(Integer.parseInt(task.getName()), niceDecrement);
      }
    }
  }

  private static boolean hasName(File task, String[] prefixes) {
    try {
      String name = Files.readString(task.toPath().resolve("comm"));
      return Arrays.stream(prefixes).anyMatch(name::startsWith);
    } catch (IOException threadHasEnded) {
      return false;
    }
  }

  private static boolean raiseThread(int threadId, int niceDecrement) {
    if (!NativeFunction.IS_LINUX) {
      return false;
    }
    int processId = (int) ProcessHandle.current().pid();
    int niceValue = Functions.GET_PRIORITY.invoke(PRIO_PROCESS, processId) - niceDecrement;
    int policy = Functions.GET_SCHEDULER.invoke(threadId) | SCHED_RESET_ON_FORK;
    try (Arena arena = Arena.ofConfined()) {
      return Functions.SET_SCHEDULER.invoke(threadId, policy, arena.allocate(JAVA_INT)) == 0
          && Functions.SET_PRIORITY.invoke(PRIO_PROCESS, threadId, niceValue) == 0;
    }
  }

  /** Linked on first use. */
  private static final class Functions {
    static final NativeFunction GET_PRIORITY =
        new NativeFunction("getpriority", JAVA_INT, JAVA_INT);
    static final NativeFunction SET_PRIORITY =
        new NativeFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    static final NativeFunction GET_SCHEDULER = new NativeFunction("sched_getscheduler", JAVA_INT);
    static final NativeFunction SET_SCHEDULER =
        new NativeFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
  }
}
