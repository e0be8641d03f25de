package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.client.runtime.EventLoop;

/** Runs tasks on the test's thread, in simulated time. */
final class SimulatedEventLoop implements EventLoop {
  private static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;

  private record Slot(long timeMs, long sequence) {}

  private final NavigableMap<Slot, Runnable> tasks =
      new TreeMap<>(Comparator.comparingLong(Slot::timeMs).thenComparingLong(Slot::sequence));
  private long timeMs;
  private long sequence;

  @Override
  public long getTimeMs() {
    return timeMs;
  }

  @Override
  public long getWallClockMs() {
    return WALL_CLOCK_ORIGIN_MS + timeMs;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    Slot slot = new Slot(timeMs + Math.max(0, delayMs), sequence++);
    tasks.put(slot, task);
    return () -> tasks.remove(slot);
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
    return tasks.size();
  }

  void advanceTime(long durationMs) {
    long endTimeMs = timeMs + durationMs;
    while (!tasks.isEmpty() && tasks.firstKey().timeMs() <= endTimeMs) {
      runNextTask();
    }
    timeMs = endTimeMs;
  }

  /** Runs until {@code future} is complete, for at most ten simulated minutes. */
  <T> T await(CompletableFuture<T> future) {
    long endTimeMs = timeMs + 600_000;
    while (!future.isDone() && !tasks.isEmpty() && timeMs < endTimeMs) {
      runNextTask();
    }
    assertThat(future).isDone();
    return future.join();
  }

  private void runNextTask() {
    Map.Entry<Slot, Runnable> next = tasks.pollFirstEntry();
    timeMs = next.getKey().timeMs();
    next.getValue().run();
  }
}
