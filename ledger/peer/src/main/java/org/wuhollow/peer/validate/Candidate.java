package org.wuhollow.peer.validate;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;

/**
 * A transaction that passed stage 1.
 *
 * @param result null for the cancellation of the ID
 * @param missingGuardIndex the first changed key with a derived or new guard that is not among the
 *     required organizations, or {@link #NO_MISSING_GUARD}
 * @param firstKeyIndex where its keys start in those of its {@link Slice}: the result's key table,
 *     the identity's key and, under rules version 1, the reference's key
 */
record Candidate(
    Hash id,
    ProposalView proposal,
    @Nullable ResultView result,
    @Nullable ReferenceId reference,
    int missingGuardIndex,
    int firstKeyIndex)
    implements StatelessOutcome {
  static final int NO_MISSING_GUARD = Integer.MAX_VALUE;

  boolean hasReferenceKey() {
    return reference == null && proposal.hasReference();
  }
}
