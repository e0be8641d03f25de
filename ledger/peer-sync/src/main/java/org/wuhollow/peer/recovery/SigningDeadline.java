package org.wuhollow.peer.recovery;

import java.util.function.LongSupplier;

/**
 * Limits one attempt to collect the signatures of a manifest. It ignores the progress that signers
 * report, which they can invent. Each earlier timeout doubles it, so slow signers finish
 * eventually.
 */
final class SigningDeadline {
  private static final double FIXED_SECONDS = 15;
  private static final int TOTAL_FACTOR = 6;
  private static final int STRAGGLER_FACTOR = 2;
  private static final int MAX_DOUBLINGS = 6;

  private final LongSupplier nanoClock;
  private final long startNanos;
  private final double expectedSeconds;
  private final int scale;
  private double timeoutSeconds;

  SigningDeadline(LongSupplier nanoClock, long stateBytes, int earlierTimeoutCount) {
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    expectedSeconds = CatchUpEstimates.estimateHashSeconds(stateBytes);
    scale = 1 << Math.min(earlierTimeoutCount, MAX_DOUBLINGS);
    timeoutSeconds = scale * (FIXED_SECONDS + TOTAL_FACTOR * expectedSeconds);
  }

  /** Records that a correct signer has finished, which shows how long the hashing takes. */
  void recordCorrectSignature() {
    double elapsedSeconds = getElapsedSeconds();
    double graceSeconds =
        FIXED_SECONDS + STRAGGLER_FACTOR * Math.max(elapsedSeconds, expectedSeconds);
    timeoutSeconds = Math.min(timeoutSeconds, elapsedSeconds + scale * graceSeconds);
  }

  boolean isExpired() {
    return getElapsedSeconds() > timeoutSeconds;
  }

  private double getElapsedSeconds() {
    return (nanoClock.getAsLong() - startNanos) / 1e9;
  }
}
