package org.wuhollow.peer.state.runs;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads every row of a start's tables once, since no call or compaction may ever read some. */
final class TableVerifier implements AutoCloseable {
  private static final int ROWS_PER_CLOCK_READ = 256;
  private static final long WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long PAUSE_NANOS = 9 * WORK_NANOS;

  /** Applies during {@link VersionCacheManager#COLD_START_DURATION}. */
  private static final long COLD_PAUSE_NANOS = 49 * WORK_NANOS;

  /** Tables up to this total size are read without pauses, so that a start can wait for them. */
  private static final long MAX_SMALL_STORE_BYTES = 16 << 20;

  private final ExecutorService executor = BackgroundWriter.createExecutor("state-verify");
  private final CountDownLatch closeRequest = new CountDownLatch(1);
  private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private final CompletableFuture<Void> scan;
  private final boolean isSmall;

  /** Releases {@code runs} when it ends. */
  TableVerifier(RunSet runs) {
    isSmall =
        Run.sumOverTables(
                List.of(runs.getNonEmptyRuns()),
                table -> (long) table.keyFileBytes() + table.valueFileBytes())
            <= MAX_SMALL_STORE_BYTES;
    scan =
        CompletableFuture.runAsync(
            () -> {
              try {
                readRows(runs);
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              } catch (RuntimeException e) {
                failure.complete(e);
              } catch (InternalError e) {
                failure.complete(MappedFile.describeMappingError(e));
              } finally {
                runs.release();
              }
            },
            executor);
  }

  void throwIfFailed() {
    if (failure.isDone()) {
      throw failure.join();
    }
  }

  void awaitEndIfSmall() {
    if (isSmall) {
      scan.join();
      throwIfFailed();
    }
  }

  void addFailureListener(Consumer<RuntimeException> listener) {
    var _ = failure.thenAccept(listener);
  }

  @Override
  public void close() {
    closeRequest.countDown();
    executor.close();
  }

  private void readRows(RunSet runs) throws InterruptedException {
    long resumeNanos = System.nanoTime();
    long coldEndNanos = resumeNanos + VersionCacheManager.COLD_START_DURATION.toNanos();
    for (Run run : runs.getNonEmptyRuns()) {
      Cursor rows = run.createCursor(Cursor.FIRST_KEY, 0);
      for (long rowCount = 0; rows.advance(); rowCount++) {
        if (!rows.isDeleted()) {
          var _ = rows.loadValue();
        }
        if (!isSmall
            && rowCount % ROWS_PER_CLOCK_READ == 0
            && System.nanoTime() - resumeNanos > WORK_NANOS) {
          long pauseNanos = resumeNanos - coldEndNanos < 0 ? COLD_PAUSE_NANOS : PAUSE_NANOS;
          if (closeRequest.await(pauseNanos, TimeUnit.NANOSECONDS)) {
            return;
          }
          resumeNanos = System.nanoTime();
        }
      }
    }
  }
}
