package org.wuhollow.peer.contract;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Kills a process whose current call exceeds its limits. The tight limit is on CPU time, so that a
 * busy machine does not fail a correct function. No timer runs while the process is idle.
 */
final class Watchdog {
  record Limits(Duration cpuTime, Duration elapsedTime) {}

  private static final Executor DELAYED_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final ProcessHandle process;
  private @Nullable Limits limits;
  private long startNanos;
  private boolean isPaused;
  private long pauseStartNanos;

  /** Taken at a call's first check, because reading it costs more than most calls. */
  private @Nullable Duration initialCpuTime;

  private boolean isCheckScheduled;
  private @Nullable String killReason;

  Watchdog(ProcessHandle process) {
    this.process = process;
  }

  synchronized void startCall(Limits callLimits) {
    limits = callLimits;
    startNanos = System.nanoTime();
    initialCpuTime = null;
    scheduleCheck();
  }

  /** Stops the timeout, but not the limit of CPU time, until {@link #resumeTimeout}. */
  synchronized void pauseTimeout() {
    isPaused = true;
    pauseStartNanos = System.nanoTime();
  }

  synchronized void resumeTimeout() {
    isPaused = false;
    startNanos += System.nanoTime() - pauseStartNanos;
  }

  synchronized void finishCall() {
    limits = null;
  }

  synchronized @Nullable String getKillReason() {
    return killReason;
  }

  /** Keeps the first {@code reason}. */
  synchronized void killProcess(String reason) {
    if (killReason == null) {
      killReason = reason;
      // A descendant could hold the pipe open, which would block its reader.
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      DELAYED_EXECUTOR.execute(this::checkLimits);
    }
  }

  private synchronized void checkLimits() {
    isCheckScheduled = false;
    if (limits == null) {
      return;
    }
    Duration cpuTime = process.info().totalCpuDuration().orElse(Duration.ZERO);
    if (initialCpuTime == null) {
      initialCpuTime = cpuTime;
    }
    if (cpuTime.minus(initialCpuTime).compareTo(limits.cpuTime()) > 0) {
      killProcess("it exceeded the CPU time limit of " + limits.cpuTime().toMillis() + " ms");
    } else if (!isPaused && System.nanoTime() - startNanos > limits.elapsedTime().toNanos()) {
      killProcess("it exceeded the timeout of " + limits.elapsedTime().toMillis() + " ms");
    } else {
      scheduleCheck();
    }
  }
}
