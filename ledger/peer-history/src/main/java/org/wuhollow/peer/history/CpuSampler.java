package org.wuhollow.peer.history;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.peer.concurrent.IdleTime;

/**
 * Measures the CPU time of this process's Java threads, and its cores' idle time. Not thread-safe.
 *
 * <p>The process's own total would include compactions and compilations. Each takes a core for many
 * seconds, but no commit waits for it.
 */
final class CpuSampler {
  /**
   * The time since the previous sample.
   *
   * @param idleNanos 0 on a system that does not report it
   */
  record Sample(long javaNanos, long idleNanos) {}

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Set<Long> excludedThreadIds = ConcurrentHashMap.newKeySet();
  private Map<Long, Long> lastNanosByThreadId = readNanosByThreadId();
  private long idleNanos = readIdleNanos();

  /** Later samples count the calling thread's time as idle. Thread-safe. */
  void excludeCurrentThread() {
    excludedThreadIds.add(Thread.currentThread().threadId());
  }

  Sample takeSample() {
    Map<Long, Long> nanosByThreadId = readNanosByThreadId();
    long javaNanos = 0;
    long excludedNanos = 0;
    for (Map.Entry<Long, Long> thread : nanosByThreadId.entrySet()) {
      long cpuNanos = thread.getValue() - lastNanosByThreadId.getOrDefault(thread.getKey(), 0L);
      if (excludedThreadIds.contains(thread.getKey())) {
        excludedNanos += cpuNanos;
      } else {
        javaNanos += cpuNanos;
      }
    }
    excludedThreadIds.removeIf(threadId -> !nanosByThreadId.containsKey(threadId));
    lastNanosByThreadId = nanosByThreadId;
    long previousIdleNanos = idleNanos;
    idleNanos = readIdleNanos();
    return new Sample(javaNanos, idleNanos - previousIdleNanos + excludedNanos);
  }

  private static long readIdleNanos() {
    try {
      return IdleTime.readIdleNanos();
    } catch (IOException _) {
      return 0;
    }
  }

  private Map<Long, Long> readNanosByThreadId() {
    long[] threadIds = threads.getAllThreadIds();
    long[] cpuNanos = threads.getThreadCpuTime(threadIds);
    Map<Long, Long> nanosByThreadId = HashMap.newHashMap(threadIds.length);
    for (int index = 0; index < threadIds.length; index++) {
      // A thread that has ended has the time -1.
      if (cpuNanos[index] >= 0) {
        nanosByThreadId.put(threadIds[index], cpuNanos[index]);
      }
    }
    return nanosByThreadId;
  }
}
