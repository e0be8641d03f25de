package org.wuhollow.peer.contract;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Kills a process whose current call exceeds its limits. The tight limit is on CPU time, so that a
 * busy machine does not fail a correct function. It also kills one that keeps computing between
 * calls.
 */
final class Watchdog {
  record Limits(Duration cpuTime, Duration elapsedTime) {}

  private static final Executor DELAYED_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private static final Executor IDLE_CHECKS =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

  /** The compilers of a JVM run beside and after its calls, and need far less in all. */
  private static final Duration IDLE_CPU_BURST = Duration.ofSeconds(30);

  /** The process may use the elapsed time divided by this, whether or not it has calls. */
  private static final int IDLE_CPU_DIVISOR = 10;

  /** During a call, a compiler can run beside the contract. */
  private static final int CALL_CORE_COUNT = 2;

  private final ProcessHandle process;
  private final long idleCpuBurstNanos;

  /** What the process may still use beyond its calls. Negative once it must end. */
  private long idleCpuBudgetNanos;

  private long accountedNanos = System.nanoTime();
  private long accountedCpuNanos;

  /** The time in calls since {@code accountedNanos}. */
  private long callNanos;

  /** The start of the current call, or {@code accountedNanos} if that is later. */
  private long unaccountedStartNanos;

  private @Nullable Limits limits;
  private long startNanos;
  private boolean isPaused;
  private long pauseStartNanos;

  /** Taken at a call's first check, because reading it costs more than most calls. */
  private @Nullable Duration initialCpuTime;

  private boolean isCheckScheduled;
  private @Nullable String killReason;

  Watchdog(ProcessHandle process) {
    this(process, IDLE_CPU_BURST);
  }

  Watchdog(ProcessHandle process, Duration idleCpuBurst) {
    this.process = process;
    idleCpuBurstNanos = idleCpuBurst.toNanos();
    idleCpuBudgetNanos = idleCpuBurstNanos;
    IDLE_CHECKS.execute(this::checkIdleCpuTime);
  }

  synchronized void startCall(Limits callLimits) {
    limits = callLimits;
    startNanos = System.nanoTime();
    unaccountedStartNanos = startNanos;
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
    callNanos += System.nanoTime() - unaccountedStartNanos;
    enforceIdleCpuBudget();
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

  private synchronized void checkIdleCpuTime() {
    if (killReason != null || !process.isAlive()) {
      return;
    }
    long nowNanos = System.nanoTime();
    long cpuNanos =
        process.info().totalCpuDuration().map(Duration::toNanos).orElse(accountedCpuNanos);
    callNanos += limits == null ? 0 : nowNanos - unaccountedStartNanos;
    long allowanceNanos =
        (nowNanos - accountedNanos) / IDLE_CPU_DIVISOR + CALL_CORE_COUNT * callNanos;
    idleCpuBudgetNanos =
        Math.min(
            idleCpuBurstNanos,
            idleCpuBudgetNanos + allowanceNanos - (cpuNanos - accountedCpuNanos));
    accountedNanos = nowNanos;
    unaccountedStartNanos = nowNanos;
    accountedCpuNanos = cpuNanos;
    callNanos = 0;
    enforceIdleCpuBudget();
    IDLE_CHECKS.execute(this::checkIdleCpuTime);
  }

  /** Lets a running call end first, since that call need not be the cause. */
  private void enforceIdleCpuBudget() {
    if (idleCpuBudgetNanos < 0 && limits == null) {
      killProcess("it kept using CPU time between its calls");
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
