package org.wuhollow.peer.concurrent;

import java.nio.channels.ClosedByInterruptException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Named daemon threads. */
public final class Threads {
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  /** Work that runs until its thread is interrupted. */
  @FunctionalInterface
  public interface Loop {
    void run() throws InterruptedException;
  }

  /** A worker nests a batch of contract calls on its stack. Only the used pages take memory. */
  private static final long LOOP_STACK_BYTES = 8 << 20;

  private Threads() {}

  public static ThreadFactory createFactory(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
  }

  /** Returns a pool whose threads end when idle. The caller bounds the tasks that it submits. */
  public static ThreadPoolExecutor createPool(String name, int threadCount) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            createFactory(name));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Returns an unstarted thread that reports every failure but an interrupt. */
  public static Thread createLoop(String name, Loop loop, Consumer<Throwable> onFatalError) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .stackSize(LOOP_STACK_BYTES)
        .unstarted(
            () -> {
              try {
                loop.run();
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              } catch (RuntimeException | Error e) {
                if (!(e.getCause() instanceof ClosedByInterruptException)) {
                  onFatalError.accept(e);
                }
              }
            });
  }

  /** Interrupts a loop and waits for its end, even if the caller is interrupted. */
  public static void stopLoop(Thread thread) {
    thread.interrupt();
    boolean wasInterrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
