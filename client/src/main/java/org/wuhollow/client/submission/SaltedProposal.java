package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.SignedProposal;

/** A signed proposal with the salt that keeps anyone else from submitting it. */
record SaltedProposal(
    Hash transactionId, ByteString salt, SignedProposal message, long expiryHeight) {
  // The default generator serializes all threads on one lock.
  private static final ThreadLocal<SecureRandom> RANDOM =
      ThreadLocal.withInitial(SaltedProposal::createRandom);

  static SaltedProposal sign(
      ContractCall call,
      Hash networkId,
      int organizationId,
      long timestampMs,
      long expiryHeight,
      long checkedHeight) {
    byte[] saltBytes = new byte[Proposal.SALT_BYTES];
    RANDOM.get().nextBytes(saltBytes);
    ByteString salt = ByteString.copyFrom(saltBytes);
    Hash nonce = Proposal.computeNonce(salt);
    ByteString proposal =
        call.encodeProposal(organizationId, timestampMs, expiryHeight, checkedHeight);
    Hash transactionId = Proposal.computeTransactionId(networkId, nonce, proposal);
    SignedProposal message =
        SignedProposal.newBuilder()
            .setNonce(nonce.toByteString())
            .setProposal(proposal)
            .setSignature(
                call.identity()
                    .signingKey()
                    .sign(SignatureDomain.PROPOSAL, networkId, transactionId))
            .build();
    return new SaltedProposal(transactionId, salt, message, expiryHeight);
  }

  Hash computeLeafHash(ByteString result) {
    return BundleEntry.computeLeafHash(transactionId, message.getSignature(), result);
  }

  BundleEntry.Transaction createEntry(ByteString result) {
    return new BundleEntry.Transaction(salt, message.getProposal(), message.getSignature(), result);
  }

  private static SecureRandom createRandom() {
    try {
      return SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no DRBG random number generator", e);
    }
  }
}
