package org.wuhollow.audit.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Runs checks that read no state beside the replay, in batches. For one submitting thread. */
public final class CheckQueue {
  private static final int BATCH_WEIGHT = 256;
  private static final int MAX_PENDING_BATCHES = 128;

  /**
   * Not the common pool: all of its threads can be waiting for an ordered queue, as they do for the
   * payments when they check reads of balances.
   */
  private static final Executor ORDERED_EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("ordered-checks-", 0).factory());

  private final Executor executor;
  private final boolean isOrdered;
  private final Deque<CompletableFuture<Void>> pendingBatches = new ArrayDeque<>();
  private List<Runnable> batch = new ArrayList<>();
  private int batchWeight;

  private CheckQueue(Executor executor, boolean isOrdered) {
    this.executor = executor;
    this.isOrdered = isOrdered;
  }

  public static CheckQueue createParallel(Executor executor) {
    return new CheckQueue(executor, false);
  }

  /** Returns a queue that runs one check at a time, in the order of submission. */
  public static CheckQueue createOrdered() {
    return new CheckQueue(ORDERED_EXECUTOR, true);
  }

  /** Waits while the queue is full. */
  public void submitCheck(Runnable check) {
    submitCheck(check, 1);
  }

  /** Submits a check that takes the time and memory of {@code weight} ordinary ones. */
  public void submitCheck(Runnable check, int weight) {
    batch.add(check);
    batchWeight += Math.max(1, weight);
    if (batchWeight >= BATCH_WEIGHT) {
      startBatch();
    }
  }

  public void awaitChecks() {
    startBatch();
    pendingBatches.forEach(CompletableFuture::join);
  }

  private void startBatch() {
    if (pendingBatches.size() == MAX_PENDING_BATCHES) {
      pendingBatches.removeFirst().join();
    }
    List<Runnable> checks = batch;
    batch = new ArrayList<>();
    batchWeight = 0;
    Runnable task = () -> checks.forEach(Runnable::run);
    pendingBatches.addLast(
        isOrdered && !pendingBatches.isEmpty()
            ? pendingBatches.getLast().thenRunAsync(task, executor)
            : CompletableFuture.runAsync(task, executor));
  }
}
