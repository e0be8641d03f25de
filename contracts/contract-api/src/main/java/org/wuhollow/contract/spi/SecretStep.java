package org.wuhollow.contract.spi;

import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.SecretAmount;

/** One use of secret amounts, which the endorsers that can read them evaluate. */
public sealed interface SecretStep {
  /** Encrypts an argument for its readers, who check its range. */
  record Declaration(SecretAmount amount) implements SecretStep {}

  /** Requires that {@code difference} is 0, or else positive if {@code allowsExcess}. */
  record Comparison(SecretAmount difference, boolean allowsExcess) implements SecretStep {}

  /** Counts against the caller's limits, and never changes the result. */
  record Count(SecretAmount amount, int scale) implements SecretStep {
    public Count {
      if (scale < 0 || scale > SecretRecorder.MAX_SCALE) {
        throw new IllegalArgumentException("scale must be 0 to 18, but is " + scale);
      }
    }
  }

  /**
   * Moves {@code amount}, if the debited account covers it. At most one key is null.
   *
   * @param openingBalance the debited account's integer at the end of the call. Only the call knows
   *     it if the transaction has written it.
   */
  record Transfer(
      SecretAmount amount,
      @Nullable String debitedKey,
      @Nullable String creditedKey,
      long openingBalance)
      implements SecretStep {
    public Transfer(
        SecretAmount amount, @Nullable String debitedKey, @Nullable String creditedKey) {
      this(amount, debitedKey, creditedKey, 0);
    }
  }
}
