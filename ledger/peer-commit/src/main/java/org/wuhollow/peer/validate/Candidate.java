package org.wuhollow.peer.validate;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.protocol.ValidityFlag;

/**
 * What stage 2 needs of one transaction. Its {@link Slice} reuses it. A usual transaction stores no
 * reference here, since each would cost a write barrier and a cache miss.
 */
final class Candidate {
  static final int NO_MISSING_GUARD = Integer.MAX_VALUE;
  static final int NO_RANGES = -1;

  /** The position in the slice. */
  final int index;

  /** The verdict if stage 1 failed. No field below is set then. */
  @Nullable Verdict failure;

  int organizationId;
  long expiryHeight;

  /** The result's range in the proposal's array. It is empty for the cancellation of the ID. */
  int resultOffset;

  int resultLength;

  /** The fields of the {@link ReferenceId}; the scope is 0 without one. */
  int referenceScope;

  long referenceHigh;
  long referenceLow;
  long checkedHeight;

  /** Whether the reference is a state key, as under rules version 1. */
  boolean hasReferenceKey;

  /** Null for most transactions, whose identity signs them or names a position. */
  Authorization.@Nullable InlineDelegation inlineDelegation;

  boolean hasPayments;
  long identityVersion;

  /** The number of the flag that the result's kind and time bounds give, or of {@code VALID}. */
  int resultFlagNumber;

  /** The slice's keys from here on are the key table, the identity's key and the reference's. */
  int firstKeyIndex;

  /** The size of the key table. */
  int keyCount;

  /** The first changed key with a derived or new guard that the required organizations lack. */
  int missingGuardIndex;

  int rangeListIndex;

  Candidate(int index) {
    this.index = index;
  }

  boolean isCancellation() {
    return resultLength == 0;
  }

  /** Returns whether the flag is {@code REJECTED} unless a check of the state fails. */
  boolean isRejection() {
    return resultFlagNumber == ValidityFlag.REJECTED_VALUE;
  }

  boolean hasReferenceId() {
    return referenceScope != 0;
  }

  ReferenceId createReferenceId() {
    return new ReferenceId(referenceScope, referenceHigh, referenceLow);
  }

  int getIdentityKeyIndex() {
    return firstKeyIndex + keyCount;
  }
}
