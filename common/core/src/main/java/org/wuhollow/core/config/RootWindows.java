package org.wuhollow.core.config;

/**
 * The interval between two Merkle roots of one endorser. Every peer verifies every root, so the
 * network's active endorsers share a fixed rate. The shares are equal, because a bundle waits for
 * the slowest of its endorsers. See journal/endorsement-latency.md.
 */
public final class RootWindows {
  public static final long MIN_WINDOW_MS = 5;
  public static final long MAX_WINDOW_MS = 1_000;

  /** Verifying this many takes about 5% of a core. */
  private static final double NETWORK_ROOTS_PER_SECOND = 1_000;

  /**
   * A network of many organizations trades CPU time for latency, if they have spare peers. A
   * member's only peer must keep up even on a slow machine. See journal/many-members.md.
   */
  private static final double MAX_NETWORK_ROOTS_PER_SECOND = 2_000;

  private static final long MAX_EXPECTED_WINDOW_MS = 120;
  private static final int EXPECTED_SIGNERS_PER_ORGANIZATION = 3;

  private RootWindows() {}

  /** {@code signerCount} is the number of active endorsers in the network. */
  public static long computeWindowMs(NetworkConfiguration configuration, double signerCount) {
    int organizationCount = configuration.getOrganizations().size();
    boolean hasSparePeers = configuration.getPeers().size() >= 2 * organizationCount;
    double rootsPerSecond =
        Math.clamp(
            1_000.0 * organizationCount / MAX_EXPECTED_WINDOW_MS,
            NETWORK_ROOTS_PER_SECOND,
            hasSparePeers ? MAX_NETWORK_ROOTS_PER_SECOND : NETWORK_ROOTS_PER_SECOND);
    // The count follows the blocks. Its floor bounds the rate just after an idle period.
    double windowMs = 1_000 * Math.max(signerCount, organizationCount / 2.0) / rootsPerSecond;
    return Math.clamp((long) windowMs, MIN_WINDOW_MS, MAX_WINDOW_MS);
  }

  /** Returns the window that a client should expect of an organization under full load. */
  public static long computeMaxWindowMs(NetworkConfiguration configuration) {
    int organizationCount = configuration.getOrganizations().size();
    return Math.max(
        computeWindowMs(configuration, organizationCount),
        Math.min(
            computeWindowMs(configuration, EXPECTED_SIGNERS_PER_ORGANIZATION * organizationCount),
            MAX_EXPECTED_WINDOW_MS));
  }
}
