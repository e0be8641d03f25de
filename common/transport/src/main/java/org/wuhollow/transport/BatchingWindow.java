package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Groups items into batches. An item that arrives when idle is flushed at once. Under load there is
 * one flush per interval, and one for every full batch. Thread-safe.
 *
 * <p>Flushes run on the scheduler, one at a time and in order. No timer runs while nothing waits.
 */
public final class BatchingWindow<T> {
  /** Runs a task after a delay, never on the calling thread before returning. */
  public interface Scheduler {
    void schedule(Runnable task, long delayNanos);
  }

  private static final Logger LOG = LoggerFactory.getLogger(BatchingWindow.class);

  private enum State {
    IDLE,
    WAITING,
    DUE,
    FLUSHING
  }

  private final Scheduler scheduler;
  private final LongSupplier nanoTime;
  private final int maxPendingCount;
  private final Consumer<List<T>> consumer;
  private final Queue<T> pending = new ArrayDeque<>();
  private int maxBatchSize;
  private long intervalNanos;
  private long lastFlushNanos;
  private State state = State.IDLE;

  /** Identifies the latest scheduled flush. An earlier one does nothing when it runs. */
  private long generation;

  public BatchingWindow(
      ScheduledExecutorService executor,
      Duration interval,
      int maxBatchSize,
      int maxPendingCount,
      Consumer<List<T>> consumer) {
    this(
        (task, delayNanos) -> {
          var unused = executor.schedule(task, delayNanos, NANOSECONDS);
        },
        System::nanoTime,
        interval,
        maxBatchSize,
        maxPendingCount,
        consumer);
  }

  public BatchingWindow(
      Scheduler scheduler,
      LongSupplier nanoTime,
      Duration interval,
      int maxBatchSize,
      int maxPendingCount,
      Consumer<List<T>> consumer) {
    this.scheduler = scheduler;
    this.nanoTime = nanoTime;
    this.intervalNanos = interval.toNanos();
    this.maxBatchSize = maxBatchSize;
    this.maxPendingCount = maxPendingCount;
    this.consumer = consumer;
    // The first item is flushed at once, even if the interval is raised before it arrives.
    this.lastFlushNanos = nanoTime.getAsLong() - Duration.ofDays(1).toNanos();
  }

  /** Returns false, without adding, if maxPendingCount items wait or the executor is shut down. */
  public synchronized boolean add(T item) {
    if (pending.size() >= maxPendingCount) {
      return false;
    }
    pending.add(item);
    if (state == State.IDLE || (state == State.WAITING && pending.size() >= maxBatchSize)) {
      return scheduleFlush();
    }
    return true;
  }

  /** Changes the interval, from the next flush that is scheduled. */
  public synchronized void setInterval(Duration interval) {
    intervalNanos = interval.toNanos();
  }

  /** Changes the size of a full batch, from the next item or flush. */
  public synchronized void setMaxBatchSize(int maxBatchSize) {
    this.maxBatchSize = maxBatchSize;
  }

  public synchronized int getPendingCount() {
    return pending.size();
  }

  private boolean scheduleFlush() {
    long delayNanos =
        pending.size() >= maxBatchSize
            ? 0
            : Math.max(0, lastFlushNanos + intervalNanos - nanoTime.getAsLong());
    state = delayNanos == 0 ? State.DUE : State.WAITING;
    long scheduledGeneration = ++generation;
    try {
      scheduler.schedule(() -> flushBatch(scheduledGeneration), delayNanos);
      return true;
    } catch (RejectedExecutionException e) {
      pending.clear();
      state = State.IDLE;
      return false;
    }
  }

  private void flushBatch(long scheduledGeneration) {
    List<T> batch;
    synchronized (this) {
      if (scheduledGeneration != generation) {
        return;
      }
      state = State.FLUSHING;
      lastFlushNanos = nanoTime.getAsLong();
      int batchSize = Math.min(pending.size(), maxBatchSize);
      batch = new ArrayList<>(batchSize);
      for (int index = 0; index < batchSize; index++) {
        batch.add(pending.remove());
      }
    }
    try {
      consumer.accept(batch);
    } catch (RuntimeException e) {
      // The executor would hide the exception in a future that nobody reads.
      LOG.error("The consumer of a batch of {} items failed", batch.size(), e);
    } finally {
      finishFlush();
    }
  }

  private synchronized void finishFlush() {
    state = State.IDLE;
    if (!pending.isEmpty()) {
      scheduleFlush();
    }
  }
}
