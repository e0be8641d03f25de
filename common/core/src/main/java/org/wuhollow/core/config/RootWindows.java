package org.wuhollow.core.config;

/**
 * The interval between two Merkle roots of one endorser. Every peer verifies every root, so each
 * organization gets an equal share of a fixed rate, and divides it among its active endorsers.
 */
public final class RootWindows {
  public static final long MIN_WINDOW_MS = 5;

  /** Verifying this many takes about 5% of a core. */
  private static final double NETWORK_ROOTS_PER_SECOND = 1_000;

  /** An operation waits for two windows, so many organizations trade CPU time for latency. */
  private static final double MAX_NETWORK_ROOTS_PER_SECOND = 2_000;

  private static final long MAX_WINDOW_MS = 1_000;
  private static final long MAX_EXPECTED_WINDOW_MS = 120;
  private static final int EXPECTED_SIGNER_COUNT = 3;

  private RootWindows() {}

  /** {@code signerCount} is the number of active endorsers of the endorser's organization. */
  public static long computeWindowMs(NetworkConfiguration configuration, double signerCount) {
    int organizationCount = configuration.getOrganizations().size();
    double rootsPerSecond =
        Math.clamp(
            1_000.0 * organizationCount / MAX_EXPECTED_WINDOW_MS,
            NETWORK_ROOTS_PER_SECOND,
            MAX_NETWORK_ROOTS_PER_SECOND);
    double windowMs = 1_000 * signerCount * organizationCount / rootsPerSecond;
    return Math.clamp((long) windowMs, MIN_WINDOW_MS, MAX_WINDOW_MS);
  }

  /** Returns the window that a client should expect of an organization under full load. */
  public static long computeMaxWindowMs(NetworkConfiguration configuration) {
    return Math.max(
        computeWindowMs(configuration, 1),
        Math.min(computeWindowMs(configuration, EXPECTED_SIGNER_COUNT), MAX_EXPECTED_WINDOW_MS));
  }
}
