package org.wuhollow.contract.report;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.StateEntry;

/**
 * A value that a key has had, also between two function calls of one transaction.
 *
 * @param origin null for a value of the initial state
 */
public record Revision(StateEntry entry, @Nullable Origin origin) {
  /**
   * The transaction that wrote a value. {@code transactionId} is hexadecimal.
   *
   * @param arguments has null for a secret one that the caller's member may not read
   * @param callIndex the function call's position among those of an atomic transaction
   */
  public record Origin(
      long height,
      int index,
      String transactionId,
      long blockTimeMs,
      int organizationId,
      String identity,
      String function,
      Map<String, @Nullable String> arguments,
      int callIndex) {
    /** Describes a transaction of one call. */
    public Origin(
        long height,
        int index,
        String transactionId,
        long blockTimeMs,
        int organizationId,
        String identity,
        String function,
        Map<String, @Nullable String> arguments) {
      this(
          height,
          index,
          transactionId,
          blockTimeMs,
          organizationId,
          identity,
          function,
          arguments,
          0);
    }
  }
}
