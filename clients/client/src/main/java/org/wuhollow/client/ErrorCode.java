package org.wuhollow.client;

/** Why a call did not succeed. */
public enum ErrorCode {
  /** The contract refused a query, or the orderers refused a configuration update. */
  REJECTED,
  /** An unknown contract, function or argument, or a value over a limit. */
  INVALID_REQUEST,
  /** The identity is unknown or revoked, or its key is wrong. */
  UNAUTHORIZED,
  /** The identity's limits forbid the operation, or the identity cannot approve the request. */
  NOT_PERMITTED,
  /** The ledger holds a request for the operation, which a second identity must approve. */
  APPROVAL_REQUIRED,
  /** Another request, with a different contract, function or arguments, holds the reference. */
  REFERENCE_REUSED,
  /** The contract threw an unexpected exception, or exceeded its time or memory. */
  CONTRACT_FAILED,
  /**
   * An account that only other members can read, such as one between banks, does not cover a debit.
   */
  FUNDS_UNAVAILABLE,
  /** Other transactions kept changing the keys until the retry budget or the timeout ran out. */
  CONFLICT,
  /** The network or this client has more work than it can finish in time. */
  OVERLOADED,
  /** A node or organization that the call needs did not answer before the timeout. */
  UNAVAILABLE,
  /** The client stopped waiting for the verdict of a transaction that can still commit. */
  TIMEOUT,
  /** The client was closed. */
  CLOSED,
  /** The operation would no longer have the effects that its requester reviewed in a preview. */
  EFFECTS_CHANGED
}
