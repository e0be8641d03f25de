package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.SignedProposal;

/** An authorized proposal with the salt that keeps anyone else from submitting it. */
record SaltedProposal(
    Proposal content,
    ByteString bytes,
    ByteString salt,
    ByteString nonce,
    Hash transactionId,
    Authorization authorization) {

  /** Has {@code identityKey} sign the transaction ID, unless there is a {@code delegation}. */
  static SaltedProposal create(
      Proposal content,
      ByteString salt,
      Hash networkId,
      SigningKey identityKey,
      @Nullable Authorization delegation) {
    Hash nonce = Proposal.computeNonce(salt);
    ByteString bytes = content.encode();
    Hash id = Proposal.computeTransactionId(networkId, nonce, bytes);
    Authorization authorization =
        delegation != null
            ? delegation
            : new Authorization.Direct(identityKey.sign(SignatureDomain.PROPOSAL, networkId, id));
    return new SaltedProposal(content, bytes, salt, nonce.toByteString(), id, authorization);
  }

  SignedProposal.Builder createMessage() {
    SignedProposal.Builder message = SignedProposal.newBuilder().setNonce(nonce).setProposal(bytes);
    return authorization instanceof Authorization.Direct(ByteString signature)
        ? message.setSignature(signature)
        : message.setDelegation(authorization.encode());
  }

  Hash computeLeafHash(ByteString result) {
    return BundleEntry.computeLeafHash(transactionId, authorization, result);
  }

  BundleEntry.Transaction createEntry(ByteString result) {
    return new BundleEntry.Transaction(salt, bytes, authorization, result);
  }
}
