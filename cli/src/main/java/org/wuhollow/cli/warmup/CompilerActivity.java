package org.wuhollow.cli.warmup;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.wuhollow.core.rate.DecayingRate;

/** Measures the JIT compiler's recent compilation time per second. */
final class CompilerActivity {
  private static final long TIME_CONSTANT_MS = 2_000;
  private static final double IDLE_COMPILATION_MS_PER_SECOND = 250;

  private final DecayingRate compilationRate = new DecayingRate(TIME_CONSTANT_MS);
  private final long earliestEndMs;
  private long compilationMs;

  CompilerActivity(Duration minDuration) {
    earliestEndMs = getTimeMs() + minDuration.toMillis();
  }

  /** Call this about every second. It returns false during {@code minDuration}. */
  boolean isNearlyIdle() {
    long nowMs = getTimeMs();
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    long totalMs = compiler == null ? 0 : compiler.getTotalCompilationTime();
    compilationRate.add((double) (totalMs - compilationMs), nowMs);
    compilationMs = totalMs;
    return nowMs >= earliestEndMs
        && compilationRate.getPerSecond(nowMs) < IDLE_COMPILATION_MS_PER_SECOND;
  }

  private static long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
