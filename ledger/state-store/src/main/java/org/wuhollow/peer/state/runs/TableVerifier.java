package org.wuhollow.peer.state.runs;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads every row of a start's tables once, since no call or compaction may ever read some. */
final class TableVerifier implements AutoCloseable {
  private static final int ROWS_PER_CLOCK_READ = 256;
  private static final long WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long PAUSE_NANOS = 9 * WORK_NANOS;

  private final ExecutorService executor = BackgroundWriter.createExecutor("state-verify");
  private final CountDownLatch closeRequest = new CountDownLatch(1);
  private volatile @Nullable RuntimeException failure;

  /** Releases {@code runs} when it ends. */
  TableVerifier(RunSet runs) {
    executor.execute(
        () -> {
          try {
            readRows(runs);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (RuntimeException e) {
            failure = e;
          } catch (InternalError e) {
            failure = MappedFile.describeMappingError(e);
          } finally {
            runs.release();
          }
        });
  }

  void throwIfFailed() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  @Override
  public void close() {
    closeRequest.countDown();
    executor.close();
  }

  private void readRows(RunSet runs) throws InterruptedException {
    long resumeNanos = System.nanoTime();
    for (Run run : runs.getNonEmptyRuns()) {
      Cursor rows = run.createCursor(Cursor.FIRST_KEY, 0);
      for (long rowCount = 0; rows.advance(); rowCount++) {
        if (!rows.isDeleted()) {
          var _ = rows.loadValue();
        }
        if (rowCount % ROWS_PER_CLOCK_READ == 0 && System.nanoTime() - resumeNanos > WORK_NANOS) {
          if (closeRequest.await(PAUSE_NANOS, TimeUnit.NANOSECONDS)) {
            return;
          }
          resumeNanos = System.nanoTime();
        }
      }
    }
  }
}
