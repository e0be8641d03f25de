package org.wuhollow.replica;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs one write at a time, so that the next batch is decoded while the database works. */
final class BackgroundWriter implements AutoCloseable {
  interface Write {
    void run() throws SQLException;
  }

  private CompletableFuture<?> pendingWrite = CompletableFuture.completedFuture(null);

  boolean isIdle() {
    return pendingWrite.isDone();
  }

  /** First waits for the previous write, and throws its failure. */
  void startWrite(Write write) throws SQLException {
    awaitWrite();
    pendingWrite =
        CompletableFuture.runAsync(
            () -> {
              try {
                write.run();
              } catch (SQLException e) {
                throw new CompletionException(e);
              }
            },
            Thread::startVirtualThread);
  }

  void awaitWrite() throws SQLException {
    try {
      pendingWrite.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Ignores a failure of the last write, which the next session would meet again. */
  @Override
  public void close() {
    pendingWrite.exceptionally(_ -> null).join();
  }
}
