package org.wuhollow.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The totals that all callers of one server share.
 *
 * @param handshakeCount connections that are not authenticated yet
 * @param connectionCount authenticated connections
 * @param memoryBytes what connections, calls, partial requests and unsent responses hold
 * @param eventLoopCoreCount the event-loop time of one account
 */
record ServerLimits(
    int handshakeCount, int connectionCount, long memoryBytes, double eventLoopCoreCount) {
  private static final int MAX_FILE_DESCRIPTORS = 32_768;

  static ServerLimits forProcess() {
    int descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? (int) Math.min(system.getMaxFileDescriptorCount(), MAX_FILE_DESCRIPTORS)
            : MAX_FILE_DESCRIPTORS;
    return new ServerLimits(
        descriptorCount / 16,
        descriptorCount / 2,
        TransportLimits.MEMORY_BUDGET_BYTES,
        EventLoops.THREAD_COUNT / 3.0);
  }
}
