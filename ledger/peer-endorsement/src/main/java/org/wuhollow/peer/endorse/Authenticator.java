package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.InstantSource;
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
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.Failure;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.ReaderCredential;

/** Checks who sent a proposal or query, and when. Thread-safe. */
public final class Authenticator {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);
  private static final int HEAP_BYTES_PER_ENTRY = 512;

  /**
   * A session key that has signed the IDs of all delegated proposals of a request.
   *
   * @param digest what the endorsement covers
   */
  record VerifiedSession(VerifyingKey key, Hash digest) {}

  private record DelegationKey(
      String identity,
      long identityVersion,
      VerifyingKey sessionKey,
      Authorization.InlineDelegation inline) {}

  private record VerifiedReader(Credential credential, ByteString signature) {}

  private final InstantSource clock;
  private final CredentialStore credentials;
  private final RecordedDelegations recordedDelegations;
  private final OrganizationCache<ByteString, VerifyingKey> sessionKeys;
  private final OrganizationCache<DelegationKey, Delegation> delegations;
  private final OrganizationCache<String, VerifiedReader> readers;

  public Authenticator(InstantSource clock, BlockSource blocks, Budget cacheBudget) {
    this.clock = clock;
    recordedDelegations = new RecordedDelegations(blocks, cacheBudget);
    credentials = new CredentialStore(cacheBudget);
    sessionKeys = new OrganizationCache<>(cacheBudget);
    delegations = new OrganizationCache<>(cacheBudget);
    readers = new OrganizationCache<>(cacheBudget);
  }

  /** Called by the committing thread only. */
  public void recordBlock(CommittedBlock block) {
    credentials.recordBlock(block);
    recordedDelegations.recordBlock(block);
  }

  /** See {@link CredentialStore#areIdentitiesStable}. */
  boolean areIdentitiesStable(long firstHeight, LedgerSnapshot snapshot) {
    return credentials.areIdentitiesStable(firstHeight, snapshot);
  }

  /** Rivals see proposals too, so only the creator's organization may present one. */
  static void checkConnection(
      Proposal proposal, int connectionOrganizationId, NetworkConfiguration configuration) {
    if (proposal.organizationId() != connectionOrganizationId) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED,
          "the request is from "
              + configuration.getOrganizationName(proposal.organizationId())
              + ", but the connection is authenticated as "
              + configuration.getOrganizationName(connectionOrganizationId));
    }
  }

  VerifiedSession verifySession(
      Hash networkId, int organizationId, ByteString encoded, List<Hash> delegatedIds) {
    try {
      SessionSignature session = SessionSignature.decode(delegatedIds.size(), encoded);
      VerifyingKey key = sessionKeys.get(organizationId, session.sessionKey());
      if (key == null) {
        key = VerifyingKey.fromBytes(ByteString.copyFrom(session.sessionKey().toByteArray()));
        sessionKeys.put(organizationId, key.getBytes(), key, HEAP_BYTES_PER_ENTRY);
      }
      Hash idsDigest = session.computeIdsDigest(delegatedIds);
      if (!key.verify(SignatureDomain.SESSION, networkId, idsDigest, session.signature())) {
        throw new RequestFailure(
            Failure.Code.UNAUTHORIZED,
            "the session key did not sign the IDs of the request's delegated proposals");
      }
      return new VerifiedSession(key, session.computeSessionDigest(idsDigest));
    } catch (MalformedDataException e) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST, "the session signature is malformed: " + e.getMessage());
    }
  }

  Credential authenticateSignature(
      LedgerSnapshot snapshot,
      Proposal proposal,
      SignatureDomain domain,
      ByteString payload,
      ByteString signature) {
    checkTimestamp(proposal.timestampMs(), clock);
    return verifySignature(snapshot, proposal, domain, payload, signature);
  }

  /** Ignores the timestamp, since a transaction that is too old to commit needs a verdict too. */
  void authenticateCancellation(
      LedgerSnapshot snapshot, Proposal proposal, Hash id, ByteString signature) {
    var _ =
        verifySignature(snapshot, proposal, SignatureDomain.PROPOSAL, id.toByteString(), signature);
  }

  private Credential verifySignature(
      LedgerSnapshot snapshot,
      Proposal proposal,
      SignatureDomain domain,
      ByteString payload,
      ByteString signature) {
    Credential creator =
        credentials.loadCredential(snapshot, proposal.organizationId(), proposal.identity());
    NetworkConfiguration configuration = snapshot.getConfiguration();
    if (!creator.hasSigned(domain, configuration.getNetworkId(), payload, signature)) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED,
          CredentialStore.describeIdentity(
                  configuration, proposal.organizationId(), proposal.identity())
              + " did not sign the request: the signature is missing, or is by another key or for"
              + " another network");
    }
    return creator;
  }

  /** Verifies the signature of a reader credential once for each version of the identity. */
  Credential authenticateReader(LedgerSnapshot snapshot, Proposal query, ByteString signature) {
    VerifiedReader verified = readers.get(query.organizationId(), query.identity());
    // The signature is a bearer token, so the comparison must take constant time.
    if (verified != null
        && MessageDigest.isEqual(verified.signature().toByteArray(), signature.toByteArray())
        && verified.credential().equals(loadCreator(snapshot, query))) {
      return verified.credential();
    }
    Credential creator =
        authenticateSignature(
            snapshot,
            query,
            SignatureDomain.READER,
            new ReaderCredential(query.identity(), signature).getPayload(),
            signature);
    readers.put(
        query.organizationId(),
        query.identity(),
        new VerifiedReader(creator, ByteString.copyFrom(signature.toByteArray())),
        HEAP_BYTES_PER_ENTRY);
    return creator;
  }

  Credential authenticateDelegation(
      LedgerSnapshot snapshot,
      Proposal proposal,
      Authorization authorization,
      VerifiedSession session) {
    if (proposal.identity().equals(Proposal.ADMIN_IDENTITY)) {
      throw new RequestFailure(Failure.Code.UNAUTHORIZED, "identity admin cannot delegate");
    }
    Credential creator = loadCreator(snapshot, proposal);
    Delegation delegation =
        loadDelegation(snapshot, proposal, creator, authorization, session.key());
    if (!delegation.isValidAt(proposal.timestampMs()) || clock.millis() > delegation.expiryMs()) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED,
          "the delegation is valid only in the hour up to expiry_ms " + delegation.expiryMs());
    }
    return creator;
  }

  private Delegation loadDelegation(
      LedgerSnapshot snapshot,
      Proposal proposal,
      Credential creator,
      Authorization authorization,
      VerifyingKey sessionKey) {
    Authorization resolved =
        authorization instanceof Authorization.RecordedDelegation(long position)
            ? recordedDelegations.findDelegation(
                proposal.organizationId(), position, snapshot.getHeight())
            : authorization;
    if (!(resolved instanceof Authorization.InlineDelegation inline)) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED,
          "the peer holds no decided entry with an inline delegation at the named position");
    }
    var key = new DelegationKey(proposal.identity(), creator.identityVersion(), sessionKey, inline);
    Delegation delegation = delegations.get(proposal.organizationId(), key);
    if (delegation == null) {
      delegation = verifyDelegation(snapshot, proposal.organizationId(), creator, key);
      delegations.put(proposal.organizationId(), key, delegation, HEAP_BYTES_PER_ENTRY);
    }
    return delegation;
  }

  private Delegation verifyDelegation(
      LedgerSnapshot snapshot, int organizationId, Credential creator, DelegationKey key) {
    var delegation =
        new Delegation(
            organizationId,
            key.identity(),
            key.identityVersion(),
            key.sessionKey().getBytes(),
            key.inline().expiryMs());
    Hash networkId = snapshot.getConfiguration().getNetworkId();
    if (!creator.hasSigned(
        SignatureDomain.DELEGATION, networkId, delegation.encode(), key.inline().signature())) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED,
          "identity "
              + key.identity()
              + " did not delegate to the session key at its current version, "
              + key.identityVersion());
    }
    return delegation;
  }

  private Credential loadCreator(LedgerSnapshot snapshot, Proposal proposal) {
    checkTimestamp(proposal.timestampMs(), clock);
    return credentials.loadCredential(snapshot, proposal.organizationId(), proposal.identity());
  }

  /** Throws CLOCK_SKEW unless {@code timestampMs} is close to the time of {@code clock}. */
  public static void checkTimestamp(long timestampMs, InstantSource clock) {
    long skewMs = timestampMs - clock.millis();
    if (Math.abs(skewMs) > MAX_CLOCK_SKEW.toMillis()) {
      throw new RequestFailure(
          Failure.Code.CLOCK_SKEW,
          "the timestamp differs from the peer's clock by "
              + skewMs / 1000
              + " s, and the limit is "
              + MAX_CLOCK_SKEW.toSeconds()
              + " s; synchronize the clocks");
    }
  }
}
