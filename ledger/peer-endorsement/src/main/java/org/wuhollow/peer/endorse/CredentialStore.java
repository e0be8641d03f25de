package org.wuhollow.peer.endorse;

import static org.wuhollow.peer.contract.IdentityContract.MAX_RECORD_BYTES;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.Budget;

/** Reads identities from a snapshot, and caches their decoded form. Thread-safe. */
public final class CredentialStore {
  private static final int HEAP_BYTES_PER_KEY = 768;
  private static final int HEAP_BYTES_PER_ROLE = 64;

  private static final class CachedCredential {
    final long configurationNumber;
    final Credential credential;

    /** A height at which the state had this version of the identity. */
    volatile long confirmedHeight;

    CachedCredential(LedgerSnapshot snapshot, Credential credential) {
      this.credential = credential;
      configurationNumber = snapshot.getConfiguration().getNumber();
      confirmedHeight = snapshot.getHeight();
    }
  }

  /** All identities are the same at these heights, both inclusive. */
  private record StableHeights(long first, long last) {
    boolean contains(long height) {
      return first <= height && height <= last;
    }
  }

  private final OrganizationCache<String, CachedCredential> cache;
  private volatile StableHeights stableHeights = new StableHeights(0, -1);

  public CredentialStore(Budget cacheBudget) {
    cache = new OrganizationCache<>(cacheBudget);
  }

  /** Spares reads of the state while blocks change no identity. Called by one thread only. */
  void recordBlock(CommittedBlock block) {
    StableHeights previous = stableHeights;
    boolean isStable = previous.last() == block.height() - 1;
    for (CommittedTransaction transaction : block.transactions()) {
      isStable &= !transaction.mayChangeIdentities();
    }
    stableHeights = new StableHeights(isStable ? previous.first() : block.height(), block.height());
  }

  /**
   * Returns true only if no block above {@code firstHeight}, up to the snapshot, has an identity
   * call.
   */
  boolean areIdentitiesStable(long firstHeight, LedgerSnapshot snapshot) {
    StableHeights stable = stableHeights;
    return stable.contains(firstHeight) && stable.contains(snapshot.getHeight());
  }

  /** Throws UNAUTHORIZED unless the identity may act at the snapshot's height. */
  public Credential loadCredential(LedgerSnapshot snapshot, int organizationId, String identity) {
    CachedCredential cached = cache.get(organizationId, identity);
    if (cached != null && cached.configurationNumber != snapshot.getConfiguration().getNumber()) {
      cached = null;
    }
    StableHeights stable = stableHeights;
    if (cached != null
        && stable.contains(cached.confirmedHeight)
        && stable.contains(snapshot.getHeight())) {
      return cached.credential;
    }
    StateEntry entry = snapshot.get(StateKeys.createIdentityKey(organizationId, identity));
    if (cached != null && cached.credential.identityVersion() == getVersion(entry)) {
      cached.confirmedHeight = snapshot.getHeight();
      return cached.credential;
    }
    return cacheCredential(snapshot, organizationId, identity, entry);
  }

  private static long getVersion(@Nullable StateEntry entry) {
    return entry == null ? Versions.ABSENT : entry.version();
  }

  private Credential cacheCredential(
      LedgerSnapshot snapshot, int organizationId, String identity, @Nullable StateEntry entry) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    String subject = describeIdentity(configuration, organizationId, identity);
    Organization organization = configuration.findOrganization(organizationId);
    Credential credential;
    if (organization == null) {
      throw new RequestFailure(Failure.Code.UNAUTHORIZED, subject + " is of no member");
    } else if (identity.equals(Proposal.ADMIN_IDENTITY)) {
      List<VerifyingKey> keys =
          organization.getAdminKeysList().stream().map(VerifyingKey::fromValidatedBytes).toList();
      credential = new Credential(getVersion(entry), keys, Set.of());
    } else if (entry == null) {
      throw new RequestFailure(Failure.Code.UNAUTHORIZED, subject + " is not enrolled");
    } else {
      credential = decodeCredential(entry, subject);
    }
    cache.put(
        organizationId,
        identity,
        new CachedCredential(snapshot, credential),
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
    // An organization can bypass the identity contract for its own keys.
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
          Set.copyOf(client.getRolesList()),
          client.getLimits());
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      throw new RequestFailure(
          Failure.Code.UNAUTHORIZED, subject + " has a malformed record: " + e.getMessage());
    }
  }
}
