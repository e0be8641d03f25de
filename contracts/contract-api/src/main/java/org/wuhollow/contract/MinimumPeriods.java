package org.wuhollow.contract;

/**
 * The shortest periods that the members allow in an agreement: before a debt is enforced, and for a
 * dispute. Each is 0 if they leave it to the contract.
 */
public record MinimumPeriods(long graceMs, long disputeMs) {
  public static final MinimumPeriods UNSET = new MinimumPeriods(0, 0);
}
