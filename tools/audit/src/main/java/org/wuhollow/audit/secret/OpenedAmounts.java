package org.wuhollow.audit.secret;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.SecretValue;

/**
 * Decrypts each value of one transaction once. Thousands of payments can name one value, which can
 * have thousands of readers. For one thread at a time.
 */
final class OpenedAmounts {
  private final SecretOpener opener;
  private final IdentityHashMap<Amount, Optional<Long>> unitsByAmount = new IdentityHashMap<>(2);
  private final IdentityHashMap<SecretValue, Set<Integer>> readerIdsByValue =
      new IdentityHashMap<>(2);

  OpenedAmounts(SecretOpener opener) {
    this.opener = opener;
  }

  Optional<Long> findUnits(Amount amount) {
    return unitsByAmount.computeIfAbsent(amount, opener::findUnits);
  }

  /** Everyone reads a public amount. */
  boolean hasReaders(Amount amount, List<Integer> organizationIds) {
    return !(amount instanceof SecretValue value)
        || readerIdsByValue
            .computeIfAbsent(value, _ -> new HashSet<>(value.listReaderIds()))
            .containsAll(organizationIds);
  }
}
