package org.wuhollow.audit.validate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.wuhollow.audit.validate.StatefulValidator.IDENTITY_CONTRACT_ID;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.ValidityFlag;

/** The authority keys of rules version 5: who depends on them, and what changes them. */
public final class AuthorityRules {
  private static final int ATOMIC_FUNCTION_ID = Integer.MAX_VALUE - 1;
  private static final int REFERENCE_FUNCTION_ID = Integer.MAX_VALUE;
  private static final ByteString TOKEN_PREFIX = ByteString.copyFromUtf8("revoked-token:");

  private final ReplayState state;

  /** The height of each key that this block has looked up; 0 for an absent one. */
  private final Map<String, Long> heightsByKey = new HashMap<>();

  AuthorityRules(ReplayState state) {
    this.state = state;
  }

  public static boolean isTokenRevocation(Proposal proposal) {
    return proposal.contractId() == IDENTITY_CONTRACT_ID
        && proposal.functionId() == REFERENCE_FUNCTION_ID
        && proposal.reference().startsWith(TOKEN_PREFIX);
  }

  /** Returns the role that confines an identity to a customer. */
  public static Optional<String> findCustomerRole(ClientRecord client) {
    return client.getRolesList().stream()
        .filter(role -> role.startsWith("customer:"))
        .min(Comparator.naturalOrder());
  }

  void startBlock() {
    heightsByKey.clear();
  }

  boolean isOutdated(Proposal proposal) {
    if (proposal.reference().isEmpty() || isTokenRevocation(proposal)) {
      return false;
    }
    String memberKey = buildMemberKey(proposal);
    long height =
        Math.max(getHeight(memberKey + "/admin"), getHeight(memberKey + "/" + proposal.identity()));
    return Math.max(height, isIdentityCall(proposal) ? 0 : getHeight(memberKey))
        > proposal.checkedHeight();
  }

  /** Returns the change that follows the result's own {@code changes}, or null. */
  @Nullable AppliedChange applyChange(
      Proposal proposal,
      Result result,
      ValidityFlag flag,
      List<AppliedChange> changes,
      long version) {
    String key;
    if (flag == ValidityFlag.REFERENCE_CANCELLED && isTokenRevocation(proposal)) {
      key = buildMemberKey(proposal) + "/" + proposal.identity();
    } else if (isIdentityCall(proposal) && changesRequester(proposal, result, changes)) {
      key = buildMemberKey(proposal);
    } else {
      return null;
    }
    byte[] keyBytes = key.getBytes(ISO_8859_1);
    StateValue before = state.get(IDENTITY_CONTRACT_ID, keyBytes);
    var after = new StateValue(version, List.of(), new byte[0]);
    state.put(IDENTITY_CONTRACT_ID, keyBytes, after);
    heightsByKey.remove(key);
    return new AppliedChange(IDENTITY_CONTRACT_ID, keyBytes, before, after);
  }

  /** {@code changes} is empty for an invalid transaction. */
  private static boolean changesRequester(
      Proposal proposal, Result result, List<AppliedChange> changes) {
    List<Result.KeyEntry> entries =
        result.keys().stream().filter(entry -> entry.change() != null).toList();
    String prefix = "client/" + proposal.organizationId() + "/";
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i).before() != null
          && changes.get(i).contractId() == IDENTITY_CONTRACT_ID
          && new String(changes.get(i).key(), ISO_8859_1).startsWith(prefix)
          && entries.get(i).change() instanceof Result.Write write
          && isRequester(write.value())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isRequester(byte[] encodedRecord) {
    try {
      ClientRecord client = ClientRecord.parseFrom(encodedRecord);
      return !client.getLimits().isEmpty() && findCustomerRole(client).isEmpty();
    } catch (InvalidProtocolBufferException _) {
      return true;
    }
  }

  private static boolean isIdentityCall(Proposal proposal) {
    return proposal.contractId() == IDENTITY_CONTRACT_ID
        && proposal.functionId() != ATOMIC_FUNCTION_ID;
  }

  private static String buildMemberKey(Proposal proposal) {
    return "authority/" + proposal.organizationId();
  }

  private long getHeight(String key) {
    return heightsByKey.computeIfAbsent(
        key,
        _ -> {
          StateValue value = state.get(IDENTITY_CONTRACT_ID, key.getBytes(ISO_8859_1));
          return value == null ? 0 : (value.version() - 1) / StateValue.VERSIONS_PER_BLOCK;
        });
  }
}
