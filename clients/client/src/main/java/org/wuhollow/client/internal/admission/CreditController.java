package org.wuhollow.client.internal.admission;

import java.util.IntSummaryStatistics;

/**
 * Divides a collector's limit among its clients. All get the same credit, which falls while they
 * exceed the limit together, and rises otherwise. Only the largest clients reach it, so the
 * division is max-min fair.
 */
public final class CreditController {
  // Above the delay with which a credit takes effect: a message and the client's window.
  private static final double TIME_CONSTANT_MS = 400;
  // A client also counts the operations that wait in its window.
  private static final double MAX_CREDIT_PER_LARGEST_COUNT = 1.5;
  private static final double SHEDDING_UTILIZATION = 0.9;

  private double credit = Double.MAX_VALUE;
  private long updateTimeMs;

  /** {@code counts} summarizes the operations in flight of each client that has any. */
  public void updateCredit(GradientLimit sharedLimit, IntSummaryStatistics counts, long nowMs) {
    int limit = sharedLimit.getLimit();
    double elapsedMs = Math.min((double) nowMs - updateTimeMs, TIME_CONSTANT_MS);
    updateTimeMs = nowMs;
    double totalCount = Math.max(1, counts.getSum());
    int largestCount = Math.max(0, counts.getMax());
    double equalShare = (double) limit / Math.max(1, counts.getCount());
    double maxCredit =
        Math.max(MAX_CREDIT_PER_LARGEST_COUNT * largestCount, limit - totalCount + largestCount);
    double nextCredit = credit * Math.pow(limit / totalCount, elapsedMs / TIME_CONSTANT_MS);
    credit = Math.max(equalShare, Math.min(nextCredit, maxCredit));
    if (totalCount >= SHEDDING_UTILIZATION * limit) {
      sharedLimit.recordShedding();
    }
  }

  public int getCredit() {
    return Math.clamp(Math.round(credit), 1, Integer.MAX_VALUE / 2);
  }
}
