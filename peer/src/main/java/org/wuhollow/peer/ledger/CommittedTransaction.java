package org.wuhollow.peer.ledger;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction that reached stage 2 within its read budget. Every flag but {@code DUPLICATE} is
 * the verdict of its ID.
 *
 * @param subject 0 if the flag has none
 * @param result null for a cancellation
 */
public record CommittedTransaction(
    Hash id,
    int index,
    ValidityFlag flag,
    int subject,
    Proposal proposal,
    @Nullable TransactionResult result) {
  public int organizationId() {
    return proposal.organizationId();
  }

  /** Returns whether the transaction has a reference and became its holder. */
  public boolean takesReference() {
    return !proposal.reference().isEmpty()
        && ValidityFlags.takesReference(
            flag, proposal.checkedHeight() == Proposal.UNCHECKED ? 1 : 2);
  }
}
