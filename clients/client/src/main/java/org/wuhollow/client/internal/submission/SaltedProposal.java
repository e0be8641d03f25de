package org.wuhollow.client.internal.submission;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.SignedProposal;

/** An authorized proposal with the salt that keeps anyone else from submitting it. */
record SaltedProposal(
    Proposal content,
    List<Opening> openings,
    ByteString bytes,
    ByteString salt,
    ByteString nonce,
    Hash transactionId,
    Authorization authorization) {

  /** Has {@code identityKey} sign the transaction ID, unless there is a {@code delegation}. */
  static SaltedProposal create(
      Proposal content,
      List<Opening> openings,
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
    return new SaltedProposal(
        content, openings, bytes, salt, nonce.toByteString(), id, authorization);
  }

  /** Returns the message with the openings, for a peer of the client's own organization only. */
  SignedProposal.Builder createExecutionMessage() {
    return createMessage().addAllOpenings(Lists.transform(openings, Opening::toMessage));
  }

  /**
   * Returns whether {@code configuration} makes a parameter secret that this proposal has as text.
   */
  boolean exposesSecret(ContractCall call, NetworkConfiguration configuration) {
    return call.listSecretIndexes(configuration).size() > openings.size();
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
