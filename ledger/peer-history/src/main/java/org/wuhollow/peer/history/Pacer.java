package org.wuhollow.peer.history;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides whether the ledger leaves CPU time for the histories. Thread-safe.
 *
 * <p>A low scheduling priority cannot replace this. A Java thread that gets no core delays every
 * safepoint of its JVM, and can hold a lock of the block log. A container's quota also ignores
 * priorities. journal/history-cost.md has the measurements behind the limits.
 */
final class Pacer {
  /** For all Java threads. The rest is for garbage collection, compactions and the kernel. */
  private static final double MAX_UTILIZATION = 0.75;

  /** Commits also fall behind for a slow disk, or for other processes on the same cores. */
  static final long MAX_BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * For each core. The ledger's maintenance takes a core for seconds, and current reports would
   * wait for as long. The backlog ends such a burst early if it delays commits.
   */
  private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** For each core. It bounds the pause after an overload has ended. */
  private static final long MAX_DEBT_NANOS = Duration.ofMillis(50).toNanos();

  /** A sample makes a system call for each thread. */
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final int coreCount;
  private final Ticker ticker;
  private final LongSupplier cpuNanosSampler;
  private final LongSupplier backlogAgeNanos;
  private long sampleNanos;

  /** A token bucket of CPU time. */
  private long creditNanos;

  /** {@code cpuNanosSampler} returns the CPU time since its previous call. */
  Pacer(int coreCount, Ticker ticker, LongSupplier cpuNanosSampler, LongSupplier backlogAgeNanos) {
    this.coreCount = coreCount;
    this.ticker = ticker;
    this.cpuNanosSampler = cpuNanosSampler;
    this.backlogAgeNanos = backlogAgeNanos;
    sampleNanos = ticker.read();
  }

  synchronized boolean hasHeadroom() {
    long elapsedNanos = ticker.read() - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos += elapsedNanos;
      creditNanos =
          Math.clamp(
              creditNanos
                  + (long) (elapsedNanos * (coreCount * MAX_UTILIZATION))
                  - cpuNanosSampler.getAsLong(),
              -coreCount * MAX_DEBT_NANOS,
              coreCount * MAX_CREDIT_NANOS);
    }
    return creditNanos >= 0 && backlogAgeNanos.getAsLong() < MAX_BACKLOG_NANOS;
  }
}
