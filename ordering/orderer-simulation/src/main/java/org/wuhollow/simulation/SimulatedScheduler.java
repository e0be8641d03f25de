package org.wuhollow.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.testsupport.EventQueue;

/** The event loop and clocks of one process. It can be paused, and it ends with the process. */
public final class SimulatedScheduler implements Scheduler {
  private final EventQueue events;
  private final long wallClockOffsetMs;
  private final LongSupplier diskDelayMs;
  private final Consumer<RuntimeException> failureHandler;
  private final SimulatedProcessor processor;
  private long resumeTimeMs;
  private boolean isStopped;

  public SimulatedScheduler(
      EventQueue events,
      long wallClockOffsetMs,
      LongSupplier diskDelayMs,
      Consumer<RuntimeException> failureHandler) {
    this.events = events;
    this.wallClockOffsetMs = wallClockOffsetMs;
    this.diskDelayMs = diskDelayMs;
    this.failureHandler = failureHandler;
    processor = new SimulatedProcessor(events);
  }

  public void stop() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }

  public void pause(long durationMs) {
    resumeTimeMs = Math.max(resumeTimeMs, events.getTimeMs() + durationMs);
  }

  public SimulatedProcessor getProcessor() {
    return processor;
  }

  /** Runs the task now, or when the pause ends. */
  public void runTask(Runnable task) {
    runTask(SimulatedProcessor.LOCAL_SOURCE_ID, task);
  }

  /** The tasks of one {@code sourceId} keep their order while the processor is busy. */
  public void runTask(int sourceId, Runnable task) {
    if (isStopped) {
      return;
    }
    if (events.getTimeMs() < resumeTimeMs) {
      schedule(resumeTimeMs - events.getTimeMs(), task);
    } else {
      processor.runTask(sourceId, () -> runUnlessStopped(task));
    }
  }

  private void runUnlessStopped(Runnable task) {
    if (isStopped) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      if (!isStopped) {
        failureHandler.accept(e);
      }
    }
  }

  @Override
  public long getMonotonicTimeMs() {
    return events.getTimeMs();
  }

  @Override
  public long getWallTimeMs() {
    return wallClockOffsetMs + events.getTimeMs();
  }

  @Override
  public void execute(Runnable task) {
    events.schedule(0, () -> runTask(task));
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    CancellableTask timer = new CancellableTask(task);
    events.schedule(delayMs, () -> runTask(timer));
    return timer;
  }

  /** The operation and its completion are separate events, so a crash can fall between them. */
  @Override
  public void executeBlocking(BlockingOperation operation, Runnable onComplete) {
    schedule(
        diskDelayMs.getAsLong(),
        () -> {
          try {
            operation.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          schedule(diskDelayMs.getAsLong() / 2, onComplete);
        });
  }

  private static final class CancellableTask implements Runnable, Timer {
    private final Runnable task;
    private boolean isCancelled;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!isCancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }
}
