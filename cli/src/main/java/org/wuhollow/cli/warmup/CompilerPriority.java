package org.wuhollow.cli.warmup;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restricts the optimizing JIT compiler to idle CPU time, as long as there is some. Any new kind of
 * traffic causes seconds of recompilation, and at equal priority each thread of a small machine
 * that wakes up meanwhile waits for the compiler's time slice. Without idle time both compilers
 * have a raised priority: with only an equal share beside each busy thread, they would leave the
 * code slow, and so the machine saturated, for minutes. See journal/member-budgets.md and
 * journal/cold-code.md.
 */
public final class CompilerPriority {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Duration SAMPLING_INTERVAL = Duration.ofMillis(250);
  private static final double MIN_IDLE_CORES_TO_LOWER = 0.3;
  private static final double MIN_CORES_FOR_COMPILER = 0.2;

  /** The operating system's counters and scheduler. */
  interface Scheduler {
    /** Returns the total idle time of the cores that the process may use. */
    long readIdleNanos() throws IOException;

    /** Returns the compiler's CPU time since the previous call. */
    long takeCompilerNanos();

    void setCompilerLowered(boolean isLowered);
  }

  private final Scheduler scheduler;
  private long sampleNanos;
  private long idleNanos;
  private boolean isLowered;

  CompilerPriority(Scheduler scheduler, long nowNanos) throws IOException {
    this.scheduler = scheduler;
    sampleNanos = nowNanos;
    idleNanos = scheduler.readIdleNanos();
  }

  /** Has no effect unless the kernel permits the process to restore a thread's priority. */
  public static void startThread() {
    Thread.ofPlatform().daemon().name("jit-priority").start(CompilerPriority::controlPriority);
  }

  private static void controlPriority() {
    if (!LinuxScheduler.canRestorePriority()) {
      return;
    }
    LinuxScheduler.raiseCompilers();
    var scheduler = new LinuxScheduler();
    try {
      var priority = new CompilerPriority(scheduler, System.nanoTime());
      while (true) {
        Thread.sleep(SAMPLING_INTERVAL);
        priority.updatePriority(System.nanoTime());
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      scheduler.setCompilerLowered(false);
      LOG.warn("The JIT compiler no longer yields to other threads: {}", e.toString());
    }
  }

  void updatePriority(long nowNanos) throws IOException {
    long previousIdleNanos = idleNanos;
    idleNanos = scheduler.readIdleNanos();
    long compilerNanos = scheduler.takeCompilerNanos();
    long spareNanos = idleNanos - previousIdleNanos + (isLowered ? compilerNanos : 0);
    double spareCores = (double) spareNanos / (nowNanos - sampleNanos);
    sampleNanos = nowNanos;
    boolean shouldLower =
        spareCores >= (isLowered ? MIN_CORES_FOR_COMPILER : MIN_IDLE_CORES_TO_LOWER);
    if (shouldLower != isLowered) {
      isLowered = shouldLower;
      scheduler.setCompilerLowered(shouldLower);
    }
  }
}
