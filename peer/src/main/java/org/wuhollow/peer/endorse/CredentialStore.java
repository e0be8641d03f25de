package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Set;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.Budget;

/** Reads identities from a snapshot, and caches their decoded form. Thread-safe. */
public final class CredentialStore {
  /** Above what the identity contract writes, which an organization can bypass for its own keys. */
  private static final int MAX_RECORD_BYTES = 2_048;

  private static final int HEAP_BYTES_PER_KEY = 768;
  private static final int HEAP_BYTES_PER_ROLE = 64;

  private record CachedCredential(
      ByteString stateKey, long configurationNumber, Credential credential) {}

  private final OrganizationCache<String, CachedCredential> cache;

  public CredentialStore(Budget cacheBudget) {
    cache = new OrganizationCache<>(cacheBudget);
  }

  /** Throws UNAUTHORIZED unless the identity may act at the snapshot's height. */
  public Credential loadCredential(LedgerSnapshot snapshot, int organizationId, String identity) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    CachedCredential cached = cache.get(organizationId, identity);
    ByteString stateKey =
        cached == null ? StateKeys.createIdentityKey(organizationId, identity) : cached.stateKey();
    StateEntry entry = snapshot.get(stateKey);
    long version = entry == null ? Versions.ABSENT : entry.version();
    if (cached != null
        && cached.credential().identityVersion() == version
        && cached.configurationNumber() == configuration.getNumber()) {
      return cached.credential();
    }
    String subject = describeIdentity(configuration, organizationId, identity);
    Organization organization = configuration.findOrganization(organizationId);
    Credential credential;
    if (organization == null) {
      throw new RequestFailure(Failure.Code.UNAUTHORIZED, subject + " is of no member");
    } else if (identity.equals(Proposal.ADMIN_IDENTITY)) {
      List<VerifyingKey> keys =
          organization.getAdminKeysList().stream().map(VerifyingKey::fromValidatedBytes).toList();
      credential = new Credential(version, keys, Set.of());
    } else if (entry == null) {
      throw new RequestFailure(Failure.Code.UNAUTHORIZED, subject + " is not enrolled");
    } else {
      credential = decodeCredential(entry, subject);
    }
    cache.put(
        organizationId,
        identity,
        new CachedCredential(stateKey, configuration.getNumber(), credential),
        (long) HEAP_BYTES_PER_KEY * credential.keys().size()
            + (long) HEAP_BYTES_PER_ROLE * credential.roles().size()
            + (entry == null ? 0 : entry.value().size()));
    return credential;
  }

  static String describeIdentity(
      NetworkConfiguration configuration, int organizationId, String identity) {
    return "identity " + identity + " of " + configuration.getOrganizationName(organizationId);
  }

  private static Credential decodeCredential(StateEntry entry, String subject) {
    if (entry.value().size() > MAX_RECORD_BYTES) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED,
          subject + " has a record of more than " + MAX_RECORD_BYTES + " bytes");
    }
    try {
      ClientRecord client = ClientRecord.parseFrom(entry.value());
      if (client.getIsRevoked()) {
        throw new RequestFailure(Failure.Code.UNAUTHORIZED, subject + " is revoked");
      }
      return new Credential(
          entry.version(),
          List.of(VerifyingKey.fromEnrolledBytes(client.getPublicKey())),
          Set.copyOf(client.getRolesList()));
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED, subject + " has a malformed record: " + e.getMessage());
    }
  }
}
