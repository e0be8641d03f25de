package org.wuhollow.client.internal.routing;

import org.wuhollow.client.ErrorCode;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionResponse;

/** Translates a peer's failure codes. */
public final class Failures {
  private Failures() {}

  public static ErrorCode toErrorCode(Failure failure) {
    return switch (failure.getCode()) {
      case REJECTED -> ErrorCode.REJECTED;
      case FUNDS_UNAVAILABLE -> ErrorCode.FUNDS_UNAVAILABLE;
      case NOT_PERMITTED -> ErrorCode.NOT_PERMITTED;
      case APPROVAL_REQUIRED -> ErrorCode.APPROVAL_REQUIRED;
      case EFFECTS_CHANGED -> ErrorCode.EFFECTS_CHANGED;
      case REFERENCE_REQUESTED -> ErrorCode.REFERENCE_REUSED;
      case INVALID_REQUEST -> ErrorCode.INVALID_REQUEST;
      case UNAUTHORIZED -> ErrorCode.UNAUTHORIZED;
      case CONTRACT_FAILED -> ErrorCode.CONTRACT_FAILED;
      case RESULT_MISMATCH, KEY_BUSY, REFERENCE_COMMITTED -> ErrorCode.CONFLICT;
      case OVERLOADED -> ErrorCode.OVERLOADED;
      case BEHIND, CLOCK_SKEW, UNAVAILABLE, CODE_UNSPECIFIED, UNRECOGNIZED -> ErrorCode.UNAVAILABLE;
    };
  }

  /** A peer without the client's configuration may not know a key, function or limit of it. */
  public static Failure interpretStaleConfiguration(
      Failure failure, SessionResponse response, NetworkConfiguration known) {
    boolean dependsOnConfiguration =
        failure.getCode() == Failure.Code.UNAUTHORIZED
            || failure.getCode() == Failure.Code.INVALID_REQUEST;
    return dependsOnConfiguration && response.getConfigurationNumber() < known.getNumber()
        ? Failure.newBuilder()
            .setCode(Failure.Code.BEHIND)
            .setMessage(
                "the peer lacks configuration " + known.getNumber() + ": " + failure.getMessage())
            .build()
        : failure;
  }

  /** Leaves a peer that refuses the client's timestamp. Either clock can be the wrong one. */
  public static void recordClockSkew(Peer peer, Failure failure) {
    if (failure.getCode() == Failure.Code.CLOCK_SKEW) {
      peer.recordFailure();
    }
  }

  /** Returns whether the failure names a reference's holder, whose block the peer lacks. */
  public static boolean lacksHolderResult(Failure failure) {
    return failure.getCode() == Failure.Code.REFERENCE_COMMITTED
        && failure.getHolderResult().isEmpty();
  }

  /** Returns whether the failure is about the peer's condition, and not about the request. */
  public static boolean isPeerFault(Failure failure) {
    ErrorCode code = toErrorCode(failure);
    return code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE;
  }
}
