package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.testsupport.EventQueue;

/** Runs tasks on the test's thread, in simulated time. */
public final class SimulatedEventLoop implements EventLoop {
  private static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;
  private static final long AWAIT_TIMEOUT_MS = 600_000;

  private final EventQueue queue = new EventQueue();
  private final Set<Object> liveTasks = new HashSet<>();
  private long blockedMs;

  @Override
  public long getTimeMs() {
    return queue.getTimeMs() + blockedMs;
  }

  @Override
  public long getWallClockMs() {
    return WALL_CLOCK_ORIGIN_MS + getTimeMs();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    Object token = new Object();
    liveTasks.add(token);
    queue.schedule(
        delayMs,
        () -> {
          if (liveTasks.remove(token)) {
            task.run();
          }
        });
    return () -> liveTasks.remove(token);
  }

  @Override
  public void executeOnWorker(Runnable work, Runnable continuation) {
    work.run();
    execute(continuation);
  }

  @Override
  public void executeCallback(Runnable callback) {
    execute(callback);
  }

  int getTaskCount() {
    return liveTasks.size();
  }

  /** Lets time pass without running a task, as a long task does. All timers become late. */
  public void blockFor(long durationMs) {
    blockedMs += durationMs;
  }

  public void advanceTime(long durationMs) {
    queue.runFor(durationMs);
  }

  <T> T await(CompletableFuture<T> future) {
    assertThat(queue.runUntil(future::isDone, AWAIT_TIMEOUT_MS)).isTrue();
    return future.join();
  }
}
