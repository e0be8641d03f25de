package org.wuhollow.peer.session;

import java.util.concurrent.TimeUnit;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.peer.ledger.CommittedBlock;

/**
 * Computes how long clients should collect operations for one bundle. Each bundle costs about ten
 * messages, so many small clients saturate a network at a fraction of its transaction rate, and no
 * client can see that from its own load. See journal/scaling.md. Not thread-safe.
 */
final class BundlingAdvisor {
  /** Up to this many bundles a second, clients get no advice: 16 clients at their own 20 ms. */
  private static final double FREE_BUNDLES_PER_SECOND = 800;

  /** A bundle needs more endorsers in a larger network, so the free rate falls above this size. */
  private static final int FULL_RATE_ORGANIZATION_COUNT = 15;

  /**
   * A longer window lowers the measured rate half a second later. A higher gain or a shorter time
   * constant would make that loop oscillate.
   */
  private static final double WINDOW_MS_PER_EXCESS_BUNDLE = 0.25;

  private static final double TIME_CONSTANT_MS = 3_000;

  /** For the client's window and the slowest endorsements of a bundle together. */
  private static final long DELAY_BUDGET_MS = 381;

  /** Spillover and the wait for stragglers make those take this many expected root windows. */
  private static final double ROOT_WINDOWS_PER_BUNDLE = 2.5;

  /** Up to this rate, validation leaves most of a core idle, and latency matters more. */
  private static final double FREE_TRANSACTIONS_PER_SECOND_PER_CORE = 10_000;

  private static final double WINDOW_MS_PER_EXCESS_TRANSACTION = 1.0 / 400;
  private static final double MAX_LOAD_WINDOW_MS = 50;

  private final DecayingRate bundleRate = new DecayingRate(TIME_CONSTANT_MS);
  private long lastBlockMs;

  static int countBundles(CommittedBlock block) {
    // The payload of a configuration block, which has no transactions, is not a batch.
    if (block.transactions().isEmpty()) {
      return 0;
    }
    return block.storedBlock().getBlock().getPayloadsList().stream()
        .mapToInt(Batches::readBundleCount)
        .sum();
  }

  /**
   * Returns the window that saves CPU time near a peer's capacity. A large bundle still needs one
   * request to nearly every member, so twice the window halves the requests. The input is the
   * network's rate, since a utilization would fall with the window, and oscillate.
   */
  static int computeLoadWindowMs(double transactionsPerSecond, int coreCount) {
    double excessRate = transactionsPerSecond / coreCount - FREE_TRANSACTIONS_PER_SECOND_PER_CORE;
    return (int) Math.clamp(excessRate * WINDOW_MS_PER_EXCESS_TRANSACTION, 0, MAX_LOAD_WINDOW_MS);
  }

  void recordBundles(int bundleCount, long nowNanos) {
    lastBlockMs = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    bundleRate.add(bundleCount, lastBlockMs);
  }

  int computeWindowMs(int organizationCount, long rootWindowMs) {
    double freeRate =
        FREE_BUNDLES_PER_SECOND
            * FULL_RATE_ORGANIZATION_COUNT
            / Math.max(organizationCount, FULL_RATE_ORGANIZATION_COUNT);
    double windowMs =
        (bundleRate.getPerSecond(lastBlockMs) - freeRate) * WINDOW_MS_PER_EXCESS_BUNDLE;
    // Where the roots alone exceed the budget, bundles of one would save little of the delay.
    double maxWindowMs =
        Math.max(DELAY_BUDGET_MS - ROOT_WINDOWS_PER_BUNDLE * rootWindowMs, rootWindowMs / 2.0);
    return (int) Math.clamp(windowMs, 0, maxWindowMs);
  }
}
