package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Delegation;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Statement;

/** Verifies that a statement's transaction was signed by its identity, or under its delegation. */
final class AuthorizationVerifier {
  private final Statement.ValidTransaction transaction;
  private final List<NetworkConfiguration> configurations;
  private final Hash networkId;
  private final Proposal proposal;

  /** {@code configurations} are all those of the network up to the statement's. */
  AuthorizationVerifier(
      Hash networkId,
      Statement.ValidTransaction transaction,
      List<NetworkConfiguration> configurations) {
    this.transaction = transaction;
    this.configurations = configurations;
    this.networkId = networkId;
    proposal = Proposal.decode(transaction.getProposal());
  }

  /** Throws {@link MalformedDataException} at the first broken link. */
  void verifyChain() throws InvalidProtocolBufferException {
    Hash id =
        Proposal.computeTransactionId(
            networkId, Proposal.computeNonce(transaction.getSalt()), transaction.getProposal());
    Authorization authorization = Authorization.decode(transaction.getChain().getAuthorization());
    if (authorization instanceof Authorization.Direct(ByteString signature)) {
      requireSignature(listIdentityKeys(), SignatureDomain.PROPOSAL, id.toByteString(), signature);
    } else if (authorization instanceof Authorization.InlineDelegation inline && !isAdmin()) {
      verifyDelegation(id, inline);
    } else {
      throw new MalformedDataException("its delegation is not inline, or is the admin's");
    }
  }

  private void verifyDelegation(Hash id, Authorization.InlineDelegation inline)
      throws InvalidProtocolBufferException {
    SessionSignature session = SessionSignature.decode(1, transaction.getChain().getSession());
    requireSignature(
        List.of(session.sessionKey()),
        SignatureDomain.SESSION,
        session.computeIdsDigest(List.of(id)).toByteString(),
        session.signature());
    var delegation =
        new Delegation(
            proposal.organizationId(),
            proposal.identity(),
            TransactionResult.decode(proposal, transaction.getResult()).identityVersion(),
            session.sessionKey(),
            inline.expiryMs());
    requireSignature(
        listIdentityKeys(), SignatureDomain.DELEGATION, delegation.encode(), inline.signature());
    if (!delegation.isValidAt(proposal.timestampMs())) {
      throw new MalformedDataException("its delegation was not valid at the proposal's timestamp");
    }
  }

  private List<ByteString> listIdentityKeys() throws InvalidProtocolBufferException {
    if (isAdmin()) {
      Organization creator = configurations.getLast().findOrganization(proposal.organizationId());
      return creator == null ? List.of() : creator.getAdminKeysList();
    }
    ClientRecord client = ClientRecord.parseFrom(transaction.getChain().getIdentityRecord());
    if (client.getIsRevoked()) {
      throw new MalformedDataException("the transaction's identity was revoked");
    }
    return List.of(client.getPublicKey());
  }

  private boolean isAdmin() {
    return proposal.identity().equals(Proposal.ADMIN_IDENTITY);
  }

  private void requireSignature(
      List<ByteString> keys, SignatureDomain domain, ByteString payload, ByteString signature) {
    if (keys.stream()
        .map(VerifyingKey::fromEnrolledBytes)
        .noneMatch(key -> key.verify(domain, networkId, payload, signature))) {
      throw new MalformedDataException("the transaction's " + domain + " signature is wrong");
    }
  }
}
