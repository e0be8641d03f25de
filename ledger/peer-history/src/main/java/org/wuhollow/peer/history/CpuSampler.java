package org.wuhollow.peer.history;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Measures the CPU time of this process's Java threads. Not thread-safe.
 *
 * <p>The process's own total would include compactions and compilations. Each takes a core for many
 * seconds, but no commit waits for it.
 */
final class CpuSampler {
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Set<Long> excludedThreadIds = ConcurrentHashMap.newKeySet();
  private Map<Long, Long> lastNanosByThreadId = readNanosByThreadId();

  /** No later sample counts the calling thread. Thread-safe. */
  void excludeCurrentThread() {
    excludedThreadIds.add(Thread.currentThread().threadId());
  }

  /** Returns the CPU time since the previous call. */
  long takeSampleNanos() {
    Map<Long, Long> nanosByThreadId = readNanosByThreadId();
    long cpuNanos = 0;
    for (Map.Entry<Long, Long> thread : nanosByThreadId.entrySet()) {
      if (!excludedThreadIds.contains(thread.getKey())) {
        cpuNanos += thread.getValue() - lastNanosByThreadId.getOrDefault(thread.getKey(), 0L);
      }
    }
    excludedThreadIds.removeIf(threadId -> !nanosByThreadId.containsKey(threadId));
    lastNanosByThreadId = nanosByThreadId;
    return cpuNanos;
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
