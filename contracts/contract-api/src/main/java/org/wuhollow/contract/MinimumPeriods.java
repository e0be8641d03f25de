package org.wuhollow.contract;

/**
 * The shortest periods that the members allow in an agreement: before a debt is enforced, and for a
 * dispute. Each is 0 if they leave it to the contract.
 */
public record MinimumPeriods(long graceMs, long disputeMs) {
  public static final MinimumPeriods UNSET = new MinimumPeriods(0, 0);

  /** What the grain contract uses instead of 0: 3 and 14 days. Its results depend on them. */
  public static final long DEFAULT_GRACE_MS = 3 * 86_400_000L;

  public static final long DEFAULT_DISPUTE_MS = 14 * 86_400_000L;
}
