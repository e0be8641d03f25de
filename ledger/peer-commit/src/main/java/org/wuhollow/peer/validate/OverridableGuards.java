package org.wuhollow.peer.validate;

import static org.wuhollow.core.config.NetworkConfiguration.MAJORITY_ID;

import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Checks the guards of a transaction whose required organizations do not cover them all. That is
 * rare, so it decodes the result again, and the slice keeps nothing for it.
 */
final class OverridableGuards {
  private OverridableGuards() {}

  static @Nullable Verdict checkGuards(
      Candidate candidate, Slice slice, NetworkConfiguration configuration) {
    ProposalView proposal = slice.getProposal(candidate);
    ResultView result =
        ResultView.parse(
            proposal,
            UnsafeByteOperations.unsafeWrap(
                proposal.bytes(), candidate.resultOffset, candidate.resultLength),
            configuration.getRulesVersion());
    OrganizationSet required = result.requiredOrganizations();
    OrganizationSet listed = required.union(result.overridableOrganizations());
    OrganizationSet markedRequired = required.with(MAJORITY_ID);
    OrganizationSet markedListed = listed.with(MAJORITY_ID);
    for (int i = 0; i < result.keyCount(); i++) {
      KeyView key = result.getKey(i);
      if (!key.isChanged()) {
        continue;
      }
      OrganizationSet oldGuards = slice.getKeys().getGuards(candidate.firstKeyIndex + i);
      OrganizationSet newGuards = key.getNewGuards() == null ? oldGuards : key.getNewGuards();
      boolean isOverridable = oldGuards.contains(MAJORITY_ID);
      boolean staysOverridable = isOverridable && newGuards.contains(MAJORITY_ID);
      GuardRules.Coverage coverage =
          configuration
              .getGuardRules(key.getContractId())
              .checkGuards(
                  result.bytes(),
                  key.getKeyOffset(),
                  key.getKeyOffset() + key.getKeyLength(),
                  isOverridable ? listed : required);
      if (coverage != GuardRules.Coverage.COMPLETE
          || !(isOverridable ? markedListed : required).containsAll(oldGuards)
          || !(staysOverridable ? markedListed : markedRequired).containsAll(newGuards)) {
        return new Verdict(ValidityFlag.GUARD_MISSING, i);
      }
    }
    return null;
  }
}
