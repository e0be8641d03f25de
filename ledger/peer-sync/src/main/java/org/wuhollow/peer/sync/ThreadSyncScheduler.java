package org.wuhollow.peer.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Clock;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.wuhollow.peer.concurrent.Threads;

/** Runs tasks in real time, and discards them once it is stopped. */
final class ThreadSyncScheduler implements SyncScheduler {
  private final ScheduledExecutorService executor =
      new ScheduledThreadPoolExecutor(
          1, Threads.createFactory("head-monitor"), new ThreadPoolExecutor.DiscardPolicy());
  private final Clock wallClock;
  private final Consumer<Throwable> onFatalError;

  ThreadSyncScheduler(Clock wallClock, Consumer<Throwable> onFatalError) {
    this.wallClock = wallClock;
    this.onFatalError = onFatalError;
  }

  @Override
  public long getTimeMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWallTimeMs() {
    return wallClock.millis();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            onFatalError.accept(e);
          }
        };
    var _ = executor.schedule(guardedTask, delayMs, MILLISECONDS);
  }

  @Override
  public void stop() {
    executor.shutdownNow();
    executor.close();
  }
}
