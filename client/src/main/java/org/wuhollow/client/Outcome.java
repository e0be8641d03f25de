package org.wuhollow.client;

import com.google.protobuf.ByteString;
import org.wuhollow.core.crypto.Hash;

/**
 * How an operation ended. After {@link Rejected}, {@link Failed} and {@link Refused} it has not
 * been applied and never will be. Only {@link Unresolved} leaves that open.
 */
public sealed interface Outcome {
  /** The number of distinct transactions of the operation that were sent to an orderer. */
  int orderedAttemptCount();

  /** Applied by this call, as transaction {@code index} of block {@code height}. */
  record Committed(
      Hash transactionId, long height, int index, ByteString returnValue, int orderedAttemptCount)
      implements Outcome {}

  /** Not applied by this call, because the earlier transaction named here holds its reference. */
  record AlreadyCommitted(Hash transactionId, long height, int index, int orderedAttemptCount)
      implements Outcome {}

  /** A rule of the contract, or the bound of a delta, forbids the operation at {@code height}. */
  record Rejected(String message, long height, int orderedAttemptCount) implements Outcome {}

  /** Ended by something other than the contract's rules or the network's capacity. */
  record Failed(ErrorCode code, String message, int orderedAttemptCount) implements Outcome {}

  /** {@code OVERLOADED}, {@code UNAVAILABLE} or {@code CLOSED}: safe to submit again later. */
  record Refused(ErrorCode code, String message, int orderedAttemptCount) implements Outcome {}

  /**
   * The transaction has no final status yet and can still commit. Use {@link
   * LedgerClient#getStatus}, or submit again with the same reference.
   */
  record Unresolved(Hash transactionId, long expiryHeight, String message, int orderedAttemptCount)
      implements Outcome {}
}
