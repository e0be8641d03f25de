package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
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

  /**
   * Throws {@link MalformedDataException} at the first broken link. Returns false for the signature
   * of a former admin key that may have been in force when the transaction was endorsed.
   */
  boolean verifyChain() throws InvalidProtocolBufferException {
    Hash id =
        Proposal.computeTransactionId(
            networkId, Proposal.computeNonce(transaction.getSalt()), transaction.getProposal());
    Authorization authorization = Authorization.decode(transaction.getChain().getAuthorization());
    if (authorization instanceof Authorization.Direct(ByteString signature)) {
      if (isAdmin()
          && isSignedByAny(
              listFormerAdminKeys(), SignatureDomain.PROPOSAL, id.toByteString(), signature)) {
        return false;
      }
      requireSignature(listIdentityKeys(), SignatureDomain.PROPOSAL, id.toByteString(), signature);
    } else if (authorization instanceof Authorization.InlineDelegation inline && !isAdmin()) {
      verifyDelegation(id, inline);
    } else {
      throw new MalformedDataException("its delegation is not inline, or is the admin's");
    }
    return true;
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
      return listAdminKeys(configurations.getLast());
    }
    ClientRecord client = ClientRecord.parseFrom(transaction.getChain().getIdentityRecord());
    if (client.getIsRevoked()) {
      throw new MalformedDataException("the transaction's identity was revoked");
    }
    return List.of(client.getPublicKey());
  }

  /**
   * Before rules version 3, a transaction stays valid after its key's replacement, and a statement
   * of release 0.2.0 does not name its block's configuration.
   */
  private List<ByteString> listFormerAdminKeys() {
    NetworkConfiguration last = configurations.getLast();
    return last.hasFeature(RulesFeature.MEMBERS_VERSION)
        ? List.of()
        : configurations.stream()
            .flatMap(configuration -> listAdminKeys(configuration).stream())
            .distinct()
            .filter(key -> !listAdminKeys(last).contains(key))
            .toList();
  }

  private List<ByteString> listAdminKeys(NetworkConfiguration configuration) {
    Organization creator = configuration.findOrganization(proposal.organizationId());
    return creator == null ? List.of() : creator.getAdminKeysList();
  }

  private boolean isAdmin() {
    return proposal.identity().equals(Proposal.ADMIN_IDENTITY);
  }

  private void requireSignature(
      List<ByteString> keys, SignatureDomain domain, ByteString payload, ByteString signature) {
    if (!isSignedByAny(keys, domain, payload, signature)) {
      throw new MalformedDataException("the transaction's " + domain + " signature is wrong");
    }
  }

  private boolean isSignedByAny(
      List<ByteString> keys, SignatureDomain domain, ByteString payload, ByteString signature) {
    return keys.stream()
        .map(VerifyingKey::fromEnrolledBytes)
        .anyMatch(key -> key.verify(domain, networkId, payload, signature));
  }
}
