package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.core.transaction.AuthorityKeys;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.Failure;

/**
 * Checks one request's proposals of this peer's member against the revocations in its snapshot.
 * Validators check those above a proposal's {@code checked_height}, which the snapshot includes.
 * Methods throw {@link RequestFailure}. Thread-safe.
 */
final class AuthorityCheck {
  /** What the {@link AuthorityKeys#listDependencies dependencies} of a proposal vary with. */
  private record Dependent(String identity, boolean isIdentityCall) {}

  private final LedgerSnapshot snapshot;
  private final ReferenceChecker references;
  private final Map<String, Optional<Failure>> failuresByTokenId = new ConcurrentHashMap<>();
  private final Map<Dependent, Long> versionsByDependent = new ConcurrentHashMap<>();

  AuthorityCheck(LedgerSnapshot snapshot, ReferenceChecker references) {
    this.snapshot = snapshot;
    this.references = references;
  }

  /** {@code tokenId} is empty unless a gateway has sent the proposal. */
  void checkToken(Proposal proposal, String tokenId) {
    if (!tokenId.isEmpty()) {
      RequestFailure.throwIfPresent(
          failuresByTokenId
              .computeIfAbsent(tokenId, _ -> findTokenFailure(proposal, tokenId))
              .orElse(null));
    }
  }

  /** Has a new or idle client sign again with its new height, which validators would demand. */
  void checkHeight(Proposal proposal) {
    if (!proposal.hasReference()
        || proposal.checkedHeight() >= snapshot.getHeight()
        || TokenRevocations.isRevocationCall(proposal)) {
      return;
    }
    long version =
        versionsByDependent.computeIfAbsent(
            new Dependent(proposal.identity(), AuthorityKeys.isIdentityCall(proposal)),
            _ -> loadNewestVersion(proposal));
    if (AuthorityKeys.isChangedAbove(version, proposal.checkedHeight())) {
      throw new RequestFailure(
          Failure.Code.RESULT_MISMATCH,
          "checked_height is "
              + proposal.checkedHeight()
              + ", but an identity or token of the organization changed at height "
              + Versions.getHeight(version));
    }
  }

  private Optional<Failure> findTokenFailure(Proposal proposal, String tokenId) {
    ByteString reference = ByteString.copyFromUtf8(TokenRevocations.formatReference(tokenId));
    if (reference.size() > Proposal.MAX_REFERENCE_BYTES) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST, "token_id is too long for a reference");
    }
    Failure failure =
        references.checkReference(
            Proposal.createReferenceCall(
                proposal.organizationId(), proposal.identity(), reference, 0, 0, 0),
            snapshot.getHeight());
    return failure != null && failure.hasReferenceHolder()
        ? Optional.of(
            Failure.newBuilder()
                .setCode(Failure.Code.UNAUTHORIZED)
                .setMessage("the caller's authorization ended: its token is revoked")
                .build())
        : Optional.ofNullable(failure);
  }

  private long loadNewestVersion(Proposal proposal) {
    long version = Versions.ABSENT;
    for (ByteString key : AuthorityKeys.listDependencies(proposal)) {
      StateEntry entry = snapshot.get(key);
      version = entry == null ? version : Math.max(version, entry.version());
    }
    return version;
  }
}
