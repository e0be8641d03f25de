package org.wuhollow.peer.endorse;

import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.protocol.Failure;

/** Refuses a proposal, a query or a whole request. */
public final class RequestFailure extends RuntimeException {
  private final Failure failure;

  public RequestFailure(Failure.Code code, String message) {
    this(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  RequestFailure(ContractRejection rejection) {
    this(
        Failure.newBuilder()
            .setCode(Failure.Code.REJECTED)
            .setMessage(String.valueOf(rejection.getMessage()))
            .build(),
        rejection);
  }

  RequestFailure(Failure failure) {
    this(failure, null);
  }

  private RequestFailure(Failure failure, @Nullable Throwable cause) {
    super(failure.getMessage(), cause, false, false);
    this.failure = failure;
  }

  /** Refuses the rest of a request whose time is used up, with a code that the SDK retries. */
  static void checkDeadline(long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new RequestFailure(
          Failure.Code.UNAVAILABLE, "earlier calls exceeded the execution timeout of the request");
    }
  }

  static void throwIfPresent(@Nullable Failure failure) {
    if (failure != null) {
      throw new RequestFailure(failure);
    }
  }

  RequestFailure withMessage(String message) {
    return new RequestFailure(failure.toBuilder().setMessage(message).build(), getCause());
  }

  public Failure getFailure() {
    return failure;
  }
}
