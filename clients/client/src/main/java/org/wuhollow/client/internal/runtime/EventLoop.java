package org.wuhollow.client.internal.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.wuhollow.transport.BatchingWindow;

/** The single thread that owns a client's state. Tasks run one at a time, in order. */
public interface EventLoop {
  /** A scheduled task. Cancelling it on the event loop guarantees that it does not run. */
  interface Timer {
    Timer NONE = () -> {};

    void cancel();
  }

  /** Returns monotonic time, which is never negative. */
  long getTimeMs();

  long getWallClockMs();

  /** Runs {@code task} on the event loop. Callable from any thread. */
  void execute(Runnable task);

  Timer schedule(long delayMs, Runnable task);

  /** Runs CPU-bound {@code work} on a worker thread, then {@code continuation} on the loop. */
  void executeOnWorker(Runnable work, Runnable continuation);

  /** Runs application code, which may block, outside the event loop. */
  void executeCallback(Runnable callback);

  /** Creates a window that flushes on this loop. The client's limit on open calls bounds it. */
  default <T> BatchingWindow<T> createWindow(int maxBatchSize, Consumer<List<T>> consumer) {
    return new BatchingWindow<>(
        (task, delayNanos) -> schedule(TimeUnit.NANOSECONDS.toMillis(delayNanos), task),
        () -> TimeUnit.MILLISECONDS.toNanos(getTimeMs()),
        Duration.ZERO,
        maxBatchSize,
        Integer.MAX_VALUE,
        consumer);
  }
}
