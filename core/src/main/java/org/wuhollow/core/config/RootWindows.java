package org.wuhollow.core.config;

/**
 * The interval between two Merkle roots of one endorser. Every peer verifies every root, so each
 * organization gets an equal share of a fixed rate, and divides it among its active endorsers.
 */
public final class RootWindows {
  public static final long MIN_WINDOW_MS = 5;

  /** Verifying this many takes about 5% of a core. */
  private static final double NETWORK_ROOTS_PER_SECOND = 1_000;

  private static final long MAX_WINDOW_MS = 1_000;
  private static final long MAX_EXPECTED_WINDOW_MS = 120;
  private static final int EXPECTED_SIGNER_COUNT = 3;

  private RootWindows() {}

  /** {@code signerCount} is the number of active endorsers of the endorser's organization. */
  public static long computeWindowMs(NetworkConfiguration configuration, double signerCount) {
    double windowMs =
        1_000 * signerCount * configuration.getOrganizations().size() / NETWORK_ROOTS_PER_SECOND;
    return Math.clamp((long) windowMs, MIN_WINDOW_MS, MAX_WINDOW_MS);
  }

  /** Returns the window that a client should expect of an organization under full load. */
  public static long computeMaxWindowMs(NetworkConfiguration configuration) {
    return Math.max(
        computeWindowMs(configuration, 1),
        Math.min(computeWindowMs(configuration, EXPECTED_SIGNER_COUNT), MAX_EXPECTED_WINDOW_MS));
  }
}
