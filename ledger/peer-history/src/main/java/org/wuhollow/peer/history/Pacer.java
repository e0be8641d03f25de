package org.wuhollow.peer.history;

import com.google.common.base.Ticker;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides whether the ledger leaves CPU time for the histories. Thread-safe.
 *
 * <p>A low scheduling priority cannot replace this. A Java thread that gets no core delays every
 * safepoint of its JVM, and can hold a lock of the block log. A container's quota also ignores
 * priorities.
 */
final class Pacer {
  /**
   * The kernel's work for the network adds about 0.15 at a high rate, and a peer stalls from 0.85
   * on, so the history must have paused well before.
   */
  static final double MAX_UTILIZATION = 0.55;

  /** Commits also fall behind for a slow disk, or for other processes on the same cores. */
  static final long MAX_BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  /** For each core. The kernel reports CPU time in steps of 10 ms. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(20).toNanos();

  /** For each core. It bounds the pause after an overload has ended. */
  private static final long MAX_DEBT_NANOS = Duration.ofMillis(100).toNanos();

  private final int coreCount;
  private final Ticker ticker;
  private final LongSupplier processCpuNanos;
  private final LongSupplier backlogAgeNanos;
  private long lastNanos;
  private long lastCpuNanos;
  private long creditNanos;

  Pacer(int coreCount, Ticker ticker, LongSupplier processCpuNanos, LongSupplier backlogAgeNanos) {
    this.coreCount = coreCount;
    this.ticker = ticker;
    this.processCpuNanos = processCpuNanos;
    this.backlogAgeNanos = backlogAgeNanos;
    lastNanos = ticker.read();
    lastCpuNanos = processCpuNanos.getAsLong();
  }

  static Pacer forThisProcess(LongSupplier backlogAgeNanos) {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new Pacer(
        Runtime.getRuntime().availableProcessors(),
        Ticker.systemTicker(),
        system::getProcessCpuTime,
        backlogAgeNanos);
  }

  /** All threads of the process count, so compactions and garbage collection do too. */
  synchronized boolean hasHeadroom() {
    long nowNanos = ticker.read();
    long cpuNanos = processCpuNanos.getAsLong();
    long earnedNanos = (long) ((nowNanos - lastNanos) * (coreCount * MAX_UTILIZATION));
    creditNanos =
        Math.clamp(
            creditNanos + earnedNanos - (cpuNanos - lastCpuNanos),
            -coreCount * MAX_DEBT_NANOS,
            coreCount * MAX_CREDIT_NANOS);
    lastNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    return creditNanos >= 0 && backlogAgeNanos.getAsLong() < MAX_BACKLOG_NANOS;
  }
}
