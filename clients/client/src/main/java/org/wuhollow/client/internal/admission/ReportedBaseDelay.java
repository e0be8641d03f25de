package org.wuhollow.client.internal.admission;

import java.util.function.LongSupplier;

/** Takes all delay for the base delay that no node reports as time in its own queues. */
final class ReportedBaseDelay implements BaseDelay {
  private final LongSupplier reportedQueueMs;
  private double baseDelayMs;

  ReportedBaseDelay(LongSupplier reportedQueueMs) {
    this.reportedQueueMs = reportedQueueMs;
  }

  @Override
  public double getBaseDelayMs() {
    return baseDelayMs;
  }

  @Override
  public void recordMeanDelay(double meanDelayMs) {
    baseDelayMs = Math.max(0, meanDelayMs - reportedQueueMs.getAsLong());
  }
}
