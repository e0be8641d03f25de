package org.wuhollow.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/**
 * The contents of {@code node.yaml}. The resource of that name documents each setting and holds its
 * default; a new setting needs a component here and a line there.
 */
public record NodeSettings(
    String name,
    int nodeId,
    NodeRole role,
    String listenHost,
    int listenPort,
    String monitoringHost,
    int monitoringPort,
    long memoryBudgetMib,
    int logSegmentKib,
    int retainedSegments,
    int archiveAfterSegments,
    CatchUpMode catchUpMode,
    HistoryMode history) {
  public static final long MIN_MEMORY_BUDGET_MIB = 256;

  private static final long MIN_OFF_HEAP_BYTES = 64L << 20;

  public NodeSettings {
    checkRange("node_id", nodeId, 1, Integer.MAX_VALUE);
    checkRange("listen_port", listenPort, 1, 65535);
    checkRange("monitoring_port", monitoringPort, 1, 65535);
    checkRange("log_segment_kib", logSegmentKib, 4, 1 << 20);
    checkRange("retained_segments", retainedSegments, 1, Integer.MAX_VALUE);
    checkRange("archive_after_segments", archiveAfterSegments, 0, Integer.MAX_VALUE);
    if (memoryBudgetMib != 0) {
      checkRange("memory_budget_mib", memoryBudgetMib, MIN_MEMORY_BUDGET_MIB, Integer.MAX_VALUE);
    }
  }

  public long getLogSegmentBytes() {
    return (long) logSegmentKib << 10;
  }

  /** Returns the budget of the whole process, Java heap included. */
  public long getMemoryBudgetBytes() {
    return memoryBudgetMib == 0 ? getMachineMemoryBytes() / 4 * 3 : memoryBudgetMib << 20;
  }

  /** Returns the part of the budget that this process's maximum heap leaves. */
  public long getOffHeapBudgetBytes() {
    return Math.max(MIN_OFF_HEAP_BYTES, getMemoryBudgetBytes() - Runtime.getRuntime().maxMemory());
  }

  /** Returns the physical memory, or the container's limit if that is lower. */
  public static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  private static void checkRange(String setting, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%s is %d, but must be from %d to %d",
              setting,
              value,
              minimum,
              maximum));
    }
  }
}
