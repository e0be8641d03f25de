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
    SecretVault secrets,
    ContractCalls calls) {
  /** The caller of an attested report, whose answer must not depend on who asked for it. */
  public static final Caller NO_CALLER =
      new Caller(new Organization(0, "", Set.of()), "", Set.of());

  /** No identity can have this name. */
  static final String HIDDEN_IDENTITY = "(hidden)";

  static final String NO_PERMIT_MESSAGE = "the function acts for its caller, who gave no permit";

  /** Creates an invocation that can call no other contract. */
  public Invocation(
      Caller caller,
      List<? extends @Nullable String> arguments,
      long timestampMs,
      byte[] transactionId,
      OrganizationDirectory organizations,
      int maxRangeRows,
      SecretVault secrets) {
    this(
        caller,
        arguments,
        timestampMs,
        transactionId,
        organizations,
        maxRangeRows,
        secrets,
        ContractCalls.NONE);
  }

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

  /**
   * Returns the caller of a function that a contract calls without a permit, which it may not see.
   * The roles stay, since they can confine the identity.
   */
  public static Caller createHiddenCaller(Caller caller) {
    return new Caller(caller.organization(), HIDDEN_IDENTITY, caller.roles());
  }
}
