package org.wuhollow.client.submission;

import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.routing.PeerGroup;
import org.wuhollow.protocol.Failure;

/**
 * Why a transaction ended without being applied, when another might succeed.
 *
 * @param organizationId the organization whose answer, or silence, was the cause, or 0
 */
record RetryCause(Kind kind, String message, int organizationId) {
  enum Kind {
    /** Another peer, witness or expiry height is at hand, so waiting gains nothing. */
    REROUTE,
    /** An endorser holds a key for another transaction in flight. */
    KEY_BUSY,
    CONFLICT,
    OVERLOADED,
    UNAVAILABLE
  }

  static RetryCause createUnavailable(String message, int organizationId) {
    return new RetryCause(Kind.UNAVAILABLE, message, organizationId);
  }

  static RetryCause createConflict(Failure.Code code, String message, int organizationId) {
    return new RetryCause(
        code == Failure.Code.KEY_BUSY ? Kind.KEY_BUSY : Kind.CONFLICT, message, organizationId);
  }

  /** Classifies a failure that says nothing about the proposal itself. */
  static RetryCause fromPeerFailure(Failure failure, int organizationId, PeerGroup group) {
    boolean isOverload = failure.getCode() == Failure.Code.OVERLOADED;
    return new RetryCause(
        isOverload ? Kind.OVERLOADED : Kind.UNAVAILABLE,
        "organization %s is %s (%s)"
            .formatted(
                group.getName(), isOverload ? "overloaded" : "unavailable", failure.getMessage()),
        organizationId);
  }

  static RetryCause fromSilence(int organizationId, PeerGroup group) {
    return createUnavailable(
        "no peer of organization " + group.getName() + " has answered", organizationId);
  }

  RetryCause toReroute() {
    return new RetryCause(Kind.REROUTE, message, organizationId);
  }

  /** Returns the outcome of an operation that stops retrying for {@code reason}. */
  Outcome toOutcome(String reason, int orderedAttemptCount) {
    String text = reason + ": " + message;
    return switch (kind) {
      case KEY_BUSY, CONFLICT -> new Outcome.Failed(ErrorCode.CONFLICT, text, orderedAttemptCount);
      case OVERLOADED -> new Outcome.Refused(ErrorCode.OVERLOADED, text, orderedAttemptCount);
      case REROUTE, UNAVAILABLE ->
          new Outcome.Refused(ErrorCode.UNAVAILABLE, text, orderedAttemptCount);
    };
  }
}
