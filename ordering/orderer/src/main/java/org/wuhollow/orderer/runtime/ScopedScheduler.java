package org.wuhollow.orderer.runtime;

import java.io.IOException;
import org.wuhollow.orderer.consensus.Scheduler;

/** A view of a scheduler whose tasks, timers and completions no longer run once it is closed. */
final class ScopedScheduler implements Scheduler {
  private final Scheduler delegate;
  private volatile boolean isClosed;

  ScopedScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  @Override
  public long getMonotonicTimeMs() {
    return delegate.getMonotonicTimeMs();
  }

  @Override
  public long getWallTimeMs() {
    return delegate.getWallTimeMs();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(guardTask(task));
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    return delegate.schedule(delayMs, guardTask(task));
  }

  @Override
  public void executeBlocking(BlockingOperation operation, Runnable onComplete) {
    delegate.executeBlocking(
        () -> {
          try {
            if (!isClosed) {
              operation.run();
            }
          } catch (IOException | RuntimeException e) {
            // The owner closes its files with the scope, which fails an operation in progress.
            if (!isClosed) {
              throw e;
            }
          }
        },
        guardTask(onComplete));
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  private Runnable guardTask(Runnable task) {
    return () -> {
      if (!isClosed) {
        task.run();
      }
    };
  }
}
