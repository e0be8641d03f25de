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
}
