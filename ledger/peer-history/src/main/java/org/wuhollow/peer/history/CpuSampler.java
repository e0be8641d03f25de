package org.wuhollow.peer.history;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Measures the CPU time of this process's Java threads. Not thread-safe.
 *
 * <p>The process's own total would include compactions and compilations. Each takes a core for many
 * seconds, but no commit waits for it.
 */
final class CpuSampler {
  /** The CPU time since the previous sample. */
  record Sample(long ledgerNanos, long historyNanos) {}

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Set<Long> historyThreadIds = new HashSet<>();
  private Map<Long, Long> lastNanosByThreadId = readNanosByThreadId();

  /** A thread that has called this is a history's. All others are the ledger's. */
  Sample takeSample() {
    historyThreadIds.add(Thread.currentThread().threadId());
    Map<Long, Long> nanosByThreadId = readNanosByThreadId();
    long ledgerNanos = 0;
    long historyNanos = 0;
    for (Map.Entry<Long, Long> thread : nanosByThreadId.entrySet()) {
      long cpuNanos = thread.getValue() - lastNanosByThreadId.getOrDefault(thread.getKey(), 0L);
      if (historyThreadIds.contains(thread.getKey())) {
        historyNanos += cpuNanos;
      } else {
        ledgerNanos += cpuNanos;
      }
    }
    lastNanosByThreadId = nanosByThreadId;
    return new Sample(ledgerNanos, historyNanos);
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
