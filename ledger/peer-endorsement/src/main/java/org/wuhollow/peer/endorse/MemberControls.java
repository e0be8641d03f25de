package org.wuhollow.peer.endorse;

import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractFunction;

/**
 * What a peer adds to a call of its own member.
 *
 * @param limits null unless the creator has limits, or approves a request
 * @param function null unless the call is one of the {@link ApprovalFunctions}
 */
record MemberControls(@Nullable LimitCheck limits, @Nullable ContractFunction function) {
  static final MemberControls NONE = new MemberControls(null, null);
}
