package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.FlagDescriber;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Derives outcomes from the ledger's verdicts, so that the first call and its repeats agree. */
public final class Outcomes {
  private Outcomes() {}

  /** Returns the outcome of a call that ended with {@code code} and has no pending transaction. */
  public static Outcome fromError(ErrorCode code, String message, int orderedAttemptCount) {
    return switch (code) {
      case INVALID_REQUEST, UNAUTHORIZED, NOT_PERMITTED, REFERENCE_REUSED ->
          new Outcome.Failed(code, message, orderedAttemptCount);
      default -> new Outcome.Refused(code, message, orderedAttemptCount);
    };
  }

  /** Returns the outcome of the transaction that a {@code REFERENCE_COMMITTED} failure names. */
  public static Outcome.Settled fromHolder(
      Failure failure, NetworkConfiguration configuration, int orderedAttemptCount) {
    TransactionStatus holder = failure.getReferenceHolder();
    Proposal proposal =
        failure.getHolderResult().isEmpty() ? null : Proposal.decode(failure.getHolderProposal());
    TransactionResult result =
        proposal == null ? null : TransactionResult.decode(proposal, failure.getHolderResult());
    if (holder.getFlag() != ValidityFlag.VALID) {
      return createRejection(
          holder, result, failure.getHolderRejectionMessage(), configuration, orderedAttemptCount);
    }
    return new Outcome.AlreadyCommitted(
        Hash.fromBytes(holder.getTransactionId()),
        holder.getHeight(),
        holder.getIndex(),
        result == null ? ByteString.EMPTY : result.returnValue(),
        orderedAttemptCount,
        proposal != null && proposal.isAtomic() ? proposal.listOperations().size() : 0);
  }

  /** Returns the message for a {@code failure} whose holder is another request. */
  public static String describeReuse(ByteString reference, Failure failure) {
    return "a request with another function or other arguments took reference \""
        + reference.toStringUtf8()
        + "\" at height "
        + failure.getReferenceHolder().getHeight();
  }

  static Outcome.Rejected createRejection(
      TransactionStatus status,
      @Nullable TransactionResult result,
      String decryptedMessage,
      NetworkConfiguration configuration,
      int orderedAttemptCount) {
    return new Outcome.Rejected(
        status.getFlag() == ValidityFlag.REJECTED && !decryptedMessage.isEmpty()
            ? decryptedMessage
            : FlagDescriber.describe(
                status.getFlag(), status.getFlagSubject(), result, configuration),
        status.getHeight(),
        status.getFlag() == ValidityFlag.REFERENCE_CANCELLED,
        orderedAttemptCount);
  }
}
