package org.wuhollow.client;

import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.TransactionStatus;

/**
 * Observes the transactions of one operation. Methods run on the client's event loop, so they must
 * not block. They can be called after {@link Outcome.Unresolved}, while the client goes on
 * cancelling the transaction.
 */
public interface AttemptListener {
  AttemptListener NONE = new AttemptListener() {};

  /**
   * Called before each transaction first leaves in a bundle. If it returns false or throws, the
   * operation ends as {@link Outcome.Failed} with {@link ErrorCode#UNAUTHORIZED}.
   */
  default boolean isAuthorized() {
    return true;
  }

  /**
   * Returns the ID of the gateway token behind the operation, or "". Its revocation ends the
   * operation like {@link #isAuthorized}. This must not throw.
   */
  default String getTokenId() {
    return "";
  }

  /**
   * Returns the digest of the preview that the caller has reviewed, or "". If the operation needs
   * an approval, that applies only those effects. This must not throw.
   */
  default String getPreviewDigest() {
    return "";
  }

  /**
   * Called with the result of each transaction before it first leaves in a bundle. Validators apply
   * exactly that result, or nothing. If this returns false or throws, the operation ends as {@link
   * Outcome.Refused} with {@link ErrorCode#CONFLICT}.
   */
  default boolean acceptsResult(TransactionResult result) {
    return true;
  }

  /** Called once per transaction, before it first leaves in a bundle. */
  default void onSubmit(Hash transactionId, long expiryHeight) {}

  /**
   * Called with each status that a peer reports for such a transaction, up to a final one. That is
   * also {@code EXPIRED} if an update has made one of its plain arguments secret, which voids it.
   */
  default void onStatus(TransactionStatus status) {}

  /**
   * Called once, before the outcome is reported, if the operation got as far as admission control.
   */
  default void onFinish(OperationTrace trace) {}
}
