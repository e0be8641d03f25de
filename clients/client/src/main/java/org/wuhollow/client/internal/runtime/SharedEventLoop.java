package org.wuhollow.client.internal.runtime;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of a fixed set of event loops that all clients of the JVM share. Threads are daemons and
 * start on first use. The queues are bounded by the clients' limits on open calls.
 */
public final class SharedEventLoop implements EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(SharedEventLoop.class);
  private static final int THREAD_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());
  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final ThreadFactory LOOP_THREADS = createThreadFactory("wuhollow-client-loop-");
  private static final ExecutorService WORKERS =
      Executors.newFixedThreadPool(THREAD_COUNT, createThreadFactory("wuhollow-client-worker-"));
  private static final List<SharedEventLoop> LOOPS =
      Stream.generate(SharedEventLoop::new).limit(THREAD_COUNT).toList();
  private static final AtomicInteger NEXT_INDEX = new AtomicInteger();

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, LOOP_THREADS);

  private SharedEventLoop() {
    executor.setRemoveOnCancelPolicy(true);
  }

  /** Returns the loops in rotation. */
  public static EventLoop selectNext() {
    return LOOPS.get(Math.floorMod(NEXT_INDEX.getAndIncrement(), LOOPS.size()));
  }

  @Override
  public long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ORIGIN_NANOS);
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runLogged(task));
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    ScheduledFuture<?> future =
        executor.schedule(() -> runLogged(task), delayMs, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void executeOnWorker(Runnable work, Runnable continuation) {
    WORKERS.execute(
        () -> {
          work.run();
          execute(continuation);
        });
  }

  @Override
  public void executeCallback(Runnable callback) {
    // A thread each, so that a callback can wait for another call of the same client.
    Thread.startVirtualThread(callback);
  }

  /** Runs {@code task} so that its failure does not affect the other tasks of a batch. */
  public static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("A task of the client's event loop failed", e);
    }
  }

  private static ThreadFactory createThreadFactory(String namePrefix) {
    return Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
  }
}
