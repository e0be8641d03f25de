package org.wuhollow.client.internal.admission;

import java.util.function.LongSupplier;

/** Estimates the part of a transaction's delay that is no queue, and that no refusal shortens. */
public sealed interface BaseDelay permits BaseDelayProbe, ReportedBaseDelay {
  /**
   * The value {@code reported} selects {@link ReportedBaseDelay}. That refuses nothing on a network
   * that slows down gradually, where the default refuses for 5 to 20 s. It is off because it does
   * not see a queue on a link, in consensus or at a node of 0.4.0, and lets operations wait there
   * until they time out. Use it if links and orderers have ample capacity. See
   * journal/delay-is-not-overload.md.
   */
  String PROPERTY = "wuhollow.base_delay";

  /** {@code reportedQueueMs} supplies the time that the nodes say a transaction waits in queues. */
  static BaseDelay create(LongSupplier reportedQueueMs) {
    return "reported".equals(System.getProperty(PROPERTY))
        ? new ReportedBaseDelay(reportedQueueMs)
        : new BaseDelayProbe();
  }

  /** Is at most the last mean delay that was recorded. */
  double getBaseDelayMs();

  void recordMeanDelay(double meanDelayMs);

  default void recordStall(long durationMs) {}

  default void recordStart(int inFlightCount, long nowMs) {}

  default void recordCompletions(int count, int startInFlightCount, long delayMs, long nowMs) {}

  /**
   * Starts a probe if {@code needsProbe} and one is due, or ends the current phase. Returns whether
   * probes have just shown that there is no queue.
   */
  default boolean advanceProbe(
      boolean needsProbe, double meanDelayMs, int inFlightCount, long nowMs, long wallClockMs) {
    return false;
  }

  /**
   * Returns whether the fall of the transactions in flight has just shown that there is no queue.
   */
  default boolean checkCollapse(
      boolean isAboveTarget, double meanDelayMs, double meanInFlightCount) {
    return false;
  }

  /** Returns whether the delays result from a probe, and not from the limit. */
  default boolean isProbing() {
    return false;
  }

  default int getProbeLimit() {
    return Integer.MAX_VALUE;
  }
}
