package org.wuhollow.gateway.http;

import org.wuhollow.client.ErrorCode;

/** The {@code code} of a problem, with its HTTP status. */
public enum ProblemCode {
  INVALID_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_PERMITTED(403),
  /** Not 202, which a client that checks only for success would take for a commit. */
  APPROVAL_REQUIRED(428),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  /**
   * Not 409, which tells a client that the operation was not applied: an earlier attempt can be.
   */
  CONFLICT(503),
  EFFECTS_CHANGED(412),
  TOO_LARGE(413),
  UNSUPPORTED_MEDIA_TYPE(415),
  REJECTED(422),
  CANCELLED(422),
  IDEMPOTENCY_KEY_REUSED(422),
  INTERNAL_ERROR(500),
  NOT_IMPLEMENTED(501),
  CONTRACT_FAILED(502),
  FUNDS_UNAVAILABLE(503),
  OVERLOADED(503),
  UNAVAILABLE(503),
  UNRESOLVED(504);

  private final int status;

  ProblemCode(int status) {
    this.status = status;
  }

  public int getStatus() {
    return status;
  }

  public static ProblemCode fromErrorCode(ErrorCode code) {
    return switch (code) {
      case REJECTED -> REJECTED;
      case INVALID_REQUEST -> INVALID_REQUEST;
      case NOT_PERMITTED -> NOT_PERMITTED;
      case APPROVAL_REQUIRED -> APPROVAL_REQUIRED;
      case EFFECTS_CHANGED -> EFFECTS_CHANGED;
      case UNAUTHORIZED -> FORBIDDEN;
      case REFERENCE_REUSED -> IDEMPOTENCY_KEY_REUSED;
      case TIMEOUT -> UNRESOLVED;
      case CONTRACT_FAILED -> CONTRACT_FAILED;
      case CONFLICT -> CONFLICT;
      case FUNDS_UNAVAILABLE -> FUNDS_UNAVAILABLE;
      case OVERLOADED -> OVERLOADED;
      case UNAVAILABLE, CLOSED -> UNAVAILABLE;
    };
  }
}
