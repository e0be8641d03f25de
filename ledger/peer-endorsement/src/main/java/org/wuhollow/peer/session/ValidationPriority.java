package org.wuhollow.peer.session;

import java.time.Duration;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Gives validation the CPU while it is behind, since Java has no effective thread priorities. Each
 * request occupies its queue for a multiple of its work, which grows with the cube of the backlog's
 * age. Overload thus queues before ordering, where it can still be refused.
 *
 * <p>Preferred organizations pause separately, and less. Guarded by the lock of one queue.
 */
final class ValidationPriority {
  /** Converts a request's measurements to the time that the pause multiplies. */
  @FunctionalInterface
  interface CostFunction {
    double computeCostNanos(long elapsedNanos, long cpuNanos);
  }

  /** For work in a child process, whose CPU time the worker's clock omits. */
  static final CostFunction ELAPSED_TIME = (elapsedNanos, _) -> elapsedNanos;

  /**
   * At this age, a request occupies its queue for its cost. A merge near saturation stays below.
   */
  private static final double REFERENCE_AGE_NANOS = 320e6;

  /** Keeps a lightly loaded peer with a slow disk usable. */
  private static final double MAX_FACTOR = 64;

  private static final double PREFERRED_FACTOR_DIVISOR = 8;
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  private static final int DEFAULT_CLASS = 0;
  private static final int PREFERRED_CLASS = 1;

  private final LongSupplier backlogAgeNanos;
  private final IntPredicate isPreferred;
  private final CostFunction costFunction;
  private final long[] pauseEndNanosByClass;

  ValidationPriority(
      LongSupplier backlogAgeNanos,
      IntPredicate isPreferred,
      CostFunction costFunction,
      long nowNanos) {
    this.costFunction = costFunction;
    this.backlogAgeNanos = backlogAgeNanos;
    this.isPreferred = isPreferred;
    this.pauseEndNanosByClass = new long[] {nowNanos, nowNanos};
  }

  /**
   * Gives requests a quarter of {@code coreCount} at the reference age, and at least half a core.
   * Elapsed time would multiply waits that take nothing from validation: for a core, for the
   * balance index, or for the end of a garbage collection.
   */
  static CostFunction createCpuCostFunction(int coreCount) {
    return (_, cpuNanos) -> cpuNanos * 4.0 / Math.max(2, coreCount);
  }

  /** Returns how long the organization's next request must wait, or 0. */
  long getDelayNanos(int organizationId, long nowNanos) {
    return Math.max(0, pauseEndNanosByClass[getClassIndex(organizationId)] - nowNanos);
  }

  void recordRequest(int organizationId, long elapsedNanos, long cpuNanos, long nowNanos) {
    int index = getClassIndex(organizationId);
    double factor =
        Math.min(MAX_FACTOR, Math.pow(backlogAgeNanos.getAsLong() / REFERENCE_AGE_NANOS, 3))
            / (index == PREFERRED_CLASS ? PREFERRED_FACTOR_DIVISOR : 1);
    long pauseNanos =
        Math.max(pauseEndNanosByClass[index] - nowNanos, -elapsedNanos)
            + (long) (factor * costFunction.computeCostNanos(elapsedNanos, cpuNanos));
    pauseEndNanosByClass[index] = nowNanos + Math.min(MAX_PAUSE_NANOS, pauseNanos);
  }

  private int getClassIndex(int organizationId) {
    return isPreferred.test(organizationId) ? PREFERRED_CLASS : DEFAULT_CLASS;
  }
}
