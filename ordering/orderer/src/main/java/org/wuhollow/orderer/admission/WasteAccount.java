package org.wuhollow.orderer.admission;

import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.protocol.PayloadWaste;

/** One lane's wasted and useful cost, by the reports of one organization. */
final class WasteAccount {
  /** About a second of peak load, which leaves room for the resubmissions after an outage. */
  private static final double FLOODING_DEBT = 20_000;

  private static final double DEBT_DECAY_PER_SECOND = 500;

  /** Covers the backlog of a stall, and the clients' backoff. */
  private static final long ALLOWANCE_LIFETIME_MS = 10_000;

  private final DecayingRate usefulCost = new DecayingRate(/* timeConstantMs= */ 500);

  /** Wasted minus useful cost. A flood starts at {@link #FLOODING_DEBT}, and ends at half of it. */
  private double debt;

  private boolean isFlooding;
  private long updateTimeMs;

  /** Wasted cost that adds no debt until {@link #allowanceEndTimeMs}. */
  private double allowance;

  private long allowanceEndTimeMs = Long.MIN_VALUE;

  WasteAccount(long timeMs) {
    updateTimeMs = timeMs;
  }

  void allowWaste(double cost, long timeMs) {
    if (cost >= getAllowance(timeMs)) {
      allowance = cost;
      allowanceEndTimeMs = timeMs + ALLOWANCE_LIFETIME_MS;
    }
  }

  private double getAllowance(long timeMs) {
    return timeMs < allowanceEndTimeMs ? allowance : 0;
  }

  void recordBatch(LaneBatch batch, PayloadWaste waste, long finalTimeMs) {
    double wasted = batch.computeWastedCost(waste);
    double useful = batch.getCost() - wasted;
    isFlooding = isFlooding(finalTimeMs);
    double allowed = isFlooding ? 0 : Math.min(wasted, getAllowance(finalTimeMs));
    allowance -= allowed;
    debt = Math.clamp(getDebt(finalTimeMs) + wasted - allowed - useful, 0, FLOODING_DEBT);
    isFlooding |= debt >= FLOODING_DEBT;
    updateTimeMs = finalTimeMs;
    usefulCost.add(useful, finalTimeMs);
  }

  boolean isFlooding(long nowMs) {
    return isFlooding && getDebt(nowMs) > FLOODING_DEBT / 2;
  }

  /** Returns the rate at the last reported batch, so that a report's age does not lower it. */
  double getUsefulCostPerSecond() {
    return getUsefulCostPerSecond(updateTimeMs);
  }

  double getUsefulCostPerSecond(long timeMs) {
    return usefulCost.getPerSecond(timeMs);
  }

  private double getDebt(long nowMs) {
    return Math.max(0, debt - (nowMs - updateTimeMs) * DEBT_DECAY_PER_SECOND / 1000);
  }
}
