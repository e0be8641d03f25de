package org.wuhollow.testsupport;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures work by allocated bytes, which unlike time do not depend on the machine's load. */
public final class Allocations {
  private Allocations() {}

  /** Returns what a second run allocates on this thread. The first one loads the classes. */
  public static long measureBytes(Runnable task) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    task.run();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    task.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  /** Returns what all threads allocate while {@code task} runs once. */
  public static long measureProcessBytes(Runnable task) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getTotalThreadAllocatedBytes();
    task.run();
    return threads.getTotalThreadAllocatedBytes() - startBytes;
  }
}
