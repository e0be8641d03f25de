package org.wuhollow.client;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.OptionalInt;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.ApprovalNotice;
import org.wuhollow.core.transaction.OperationResults;

/**
 * How a call ended. With a reference, a {@link Settled} outcome holds for every call under that
 * reference, earlier or later. {@link Unsettled} and {@link Failed} say nothing about other calls.
 */
public sealed interface Outcome {
  /** The number of distinct transactions of this call that were sent to an orderer. */
  int orderedAttemptCount();

  /** Final: every repeat under the same reference gets the same verdict. */
  sealed interface Settled extends Outcome {
    long height();
  }

  /** Not settled: repeat the operation with the same reference, or cancel the reference. */
  sealed interface Unsettled extends Outcome {
    ErrorCode code();

    String message();
  }

  /** Applied by this call, as transaction {@code index} of block {@code height}. */
  record Committed(
      Hash transactionId, long height, int index, ByteString returnValue, int orderedAttemptCount)
      implements Settled {}

  /**
   * Applied by the transaction of another call, which holds the reference.
   *
   * @param returnValue empty if no reachable own peer has that transaction's block
   * @param atomicOperationCount 0 without that block, and unless the transaction is atomic
   */
  record AlreadyCommitted(
      Hash transactionId,
      long height,
      int index,
      ByteString returnValue,
      int orderedAttemptCount,
      int atomicOperationCount)
      implements Settled {
    /** Describes a transaction that is not atomic. */
    public AlreadyCommitted(
        Hash transactionId,
        long height,
        int index,
        ByteString returnValue,
        int orderedAttemptCount) {
      this(transactionId, height, index, returnValue, orderedAttemptCount, 0);
    }
  }

  /**
   * Never applied: a rule of the contract or the bound of a delta forbade it at {@code height}, or
   * its reference was cancelled. That block records it.
   */
  record Rejected(String message, long height, boolean isCancellation, int orderedAttemptCount)
      implements Settled {
    /**
     * Returns the index of the rejected operation of an atomic transaction, if one is the cause.
     */
    public OptionalInt findOperationIndex() {
      return OperationResults.findOperationIndex(message);
    }
  }

  /**
   * The request is wrong: {@code INVALID_REQUEST}, {@code UNAUTHORIZED}, {@code NOT_PERMITTED} or
   * {@code REFERENCE_REUSED}. No transaction of this call can commit.
   */
  record Failed(ErrorCode code, String message, int orderedAttemptCount) implements Outcome {}

  /**
   * {@code OVERLOADED}, {@code UNAVAILABLE}, {@code CONFLICT}, {@code CONTRACT_FAILED}, {@code
   * APPROVAL_REQUIRED}, {@code EFFECTS_CHANGED} or {@code CLOSED}. No transaction of this call can
   * commit.
   */
  record Refused(ErrorCode code, String message, int orderedAttemptCount) implements Unsettled {
    /** Returns the ID of the request if the operation waits for an approval. */
    public Optional<String> findApprovalId() {
      return code == ErrorCode.APPROVAL_REQUIRED
          ? ApprovalNotice.parseMessage(message).map(ApprovalNotice::approvalId)
          : Optional.empty();
    }
  }

  /**
   * A transaction of this call has no final status yet and can still commit. Without a reference,
   * use {@link LedgerClient#getStatus(TransactionHandle)}.
   */
  record Unresolved(Hash transactionId, long expiryHeight, String message, int orderedAttemptCount)
      implements Unsettled {
    @Override
    public ErrorCode code() {
      return ErrorCode.TIMEOUT;
    }

    public TransactionHandle createHandle() {
      return TransactionHandle.fromSubmission(transactionId, expiryHeight);
    }
  }
}
