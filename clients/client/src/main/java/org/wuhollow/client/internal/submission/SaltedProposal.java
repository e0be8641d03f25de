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
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.TransactionLocator;

/**
 * An authorized proposal with the salt that keeps anyone else from submitting it. A collector has
 * neither salt nor openings here.
 *
 * @param run at a collector, the client's session if that covers the proposal
 */
record SaltedProposal(
    Proposal content,
    List<Opening> openings,
    ByteString bytes,
    ByteString salt,
    ByteString nonce,
    Hash transactionId,
    Authorization authorization,
    @Nullable RoundSession run) {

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
        content, openings, bytes, salt, nonce.toByteString(), id, authorization, null);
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

  TransactionLocator createLocator() {
    return TransactionLocator.newBuilder()
        .setTransactionId(transactionId.toByteString())
        .setExpiryHeight(content.expiryHeight())
        .build();
  }

  SignedProposal.Builder createMessage() {
    SignedProposal.Builder message = SignedProposal.newBuilder().setNonce(nonce).setProposal(bytes);
    return authorization instanceof Authorization.Direct(ByteString signature)
        ? message.setSignature(signature)
        : message.setDelegation(authorization.encode());
  }

  Hash computeLeafHash(ByteString result) {
    return BundleEntry.computeLeafHash(
        transactionId, authorization, result, run == null ? null : run.digest());
  }

  /** Returns a client's proposal as its collector has it. Throws {@link MalformedDataException}. */
  static SaltedProposal fromMessage(Hash networkId, SignedProposal message) {
    ByteString nonce = message.getNonce();
    Authorization authorization = Authorization.fromMessage(message);
    ByteString bytes = message.getProposal();
    Hash id = Proposal.computeTransactionId(networkId, Hash.fromBytes(nonce), bytes);
    return new SaltedProposal(
        Proposal.decode(bytes), List.of(), bytes, ByteString.EMPTY, nonce, id, authorization, null);
  }

  SaltedProposal withRun(@Nullable RoundSession session) {
    return new SaltedProposal(
        content, openings, bytes, salt, nonce, transactionId, authorization, session);
  }

  boolean hasSalt(ByteString candidate) {
    return candidate.size() == Proposal.SALT_BYTES
        && Proposal.computeNonce(candidate).toByteString().equals(nonce);
  }

  boolean isInstalled(NetworkConfiguration configuration) {
    return findInstalledContractId(configuration) >= 0;
  }

  /** Returns the first installed contract that the proposal names, or -1. */
  int findInstalledContractId(NetworkConfiguration configuration) {
    return ContractCall.findInstalledContractId(
        AtomicCalls.decodeCalls(content.contractId(), content.functionId(), content.arguments()),
        configuration);
  }
}
