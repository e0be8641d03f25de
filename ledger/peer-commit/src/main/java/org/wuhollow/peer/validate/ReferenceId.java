package org.wuhollow.peer.validate;

import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.peer.state.ByteArrays;

/**
 * Identifies one organization's reference. A UUID is held exactly, and any other reference as 159
 * bits of a hash.
 *
 * @param scope the organization ID for a UUID, and otherwise negative
 */
public record ReferenceId(int scope, long high, long low) {
  /** Returns null unless the proposal has a reference of rules version 2. */
  public static @Nullable ReferenceId of(ProposalView proposal) {
    if (!proposal.hasCheckedHeight()) {
      return null;
    }
    byte[] bytes = proposal.bytes();
    int offset = proposal.referenceOffset();
    if (proposal.isReferencePacked()) {
      return new ReferenceId(
          proposal.organizationId(),
          ByteArrays.readLong(bytes, offset),
          ByteArrays.readLong(bytes, offset + Long.BYTES));
    }
    Hash hash =
        new Hasher(HashDomain.REFERENCE)
            .update(new Hash(proposal.organizationId(), 0, 0, 0))
            .update(bytes, offset, proposal.referenceLength())
            .finish();
    return new ReferenceId((int) hash.word0() | Integer.MIN_VALUE, hash.word1(), hash.word2());
  }
}
