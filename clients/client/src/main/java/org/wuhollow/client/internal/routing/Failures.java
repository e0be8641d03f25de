package org.wuhollow.client.internal.routing;

import org.wuhollow.client.ErrorCode;
import org.wuhollow.protocol.Failure;

/** Translates a peer's failure codes. */
public final class Failures {
  private Failures() {}

  public static ErrorCode toErrorCode(Failure failure) {
    return switch (failure.getCode()) {
      case REJECTED -> ErrorCode.REJECTED;
      case INVALID_REQUEST -> ErrorCode.INVALID_REQUEST;
      case UNAUTHORIZED -> ErrorCode.UNAUTHORIZED;
      case CONTRACT_FAILED -> ErrorCode.CONTRACT_FAILED;
      case RESULT_MISMATCH, KEY_BUSY, REFERENCE_COMMITTED -> ErrorCode.CONFLICT;
      case OVERLOADED -> ErrorCode.OVERLOADED;
      case BEHIND, CLOCK_SKEW, UNAVAILABLE, CODE_UNSPECIFIED, UNRECOGNIZED -> ErrorCode.UNAVAILABLE;
    };
  }

  /** Returns whether the failure is about the peer's condition, and not about the request. */
  public static boolean isPeerFault(Failure failure) {
    ErrorCode code = toErrorCode(failure);
    return code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE;
  }
}
