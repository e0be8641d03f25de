package org.wuhollow.contract.spi;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Organization;

/**
 * The input of a simulation, apart from the state.
 *
 * @param arguments in parameter order; null omits one. The text of a secret one is ignored.
 * @param maxRangeRows limit on the sum of the row limits of the invocation's scans
 */
@SuppressWarnings("ArrayRecordComponent")
public record Invocation(
    Caller caller,
    List<? extends @Nullable String> arguments,
    long timestampMs,
    byte[] transactionId,
    OrganizationDirectory organizations,
    int maxRangeRows,
    SecretVault secrets) {
  /** The caller of an attested report, whose answer must not depend on who asked for it. */
  public static final Caller NO_CALLER =
      new Caller(new Organization(0, "", Set.of()), "", Set.of());

  /** Creates an invocation without access to secrets. */
  public Invocation(
      Caller caller,
      List<? extends @Nullable String> arguments,
      long timestampMs,
      byte[] transactionId,
      OrganizationDirectory organizations,
      int maxRangeRows) {
    this(
        caller,
        arguments,
        timestampMs,
        transactionId,
        organizations,
        maxRangeRows,
        SecretVault.NONE);
  }
}
