package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.AuthorityKeys;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Checks the {@link AuthorityKeys} of consecutive blocks, and decides which transactions change
 * one. It remembers the heights of those changes, so that a usual transaction reads no such key.
 */
final class AuthorityVersions {
  private static final String CUSTOMER_ROLE_PREFIX = "customer:";

  private final StateOverlay overlay;

  /** Any key can have changed up to this height, which precedes the first validated block. */
  private final long startHeight;

  private final Map<Integer, Long> changeHeightsByOrganizationId = new HashMap<>();
  private long maxChangeHeight;

  AuthorityVersions(StateOverlay overlay, long startHeight) {
    this.overlay = overlay;
    this.startHeight = startHeight;
    maxChangeHeight = startHeight;
  }

  /** Returns whether a key on which the candidate depends changed above its checked height. */
  boolean isOutdated(Candidate candidate, Slice slice, StateSnapshot snapshot) {
    if (!candidate.hasReferenceId()
        || candidate.checkedHeight >= maxChangeHeight
        || candidate.checkedHeight
            >= changeHeightsByOrganizationId.getOrDefault(candidate.organizationId, startHeight)) {
      return false;
    }
    ProbeBatch keys =
        createBatch(AuthorityKeys.listDependencies(slice.getProposal(candidate).toProposal()));
    snapshot.probe(keys, 0, keys.size());
    for (int i = 0; i < keys.size(); i++) {
      overlay.refreshKey(keys, i, StateOverlay.hashKey(keys, i));
      if (AuthorityKeys.isChangedAbove(keys.getVersion(i), candidate.checkedHeight)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the one key that a candidate with {@code flag} changes at {@code height}, or null. */
  @Nullable ProbeBatch recordChange(
      Candidate candidate, Slice slice, ValidityFlag flag, long height) {
    ProposalView proposal = slice.getProposal(candidate);
    if (!AuthorityKeys.isIdentityCall(proposal)) {
      return null;
    }
    ByteString key;
    if (flag == ValidityFlag.REFERENCE_CANCELLED && TokenRevocations.isRevocationCall(proposal)) {
      key =
          AuthorityKeys.createTokenKey(candidate.organizationId, proposal.toProposal().identity());
    } else if (flag == ValidityFlag.VALID && changesRequester(candidate, slice)) {
      key = AuthorityKeys.createRequesterKey(candidate.organizationId);
    } else {
      return null;
    }
    changeHeightsByOrganizationId.put(candidate.organizationId, height);
    maxChangeHeight = height;
    return createBatch(List.of(key));
  }

  private static boolean changesRequester(Candidate candidate, Slice slice) {
    ByteString prefix = StateKeys.createIdentityKey(candidate.organizationId, "");
    ProbeBatch keys = slice.getKeys();
    KeyOperations operations = slice.getOperations();
    for (int i = candidate.firstKeyIndex; i < candidate.getIdentityKeyIndex(); i++) {
      if (operations.isChanged(i)
          && !operations.hasDeltas(i)
          && keys.getVersion(i) != Versions.ABSENT
          && keys.copyKey(i).startsWith(prefix)
          && canRequestApprovals(
              ByteString.copyFrom(
                  operations.getValueBuffer(),
                  operations.getValueOffset(i),
                  operations.getValueLength(i)))) {
        return true;
      }
    }
    return false;
  }

  /** The new record tells: a name never loses its limits field, and never changes its customer. */
  private static boolean canRequestApprovals(ByteString encodedRecord) {
    try {
      ClientRecord client = ClientRecord.parseFrom(encodedRecord);
      return !client.getLimits().isEmpty()
          && client.getRolesList().stream()
              .noneMatch(role -> role.startsWith(CUSTOMER_ROLE_PREFIX));
    } catch (InvalidProtocolBufferException _) {
      return true;
    }
  }

  private static ProbeBatch createBatch(List<ByteString> stateKeys) {
    var batch = new ProbeBatch();
    stateKeys.forEach(key -> batch.addStateKey(key.toByteArray(), 0, key.size()));
    return batch;
  }
}
