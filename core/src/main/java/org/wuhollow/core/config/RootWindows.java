package org.wuhollow.core.config;

/**
 * The interval between two Merkle roots of one endorser. Every peer verifies every root, so it
 * grows with the network: one endorser per organization then causes about 1,000 verifications a
 * second in all. It also grows with the utilization, at which clients use more endorsers.
 */
public final class RootWindows {
  public static final long MIN_WINDOW_MS = 5;
  private static final long MAX_WINDOW_MS = 120;
  private static final long MAX_LOAD_WINDOW_MS = 80;
  private static final int UTILIZATION_PERCENT_PER_FACTOR = 9;
  private static final int MAX_LOAD_FACTOR = 3;

  private RootWindows() {}

  public static long computeWindowMs(NetworkConfiguration configuration, int utilizationPercent) {
    int factor =
        Math.clamp(utilizationPercent / UTILIZATION_PERCENT_PER_FACTOR, 1, MAX_LOAD_FACTOR);
    long baseMs = configuration.getOrganizations().size();
    long loadedMs = Math.min(factor * baseMs, MAX_LOAD_WINDOW_MS);
    return Math.clamp(Math.max(baseMs, loadedMs), MIN_WINDOW_MS, MAX_WINDOW_MS);
  }

  /** Returns the window of a peer under full load. */
  public static long computeMaxWindowMs(NetworkConfiguration configuration) {
    return computeWindowMs(configuration, /* utilizationPercent= */ 100);
  }
}
