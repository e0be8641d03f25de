package org.wuhollow.contract.spi;

import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.SecretAmount;

/** One use of secret amounts, which the endorsers that can read them evaluate. */
public sealed interface SecretStep {
  /** Encrypts an argument for its readers, who check its range. */
  record Declaration(SecretAmount amount) implements SecretStep {}

  /** Requires that {@code difference} is 0, or else positive if {@code allowsExcess}. */
  record Comparison(SecretAmount difference, boolean allowsExcess) implements SecretStep {}

  /** Moves {@code amount}, if the debited account covers it. At most one key is null. */
  record Transfer(SecretAmount amount, @Nullable String debitedKey, @Nullable String creditedKey)
      implements SecretStep {}
}
