package org.wuhollow.consensus.bft;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The last f leaders that were replaced after a timeout at this replica. False rejoins can make
 * them lead again, and skipping them then saves another timeout. The replicas' lists together can
 * name every orderer, so skips have a budget; without budget, a leader gets its normal timeouts.
 */
final class TimedOutLeaders {
  private static final long RETENTION_MS = 600_000;
  private static final long SKIP_COST_MS = 10_000;
  private static final long MAX_SKIP_BUDGET_MS = 10 * SKIP_COST_MS;

  private final int maxLeaderCount;
  private final SequencedMap<Integer, Long> remainingMsByLeader = new LinkedHashMap<>();
  private long skipBudgetMs = MAX_SKIP_BUDGET_MS;

  TimedOutLeaders(int maxLeaderCount) {
    this.maxLeaderCount = maxLeaderCount;
  }

  void addLeader(int leaderId) {
    remainingMsByLeader.putLast(leaderId, RETENTION_MS);
    if (remainingMsByLeader.size() > maxLeaderCount) {
      remainingMsByLeader.pollFirstEntry();
    }
  }

  void onTick() {
    skipBudgetMs = Math.min(skipBudgetMs + Timeouts.TICK_MS, MAX_SKIP_BUDGET_MS);
    remainingMsByLeader.replaceAll((_, remainingMs) -> remainingMs - Timeouts.TICK_MS);
    remainingMsByLeader.values().removeIf(remainingMs -> remainingMs <= 0);
  }

  /** Returns whether to skip the view of {@code leaderId}, and charges the budget if so. */
  boolean trySkip(int leaderId) {
    if (!remainingMsByLeader.containsKey(leaderId) || skipBudgetMs < SKIP_COST_MS) {
      return false;
    }
    skipBudgetMs -= SKIP_COST_MS;
    return true;
  }
}
