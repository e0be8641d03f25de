package org.wuhollow.consensus.conformance;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.Scheduler;

/** An event loop on a real thread, for one plugin instance. */
@SuppressWarnings("FutureReturnValueIgnored") // Every task reports its own exception.
final class ThreadScheduler implements Scheduler {
  private final ScheduledThreadPoolExecutor loop =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService blockingExecutor = Executors.newCachedThreadPool();
  private final Consumer<Throwable> onFailure;
  private volatile boolean isStopped;

  ThreadScheduler(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  @Override
  public long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Scheduler.Timer schedule(long delayMs, Runnable task) {
    ScheduledFuture<?> future =
        loop.schedule(() -> runGuarded(task::run), delayMs, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void executeBlocking(Scheduler.BlockingOperation operation, Runnable onComplete) {
    blockingExecutor.execute(
        () ->
            runGuarded(
                () -> {
                  operation.run();
                  execute(onComplete);
                }));
  }

  /** Runs {@code function} on the loop, and returns its result. */
  <T> T call(Callable<T> function) {
    try {
      return loop.submit(function).get(2, TimeUnit.MINUTES);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      throw new AssertionError("A call on the event loop failed", e);
    }
  }

  /** Drops pending tasks, waits for running disk operations, and closes {@code consensus}. */
  void stopAndClose(Consensus consensus) {
    isStopped = true;
    call(
        () -> {
          blockingExecutor.close();
          consensus.close();
          return null;
        });
    loop.shutdownNow();
  }

  private void runGuarded(Scheduler.BlockingOperation operation) {
    try {
      if (!isStopped) {
        operation.run();
      }
    } catch (IOException | RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }
}
