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
  /** The histories leave this share of the cores idle, since commits stall on fuller machines. */
  private static final double IDLE_RESERVE = 0.15;

  /** The Java threads may use this share without any idle time, which other processes can take. */
  private static final double MIN_UTILIZATION = 0.4;

  /** They get no more than this, since a container's quota leaves its cores idle. */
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

  /** A sample makes a system call for each thread, and idle time comes in steps of 10 ms. */
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** A token bucket of CPU time. */
  private final class Budget {
    private long creditNanos;

    void addCredit(double nanos) {
      creditNanos =
          Math.clamp(
              creditNanos + (long) nanos,
              -coreCount * MAX_DEBT_NANOS,
              coreCount * MAX_CREDIT_NANOS);
    }

    boolean hasCredit() {
      return creditNanos >= 0;
    }
  }

  private final int coreCount;
  private final Ticker ticker;
  private final Supplier<CpuSampler.Sample> sampler;
  private final LongSupplier backlogAgeNanos;
  private final Budget idleBudget = new Budget();
  private final Budget minBudget = new Budget();
  private final Budget maxBudget = new Budget();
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

  synchronized boolean hasHeadroom() {
    long elapsedNanos = ticker.read() - sampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos += elapsedNanos;
      CpuSampler.Sample sample = sampler.get();
      double capacityNanos = (double) elapsedNanos * coreCount;
      idleBudget.addCredit(sample.idleNanos() - IDLE_RESERVE * capacityNanos);
      minBudget.addCredit(MIN_UTILIZATION * capacityNanos - sample.javaNanos());
      maxBudget.addCredit(MAX_UTILIZATION * capacityNanos - sample.javaNanos());
    }
    return (idleBudget.hasCredit() || minBudget.hasCredit())
        && maxBudget.hasCredit()
        && backlogAgeNanos.getAsLong() < MAX_BACKLOG_NANOS;
  }
}
