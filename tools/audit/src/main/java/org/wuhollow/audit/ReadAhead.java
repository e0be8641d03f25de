package org.wuhollow.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;

/**
 * Reads tasks from a source on the calling thread, and runs them ahead on an executor. Results and
 * exceptions, those of the source included, reach the caller in the source's order.
 */
public final class ReadAhead<T> {
  private static final int MAX_PENDING_TASKS = 128;

  /** Counts input; a decoded block takes up to 60 times its size, if its fields are empty. */
  static final long MAX_PENDING_BYTES = Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 256);

  /** A computation on {@code byteCount} bytes of input. */
  public record Task<T>(long byteCount, Callable<T> computation) {}

  /** The sequential part of the work. */
  @FunctionalInterface
  public interface Source<T> {
    /** Returns null at the end. It is not called again after null or an exception. */
    @Nullable Task<T> readTask() throws IOException;
  }

  private record PendingTask<T>(long byteCount, Future<T> result) {}

  private final Source<T> source;
  private final Executor executor;
  private final Deque<PendingTask<T>> pendingTasks = new ArrayDeque<>();
  private long pendingBytes;
  private boolean hasSourceEnded;

  public ReadAhead(Source<T> source, Executor executor) {
    this.source = source;
    this.executor = executor;
  }

  /** Waits for the next task's result. Returns null after the last. */
  public @Nullable T takeResult() throws IOException {
    submitTasks();
    PendingTask<T> task = pendingTasks.pollFirst();
    if (task == null) {
      return null;
    }
    pendingBytes -= task.byteCount;
    try {
      return task.result.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case BadDataException cause -> throw cause;
        case UncheckedIOException cause -> throw cause;
        case null, default -> throw new IllegalStateException("a task of the audit failed", e);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the audit was interrupted");
    }
  }

  private void submitTasks() {
    while (!hasSourceEnded
        && pendingTasks.size() < MAX_PENDING_TASKS
        && pendingBytes < MAX_PENDING_BYTES) {
      Task<T> task = null;
      try {
        task = source.readTask();
      } catch (IOException | BadDataException e) {
        pendingTasks.addLast(new PendingTask<>(0, CompletableFuture.failedFuture(e)));
      }
      if (task == null) {
        hasSourceEnded = true;
        return;
      }
      FutureTask<T> result = new FutureTask<>(task.computation);
      executor.execute(result);
      pendingTasks.addLast(new PendingTask<>(task.byteCount, result));
      pendingBytes += task.byteCount;
    }
  }
}
