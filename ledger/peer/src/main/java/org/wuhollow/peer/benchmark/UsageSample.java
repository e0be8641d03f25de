package org.wuhollow.peer.benchmark;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The cumulative counters of this process and of a ledger, at one moment. */
record UsageSample(
    long timeNanos,
    long processCpuNanos,
    Map<String, Long> cpuNanosByThreadName,
    Map<String, Long> nanosByStage,
    long allocatedBytes,
    double verificationCount) {
  static UsageSample take(MeterRegistry meters) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Map<String, Long> cpuNanosByThreadName = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      cpuNanosByThreadName.merge(
          thread.getName().replaceFirst("-\\d+$", ""),
          Math.max(0, threads.getThreadCpuTime(thread.threadId())),
          Long::sum);
    }
    Map<String, Long> nanosByStage = new TreeMap<>();
    for (Timer timer : meters.find("wuhollow.stage.duration").timers()) {
      nanosByStage.put(
          requireNonNull(timer.getId().getTag("stage")),
          (long) timer.totalTime(TimeUnit.NANOSECONDS));
    }
    return new UsageSample(
        System.nanoTime(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos(),
        cpuNanosByThreadName,
        nanosByStage,
        threads.getTotalThreadAllocatedBytes(),
        meters.get("wuhollow.endorsement.verifications").functionCounter().count());
  }

  /** Returns what was used since {@code start}. A thread that has ended counts as "other". */
  UsageSample subtract(UsageSample start) {
    long cpuNanos = processCpuNanos - start.processCpuNanos;
    Map<String, Long> byThread = subtractValues(cpuNanosByThreadName, start.cpuNanosByThreadName);
    byThread.put("other", cpuNanos - byThread.values().stream().mapToLong(nanos -> nanos).sum());
    return new UsageSample(
        timeNanos - start.timeNanos,
        cpuNanos,
        byThread,
        subtractValues(nanosByStage, start.nanosByStage),
        allocatedBytes - start.allocatedBytes,
        verificationCount - start.verificationCount);
  }

  private static Map<String, Long> subtractValues(Map<String, Long> end, Map<String, Long> start) {
    Map<String, Long> difference = new TreeMap<>();
    end.forEach((name, value) -> difference.put(name, value - start.getOrDefault(name, 0L)));
    difference.values().removeIf(value -> value <= 0);
    return difference;
  }
}
