package org.wuhollow.client.internal.submission;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.CollectorEvent;
import org.wuhollow.protocol.Failure;

/**
 * Why a transaction ended without being applied, when another might succeed.
 *
 * @param organizationId the organization whose answer, or silence, was the cause, or 0
 * @param queuedId for {@link Kind#KEY_BUSY}, the transaction ID under which the endorser queued it
 * @param requiredOrganizations those of the transaction's result, if it has one. If they lack
 *     {@code organizationId}, other witnesses can replace that organization.
 */
record RetryCause(
    Kind kind,
    String message,
    int organizationId,
    @Nullable Hash queuedId,
    @Nullable OrganizationSet requiredOrganizations) {
  enum Kind {
    /** Another peer, witness or height is available, so waiting gains nothing. */
    REROUTE,
    /** An endorser could not verify the delegation. */
    DELEGATION_REFUSED,
    /** An endorser holds a key for another transaction, and will announce this one's turn. */
    KEY_BUSY,
    CONFLICT,
    OVERLOADED,
    /** The client has as much in flight at a required organization as that can take. */
    LIMIT_REACHED,
    UNAVAILABLE
  }

  RetryCause(Kind kind, String message, int organizationId) {
    this(kind, message, organizationId, null, null);
  }

  static RetryCause createConflict(
      Failure.Code code, String message, int organizationId, Hash transactionId) {
    return code == Failure.Code.KEY_BUSY
        ? new RetryCause(Kind.KEY_BUSY, message, organizationId, transactionId, null)
        : new RetryCause(Kind.CONFLICT, message, organizationId);
  }

  /** Classifies a failure that says nothing about the proposal itself. */
  static RetryCause fromPeerFailure(Failure failure, int organizationId, PeerGroup group) {
    boolean isOverload = failure.getCode() == Failure.Code.OVERLOADED;
    String condition = isOverload ? " is overloaded (" : " is unavailable (";
    return new RetryCause(
        isOverload ? Kind.OVERLOADED : Kind.UNAVAILABLE,
        "organization " + group.getName() + condition + failure.getMessage() + ")",
        organizationId);
  }

  static RetryCause fromSilence(int organizationId, PeerGroup group) {
    String message = "no peer of organization " + group.getName() + " has answered";
    return new RetryCause(Kind.UNAVAILABLE, message, organizationId);
  }

  static RetryCause fromMessage(CollectorEvent.Cause message, Hash transactionId) {
    Kind kind =
        message.getKind() == CollectorEvent.Cause.Kind.UNRECOGNIZED
            ? Kind.UNAVAILABLE
            : Kind.valueOf(message.getKind().name());
    List<Integer> requiredIds = message.getRequiredOrganizationIdsList();
    return new RetryCause(
        kind,
        message.getMessage(),
        message.getOrganizationId(),
        kind == Kind.KEY_BUSY ? transactionId : null,
        requiredIds.isEmpty() ? null : OrganizationSet.copyOf(requiredIds));
  }

  CollectorEvent.Cause toMessage() {
    return CollectorEvent.Cause.newBuilder()
        .setKind(CollectorEvent.Cause.Kind.valueOf(kind.name()))
        .setMessage(message)
        .setOrganizationId(organizationId)
        .addAllRequiredOrganizationIds(
            requiredOrganizations == null ? List.of() : requiredOrganizations.toList())
        .build();
  }

  /** Returns the organization that announces the turn of {@code queuedId}. */
  int getArbiterId(int ownOrganizationId) {
    return organizationId == 0 ? ownOrganizationId : organizationId;
  }

  boolean isOverload() {
    return kind == Kind.OVERLOADED || kind == Kind.LIMIT_REACHED;
  }

  boolean isConflict() {
    return kind == Kind.KEY_BUSY || kind == Kind.CONFLICT;
  }

  RetryCause withRequiredOrganizations(OrganizationSet organizations) {
    return new RetryCause(kind, message, organizationId, queuedId, organizations);
  }

  RetryCause toReroute() {
    return new RetryCause(Kind.REROUTE, message, organizationId);
  }

  /** Returns the outcome of an operation that stops retrying for {@code reason}. */
  Outcome toOutcome(String reason, int orderedAttemptCount) {
    ErrorCode code =
        switch (kind) {
          case KEY_BUSY, CONFLICT -> ErrorCode.CONFLICT;
          case OVERLOADED, LIMIT_REACHED -> ErrorCode.OVERLOADED;
          case REROUTE, DELEGATION_REFUSED, UNAVAILABLE -> ErrorCode.UNAVAILABLE;
        };
    return new Outcome.Refused(code, reason + ": " + message, orderedAttemptCount);
  }
}
