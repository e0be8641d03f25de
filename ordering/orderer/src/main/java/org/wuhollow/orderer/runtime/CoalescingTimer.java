package org.wuhollow.orderer.runtime;

import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.Scheduler;

/** Runs a task once, at the earliest of the times requested since its last run. */
public final class CoalescingTimer {
  private final Scheduler scheduler;
  private final Runnable task;
  private Scheduler.@Nullable Timer timer;
  private long dueTimeMs;

  public CoalescingTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /** Never runs the task before returning, even if {@code delayMs} is 0. */
  public void scheduleWithin(long delayMs) {
    long requestedTimeMs = scheduler.getMonotonicTimeMs() + delayMs;
    if (timer != null) {
      if (dueTimeMs <= requestedTimeMs) {
        return;
      }
      timer.cancel();
    }
    dueTimeMs = requestedTimeMs;
    timer =
        scheduler.schedule(
            delayMs,
            () -> {
              timer = null;
              task.run();
            });
  }
}
