package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The thread that owns a replica's state. Its methods are thread-safe. */
final class ReplicaThread {
  /** Work for the thread. An exception stops the node. */
  interface Task {
    void run() throws IOException;
  }

  private final ScheduledThreadPoolExecutor executor;
  private final Consumer<Throwable> onFailure;
  private Task afterEachTask = () -> {};
  private volatile boolean isStopped;
  private volatile @Nullable Thread ownThread;

  ReplicaThread(String name, Consumer<Throwable> onFailure) {
    this.executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    this.onFailure = onFailure;
  }

  /** Sets what runs after every task. Call this before the first task is queued. */
  void setAfterEachTask(Task task) {
    afterEachTask = task;
  }

  void executeTask(Task task) {
    executor.execute(() -> runTask(task));
  }

  /** Runs {@code task} at once if the caller is this thread. */
  void runOrExecuteTask(Runnable task) {
    if (Thread.currentThread().equals(ownThread)) {
      task.run();
    } else {
      executeTask(task::run);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runTask reports every exception.
  void scheduleTask(long delayMs, Task task) {
    executor.schedule(() -> runTask(task), delayMs, TimeUnit.MILLISECONDS);
  }

  /** Drops all queued tasks. The result completes after {@code lastTask} has run on the thread. */
  CompletableFuture<Void> stopAfter(Task lastTask) {
    isStopped = true;
    return CompletableFuture.runAsync(
        () -> {
          try {
            lastTask.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            executor.shutdownNow();
          }
        },
        executor);
  }

  private void runTask(Task task) {
    if (isStopped) {
      return;
    }
    ownThread = Thread.currentThread();
    try {
      task.run();
      afterEachTask.run();
    } catch (IOException | RuntimeException | Error e) {
      isStopped = true;
      onFailure.accept(e);
    }
  }
}
