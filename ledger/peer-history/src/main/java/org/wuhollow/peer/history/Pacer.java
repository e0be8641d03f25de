package org.wuhollow.peer.history;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides whether the ledger leaves CPU time for the histories. Thread-safe.
 *
 * <p>A low scheduling priority cannot replace this. A Java thread that gets no core delays every
 * safepoint of its JVM, and can hold a lock of the block log. A container's quota also ignores
 * priorities. journal/history-cost.md has the measurements behind the limits.
 */
final class Pacer {
  /**
   * For the threads other than the histories'. A ledger that takes more commits faster than a
   * history can follow, so following would only take the ledger's reserve.
   */
  private static final double MAX_LEDGER_UTILIZATION = 0.4;

  /** For all threads. The rest is for garbage collection, compactions and the kernel. */
  private static final double MAX_TOTAL_UTILIZATION = 0.75;

  /** Commits also fall behind for a slow disk, or for other processes on the same cores. */
  static final long MAX_BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * For each core. The ledger's maintenance takes a core for seconds, and current reports would
   * wait for as long. The backlog ends such a burst early if it delays commits.
   */
  private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** For each core. It bounds the pause after an overload has ended. */
  private static final long MAX_DEBT_NANOS = Duration.ofMillis(20).toNanos();

  /** A sample makes a system call for each thread. */
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** A token bucket of CPU time. */
  private final class Budget {
    private final double maxUtilization;
    private long creditNanos;

    Budget(double maxUtilization) {
      this.maxUtilization = maxUtilization;
    }

    void addSample(long elapsedNanos, long cpuNanos) {
      creditNanos =
          Math.clamp(
              creditNanos + (long) (elapsedNanos * (coreCount * maxUtilization)) - cpuNanos,
              -coreCount * MAX_DEBT_NANOS,
              coreCount * MAX_CREDIT_NANOS);
    }
  }

  private final int coreCount;
  private final Ticker ticker;
  private final Supplier<CpuSampler.Sample> sampler;
  private final LongSupplier backlogAgeNanos;
  private final Budget ledgerBudget = new Budget(MAX_LEDGER_UTILIZATION);
  private final Budget totalBudget = new Budget(MAX_TOTAL_UTILIZATION);
  private long sampleNanos;

  Pacer(
      int coreCount,
      Ticker ticker,
      Supplier<CpuSampler.Sample> sampler,
      LongSupplier backlogAgeNanos) {
    this.coreCount = coreCount;
    this.ticker = ticker;
    this.sampler = sampler;
    this.backlogAgeNanos = backlogAgeNanos;
    sampleNanos = ticker.read();
  }

  static Pacer forThisProcess(LongSupplier backlogAgeNanos) {
    return new Pacer(
        Runtime.getRuntime().availableProcessors(),
        Ticker.systemTicker(),
        new CpuSampler()::takeSample,
        backlogAgeNanos);
  }

  /** Only the histories' threads may call this. */
  synchronized boolean hasHeadroom() {
    long elapsedNanos = ticker.read() - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos += elapsedNanos;
      CpuSampler.Sample sample = sampler.get();
      ledgerBudget.addSample(elapsedNanos, sample.ledgerNanos());
      totalBudget.addSample(elapsedNanos, sample.ledgerNanos() + sample.historyNanos());
    }
    return ledgerBudget.creditNanos >= 0
        && totalBudget.creditNanos >= 0
        && backlogAgeNanos.getAsLong() < MAX_BACKLOG_NANOS;
  }
}
