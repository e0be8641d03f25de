package org.wuhollow.client.internal.submission;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Delegation;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The client's session key, and the identities that have delegated to it. An identity signs its
 * first operation directly, since only a result tells its version. Its delegation then travels
 * inline until the ledger holds it, and as a position afterwards.
 */
final class Delegations {
  private static final int MAX_IDENTITY_COUNT = 16_384;
  // Endorsers read a block to resolve a position, which pays only for an identity that stays
  // active.
  private static final int MIN_USE_COUNT_FOR_POSITION = 8;
  // Keeps timestamps inside the delegation's hour by any clock that endorsers accept.
  private static final long CLOCK_MARGIN_MS = 600_000;

  private static final class Grant {
    final VerifyingKey identityKey;
    final long identityVersion;
    Authorization.@Nullable InlineDelegation inline;
    Authorization.@Nullable RecordedDelegation recorded;
    long useCount;

    Grant(VerifyingKey identityKey, long identityVersion) {
      this.identityKey = identityKey;
      this.identityVersion = identityVersion;
    }
  }

  private final Topology topology;
  private @Nullable SigningKey sessionKey;
  // By identity name, least recently used first.
  private final SequencedMap<String, Grant> grants = new LinkedHashMap<>(16, 0.75f, true);

  Delegations(Topology topology) {
    this.topology = topology;
  }

  SigningKey getSessionKey() {
    if (sessionKey == null) {
      sessionKey = SigningKey.generate();
    }
    return sessionKey;
  }

  /** Returns null if {@code identity} must sign a proposal with this timestamp itself. */
  @Nullable Authorization findAuthorization(ClientIdentity identity, long timestampMs) {
    Grant grant = grants.get(identity.name());
    // A caller that only knows the name must not act under another caller's delegation.
    if (grant == null || !grant.identityKey.equals(identity.signingKey().getVerifyingKey())) {
      return null;
    }
    if (grant.inline == null || !isUsable(grant.inline.expiryMs() - timestampMs)) {
      try {
        grant.inline = signDelegation(identity, grant.identityVersion, timestampMs);
      } catch (SignerException e) {
        // The direct signature reports the failure for each operation.
        return null;
      }
      grant.recorded = null;
    }
    boolean isActive = ++grant.useCount >= MIN_USE_COUNT_FOR_POSITION;
    return isActive && grant.recorded != null ? grant.recorded : grant.inline;
  }

  /** Records the version in the result of a proposal that {@code identity} signed directly. */
  void recordIdentityVersion(ClientIdentity identity, long identityVersion) {
    Grant grant = grants.get(identity.name());
    if ((grant == null || grant.identityVersion < identityVersion)
        && !identity.name().equals(ClientIdentity.ADMIN_NAME)) {
      grants.put(
          identity.name(), new Grant(identity.signingKey().getVerifyingKey(), identityVersion));
      if (grants.size() > MAX_IDENTITY_COUNT) {
        grants.pollFirstEntry();
      }
    }
  }

  /** Records the final status of a transaction with an inline delegation. */
  void recordStatus(
      ClientIdentity identity, Authorization.InlineDelegation inline, TransactionStatus status) {
    Grant grant = grants.get(identity.name());
    // The entry that cancels an ID is signed directly.
    boolean isOnLedger =
        status.getState() == TransactionStatus.State.DECIDED
            && status.getFlag() != ValidityFlag.CANCELLED;
    if (isOnLedger && grant != null && grant.recorded == null && inline.equals(grant.inline)) {
      grant.recorded =
          new Authorization.RecordedDelegation(Versions.of(status.getHeight(), status.getIndex()));
    }
  }

  /** Makes {@code identity} start over, if {@code authorization} is still the one that it uses. */
  void recordRefusal(ClientIdentity identity, Authorization authorization) {
    Grant grant = grants.get(identity.name());
    if (grant != null
        && (authorization.equals(grant.inline) || authorization.equals(grant.recorded))) {
      grants.remove(identity.name());
    }
  }

  /**
   * Sends the delegation inline again, since the endorser may lack the block at its position.
   * Another organization's word ends no delegation.
   */
  void recordForeignRefusal(ClientIdentity identity, Authorization authorization) {
    Grant grant = grants.get(identity.name());
    if (grant != null && authorization.equals(grant.recorded)) {
      grant.recorded = null;
    }
  }

  private static boolean isUsable(long remainingMs) {
    return remainingMs >= CLOCK_MARGIN_MS
        && remainingMs <= Delegation.LIFETIME_MS - CLOCK_MARGIN_MS / 2;
  }

  private Authorization.InlineDelegation signDelegation(
      ClientIdentity identity, long identityVersion, long timestampMs) {
    Delegation delegation =
        new Delegation(
            topology.getOrganizationId(),
            identity.name(),
            identityVersion,
            getSessionKey().getVerifyingKey().getBytes(),
            timestampMs + Delegation.LIFETIME_MS - CLOCK_MARGIN_MS);
    Hash networkId = topology.getConfiguration().getNetworkId();
    return new Authorization.InlineDelegation(
        delegation.expiryMs(),
        identity.signingKey().sign(SignatureDomain.DELEGATION, networkId, delegation.encode()));
  }
}
