package org.wuhollow.peer.reference;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.Failure;

/** The creator's endorser's check of a proposal of its own organization. Thread-safe. */
@FunctionalInterface
public interface ReferenceChecker {
  /**
   * Returns null if the proposal has no reference, or if nothing has taken it up to {@code height}
   * and {@code checked_height}. Otherwise the failure names the holder, or says why this peer
   * cannot tell. A confined identity has the references of its customer.
   *
   * @param proposal with the plain text of each secret argument, as the caller gave it
   * @param height a height that the ledger has published
   */
  @Nullable Failure checkReference(Proposal proposal, long height);

  /**
   * Returns true only if a transaction has taken the reference. That can be known although {@link
   * #checkReference} cannot name the holder, whose block may be offline.
   */
  default boolean isKnownAsTaken(Proposal proposal, long height) {
    Failure failure = checkReference(proposal, height);
    return failure != null && failure.hasReferenceHolder();
  }
}
