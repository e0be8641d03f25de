package org.wuhollow.orderer.rpc;

import java.io.IOException;
import java.time.Clock;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.wuhollow.orderer.consensus.Scheduler;

/** The production {@link Scheduler}: one loop thread, and a few threads for blocking I/O. */
public final class EventLoop implements Scheduler, AutoCloseable {
  private static final int IO_THREAD_COUNT = 4;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;
  private static final long STALL_TIMEOUT_MS = 15_000;
  private static final long IDLE = Long.MAX_VALUE;

  private final Clock clock;
  private final Consumer<Throwable> onFailure;
  private final ScheduledThreadPoolExecutor loop;
  private final ExecutorService ioExecutor;

  /** For each thread, when its running task started, or {@link #IDLE}. */
  private final Map<Thread, AtomicLong> taskStartTimesMs = new ConcurrentHashMap<>();

  private volatile boolean isStopped;

  /**
   * After the first exception of any task, no further task runs and {@code onFailure} is called.
   */
  public EventLoop(Clock clock, Consumer<Throwable> onFailure) {
    this.clock = clock;
    this.onFailure = onFailure;
    loop =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("orderer-loop").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    loop.setRemoveOnCancelPolicy(true);
    loop.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    ioExecutor =
        new ThreadPoolExecutor(
            IO_THREAD_COUNT,
            IO_THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("orderer-io-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long getWallTimeMs() {
    return clock.millis();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runGuarded(task::run));
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    Future<?> future = loop.schedule(() -> runGuarded(task::run), delayMs, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void executeBlocking(BlockingOperation operation, Runnable onComplete) {
    ioExecutor.execute(
        () -> {
          runGuarded(operation);
          execute(onComplete);
        });
  }

  /**
   * Runs {@code task} on the loop, waits for it, and throws what it throws. A failure {@linkplain
   * #stop stops} the loop, so that no queued task sees the state that it left.
   */
  public void runAndWait(Runnable task) {
    try {
      CompletableFuture.runAsync(() -> runOrStop(task), loop).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Lets no further task, timer or completion run, except through {@link #runAndWait}. */
  public void stop() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }

  /** Returns whether a task has run for so long that its disk hangs. Any thread may call this. */
  public boolean isStalled() {
    long maxStartTimeMs = getMonotonicTimeMs() - STALL_TIMEOUT_MS;
    return taskStartTimesMs.values().stream().anyMatch(timeMs -> timeMs.get() <= maxStartTimeMs);
  }

  private void runOrStop(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      stop();
      throw e;
    }
  }

  private void runGuarded(BlockingOperation task) {
    if (isStopped) {
      return;
    }
    AtomicLong startTimeMs =
        taskStartTimesMs.computeIfAbsent(Thread.currentThread(), _ -> new AtomicLong(IDLE));
    startTimeMs.set(getMonotonicTimeMs());
    try {
      task.run();
    } catch (IOException | RuntimeException | Error e) {
      if (!isStopped) {
        isStopped = true;
        onFailure.accept(e);
      }
    } finally {
      startTimeMs.set(IDLE);
    }
  }

  /** Waits for running tasks without interrupting them: an interrupt closes a file channel. */
  @Override
  public void close() {
    stop();
    loop.shutdown();
    ioExecutor.shutdown();
    try {
      var _ = loop.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      var _ = ioExecutor.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
