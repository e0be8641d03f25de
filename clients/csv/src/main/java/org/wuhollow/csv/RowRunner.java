package org.wuhollow.csv;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.wuhollow.client.LedgerException;

/** Runs a blocking step for many rows at once, so that their calls share bundles. */
public final class RowRunner {
  /**
   * After this many errors no more rows start, so an outage costs one timeout and not one a row.
   */
  public static final int MAX_ERROR_COUNT = 100;

  /** Below the SDK's smallest normal limit of operations in flight. */
  private static final int MAX_OPEN_ROW_COUNT = 4000;

  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private RowRunner() {}

  /** Returns the results of the rows that were started, in order. */
  public static <R extends PlannedRow> List<RowResult> runRows(
      List<R> rows, Function<R, RowResult> step, IntConsumer progress) throws InterruptedException {
    var permits = new Semaphore(MAX_OPEN_ROW_COUNT);
    var errorCount = new AtomicInteger();
    var finishedCount = new AtomicInteger();
    List<Future<RowResult>> futures = new ArrayList<>();
    long lastProgressNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (R row : rows) {
        permits.acquire();
        if (errorCount.get() >= MAX_ERROR_COUNT) {
          break;
        }
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
          lastProgressNanos = System.nanoTime();
          progress.accept(finishedCount.get());
        }
        futures.add(
            executor.submit(
                () -> {
                  try {
                    RowResult result = runStep(step, row);
                    if (result instanceof RowResult.Failed
                        || result instanceof RowResult.Unresolved) {
                      errorCount.incrementAndGet();
                    }
                    return result;
                  } finally {
                    finishedCount.incrementAndGet();
                    permits.release();
                  }
                }));
      }
    }
    return futures.stream().map(RowRunner::getResult).toList();
  }

  private static <R extends PlannedRow> RowResult runStep(Function<R, RowResult> step, R row) {
    try {
      return step.apply(row);
    } catch (LedgerException e) {
      // No failure of a look-up shows whether the row is on the ledger.
      return new RowResult.Unresolved(
          new RowError(row.rowNumber(), "", "the look-up failed: " + e.getMessage()));
    }
  }

  private static RowResult getResult(Future<RowResult> future) {
    if (future.state() == Future.State.FAILED) {
      throw new IllegalStateException("a row failed unexpectedly", future.exceptionNow());
    }
    return future.resultNow();
  }
}
