package org.wuhollow.peer.validate;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.transaction.ProposalView;

/**
 * Identifies one organization's reference within this process. A UUID is held exactly. Any other
 * reference is held as 128 bits of a hash with a local secret, so nobody can search for collisions.
 *
 * @param scope the organization ID for a UUID, and its negation for a hashed reference
 */
public record ReferenceId(int scope, long high, long low) {
  private static final byte[] SECRET = createSecret();

  /** Returns null unless the proposal has a reference of rules version 2. */
  public static @Nullable ReferenceId of(ProposalView proposal) {
    if (!proposal.hasCheckedHeight()) {
      return null;
    }
    ByteBuffer reference =
        ByteBuffer.wrap(proposal.bytes(), proposal.referenceOffset(), proposal.referenceLength());
    if (proposal.isReferencePacked()) {
      return new ReferenceId(proposal.organizationId(), reference.getLong(), reference.getLong());
    }
    Hash hash = new Hasher(HashDomain.REFERENCE).update(SECRET).update(reference).finish();
    return new ReferenceId(-proposal.organizationId(), hash.word0(), hash.word1());
  }

  int computeTableHash() {
    return KeyedHash.hashWords(KeyedHash.hashWords(high, low), scope);
  }

  private static byte[] createSecret() {
    byte[] secret = new byte[16];
    new SecureRandom().nextBytes(secret);
    return secret;
  }
}
