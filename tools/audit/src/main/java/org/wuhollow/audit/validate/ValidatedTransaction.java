package org.wuhollow.audit.validate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.state.StateValue;

/**
 * A transaction of a block, with the verdict that the audit computed.
 *
 * @param transaction null if it is malformed or its bundle failed
 * @param identity the creator's identity record before the transaction, if stage 2 read one
 * @param changes in key table order, then a reference of rules version 1 or an authority key; empty
 *     unless the transaction is valid or revokes a token
 */
public record ValidatedTransaction(
    long height,
    int index,
    Verdict verdict,
    @Nullable Transaction transaction,
    @Nullable StateValue identity,
    List<AppliedChange> changes) {
  /** Returns the height and the index in the form of a version. */
  public long getPosition() {
    return height * StateValue.VERSIONS_PER_BLOCK + index + 1;
  }
}
