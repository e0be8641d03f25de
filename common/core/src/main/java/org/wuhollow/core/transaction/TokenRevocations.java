package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;

/** A gateway token is revoked by cancelling a reference of its member that names it. */
public final class TokenRevocations {
  private static final String PREFIX = "revoked-token:";
  private static final ByteString PREFIX_BYTES = ByteString.copyFromUtf8(PREFIX);

  private TokenRevocations() {}

  public static String formatReference(String tokenId) {
    return PREFIX + tokenId;
  }

  public static boolean namesToken(ByteString reference) {
    return reference.startsWith(PREFIX_BYTES);
  }

  /** Returns whether {@code proposal} revokes a token, or as a query asks whether it is revoked. */
  public static boolean isRevocationCall(Proposal proposal) {
    return proposal.isReferenceCall() && namesToken(proposal.reference());
  }

  /** As {@link #isRevocationCall(Proposal)}. */
  public static boolean isRevocationCall(ProposalView proposal) {
    return ProposalFields.isReferenceCall(proposal) && namesToken(proposal.decodeReference());
  }
}
