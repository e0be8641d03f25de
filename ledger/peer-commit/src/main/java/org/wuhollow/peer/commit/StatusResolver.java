package org.wuhollow.peer.commit;

import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.validate.Decision;
import org.wuhollow.peer.validate.DuplicateIndex;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.TransactionStatus.State;

/**
 * Answers status requests from the two indexes. The duplicate index drops a decision only after the
 * status index has sealed it, so searching them in that order misses none.
 */
final class StatusResolver {
  private final DuplicateIndex duplicateIndex;
  private final StatusIndex statusIndex;
  private final ConfigurationHistory configurations;

  StatusResolver(
      DuplicateIndex duplicateIndex, StatusIndex statusIndex, ConfigurationHistory configurations) {
    this.duplicateIndex = duplicateIndex;
    this.statusIndex = statusIndex;
    this.configurations = configurations;
  }

  /** An {@code expiryHeight} below 1, as 2^63 on the wire becomes, counts as unknown. */
  TransactionStatus getStatus(Hash id, long expiryHeight, long height) {
    boolean isExpiryKnown = expiryHeight > 0;
    boolean isUnexpired = expiryHeight > height;
    // Before a final EXPIRED, all generations are searched, in case the caller's expiryHeight is
    // wrong.
    Decision decision =
        isUnexpired ? duplicateIndex.find(id, expiryHeight) : duplicateIndex.findWithAnyExpiry(id);
    boolean isComplete = isExpiryKnown && duplicateIndex.isComplete(expiryHeight);
    if (decision == null && !isComplete) {
      StatusIndex.SearchResult result =
          isExpiryKnown
              ? statusIndex.search(
                  id, configurations.getFirstAdmittingHeight(expiryHeight), expiryHeight)
              : statusIndex.search(id, 1, height);
      decision = result.decision();
      isComplete = result.isComplete();
    }
    TransactionStatus.Builder status =
        TransactionStatus.newBuilder().setTransactionId(id.toByteString());
    if (decision != null && decision.height() <= height) {
      return status
          .setState(State.DECIDED)
          .setFlag(decision.flag())
          .setHeight(decision.height())
          .setIndex(decision.index())
          .setFlagSubject(decision.subject())
          .build();
    }
    if (decision != null || isUnexpired) {
      return status.setState(State.PENDING).build();
    }
    return isComplete && isExpiryKnown
        ? status.setState(State.EXPIRED).build()
        : status.setState(State.UNKNOWN).setIsSearchComplete(isComplete).build();
  }
}
