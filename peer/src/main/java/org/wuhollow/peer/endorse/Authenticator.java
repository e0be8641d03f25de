package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.Organization;

/** Checks who sent a proposal or query, and when. Thread-safe. */
public final class Authenticator {
  static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);
  private static final int MAX_CACHED_KEYS = 65_536;

  /** An authenticated creator, with the version of its identity record. */
  record Creator(Set<String> roles, long identityVersion) {}

  private record Credential(VerifyingKey key, Set<String> roles, boolean isRevoked) {}

  private final InstantSource clock;
  private final Map<ByteString, Credential> credentialsByRecord = new ConcurrentHashMap<>();

  public Authenticator(InstantSource clock) {
    this.clock = clock;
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

  Creator authenticate(
      LedgerSnapshot snapshot,
      Proposal proposal,
      SignatureDomain domain,
      ByteString payload,
      ByteString signature) {
    checkTimestamp(proposal.timestampMs());
    NetworkConfiguration configuration = snapshot.getConfiguration();
    Organization organization = configuration.findOrganization(proposal.organizationId());
    if (organization == null) {
      throw createFailure(proposal, configuration, "is of no member");
    }
    StateEntry entry = snapshot.get(proposal.createIdentityKey());
    List<Credential> credentials;
    if (proposal.identity().equals(Proposal.ADMIN_IDENTITY)) {
      credentials =
          organization.getAdminKeysList().stream()
              .map(
                  key ->
                      loadCredential(
                          ClientRecord.newBuilder().setPublicKey(key).build().toByteString()))
              .toList();
    } else if (entry == null) {
      throw createFailure(proposal, configuration, "is not enrolled");
    } else {
      credentials = List.of(loadCredential(entry.value()));
    }
    for (Credential credential : credentials) {
      if (credential.isRevoked()) {
        throw createFailure(proposal, configuration, "is revoked");
      }
      if (credential.key().verify(domain, configuration.getNetworkId(), payload, signature)) {
        return new Creator(credential.roles(), entry == null ? Versions.ABSENT : entry.version());
      }
    }
    throw createFailure(
        proposal,
        configuration,
        "did not sign the request: the signature is missing, or is by another key or for another network");
  }

  private void checkTimestamp(long timestampMs) {
    long skewMs = timestampMs - clock.millis();
    if (Math.abs(skewMs) > MAX_CLOCK_SKEW.toMillis()) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          "the timestamp differs from the peer's clock by "
              + skewMs / 1000
              + " s, and the limit is "
              + MAX_CLOCK_SKEW.toSeconds()
              + " s; synchronize the clocks");
    }
  }

  private Credential loadCredential(ByteString recordBytes) {
    Credential credential = credentialsByRecord.get(recordBytes);
    if (credential == null) {
      credential = decodeCredential(recordBytes);
      if (credentialsByRecord.size() >= MAX_CACHED_KEYS) {
        credentialsByRecord.clear();
      }
      credentialsByRecord.put(recordBytes, credential);
    }
    return credential;
  }

  private static Credential decodeCredential(ByteString recordBytes) {
    try {
      ClientRecord client = ClientRecord.parseFrom(recordBytes);
      return new Credential(
          VerifyingKey.fromEnrolledBytes(client.getPublicKey()),
          Set.copyOf(client.getRolesList()),
          client.getIsRevoked());
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED, "the identity's record is malformed: " + e.getMessage());
    }
  }

  private static RequestFailure createFailure(
      Proposal proposal, NetworkConfiguration configuration, String cause) {
    return new RequestFailure(
        Failure.Code.UNAUTHORIZED,
        "identity "
            + proposal.identity()
            + " of "
            + configuration.getOrganizationName(proposal.organizationId())
            + " "
            + cause);
  }
}
