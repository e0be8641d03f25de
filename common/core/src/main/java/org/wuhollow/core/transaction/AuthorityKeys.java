package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The state keys whose versions record when a member last withdrew an authority. Validators write
 * them, and refuse a transaction if one of its keys changed above its {@code checked_height}. A
 * transaction names neither its token nor its approval request, so other members learn neither.
 */
public final class AuthorityKeys {
  private static final String PREFIX = "authority/";

  private AuthorityKeys() {}

  /** Returns the key that changes with each identity that can have approval requests. */
  public static ByteString createRequesterKey(int organizationId) {
    return StateKeys.create(StateKeys.IDENTITY_CONTRACT_ID, PREFIX + organizationId);
  }

  /** Returns the key that changes whenever the identity {@code signer} revokes a token. */
  public static ByteString createTokenKey(int organizationId, String signer) {
    return StateKeys.create(StateKeys.IDENTITY_CONTRACT_ID, PREFIX + organizationId + "/" + signer);
  }

  /**
   * Returns the keys on which a proposal with a reference depends. Only the admin's revocations
   * affect other identities, or any user could stall its member by signing out repeatedly. No
   * proposal depends on a key that it changes, or a batch of them would commit one per block.
   */
  public static List<ByteString> listDependencies(Proposal proposal) {
    if (TokenRevocations.isRevocationCall(proposal)) {
      return List.of();
    }
    int organizationId = proposal.organizationId();
    ByteString adminKey = createTokenKey(organizationId, Proposal.ADMIN_IDENTITY);
    ByteString ownKey = createTokenKey(organizationId, proposal.identity());
    return isIdentityCall(proposal)
        ? List.of(adminKey, ownKey)
        : List.of(adminKey, ownKey, createRequesterKey(organizationId));
  }

  /** Returns whether the proposal is of the identity contract, and not an atomic one. */
  public static boolean isIdentityCall(ProposalFields proposal) {
    return proposal.contractId() == StateKeys.IDENTITY_CONTRACT_ID
        && proposal.functionId() != AtomicCalls.FUNCTION_ID;
  }

  /** Returns whether a key at {@code version} invalidates a proposal that depends on it. */
  public static boolean isChangedAbove(long version, long checkedHeight) {
    return version != Versions.ABSENT && Versions.getHeight(version) > checkedHeight;
  }
}
