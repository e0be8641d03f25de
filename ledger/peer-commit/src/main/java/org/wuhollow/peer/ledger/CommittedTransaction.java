package org.wuhollow.peer.ledger;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction that reached stage 2 within its read budget. Every flag but {@code DUPLICATE} is
 * the verdict of its ID.
 *
 * @param subject 0 if the flag has none
 * @param encodedResult null for a cancellation
 * @param hasPayments whether the result has any, which spares a listener from decoding the others
 * @param inlineDelegation null for another authorization, and for a cancellation
 */
public record CommittedTransaction(
    Hash id,
    int index,
    ValidityFlag flag,
    int subject,
    ProposalView proposalView,
    @Nullable ByteString encodedResult,
    boolean hasPayments,
    Authorization.@Nullable InlineDelegation inlineDelegation) {
  public int organizationId() {
    return proposalView.organizationId();
  }

  /** Returns whether the transaction has a reference and became its holder. */
  public boolean takesReference() {
    return proposalView.takesReference(flag);
  }

  /** An atomic proposal names the identity contract too, but a composition never has its keys. */
  public boolean mayChangeIdentities() {
    return proposalView.contractId() == StateKeys.IDENTITY_CONTRACT_ID
        && (encodedResult == null || parseResult(encodedResult).composition().isEmpty());
  }

  /** Returns the state key that a {@code READ_CONFLICT} names, or null for another flag. */
  public @Nullable ByteString findConflictingKey() {
    return flag == ValidityFlag.READ_CONFLICT && encodedResult != null
        ? parseResult(encodedResult).createStateKey(subject)
        : null;
  }

  /** Decodes the proposal on each call. */
  public Proposal proposal() {
    return proposalView.toProposal();
  }

  /** Decodes the result on each call. Returns null for a cancellation. */
  public @Nullable TransactionResult result() {
    return encodedResult == null ? null : parseResult(encodedResult).toResult();
  }

  private ResultView parseResult(ByteString result) {
    return ResultView.parse(proposalView, result, NetworkConfiguration.RULES_VERSION);
  }
}
