package org.wuhollow.client.internal.submission;

import org.jspecify.annotations.Nullable;

/**
 * The states of an operation. It applies at most once because a new proposal is signed only in
 * {@link #EXECUTING}, and the only way there from {@link #ORDERING} is {@link Event#VERDICT}.
 *
 * <pre>
 * IDLE -ADMIT-> BUNDLING -EXECUTE-> EXECUTING -ENDORSE-> ENDORSING -SUBMIT-> ORDERING
 * EXECUTING, ENDORSING -ABANDON-> IDLE
 * ORDERING -VERDICT-> IDLE
 * ORDERING -TIMEOUT-> CANCELLING -VERDICT-> TIMED_OUT
 * ORDERING, CANCELLING -REPORT_UNRESOLVED-> UNRESOLVED -VERDICT-> DONE
 * IDLE, BUNDLING, EXECUTING, ENDORSING, TIMED_OUT -REPORT-> DONE
 * </pre>
 */
enum OperationState {
  /** Has no transaction. Waits for admission, a key, an organization or a backoff. */
  IDLE,
  BUNDLING,
  /** Its own organization executes a proposal whose salt is secret. */
  EXECUTING,
  /** Other organizations endorse the result. The salt is still secret. */
  ENDORSING,
  /** The salt is disclosed, so the transaction can commit until it has a final status. */
  ORDERING,
  /** As {@link #ORDERING}, after the timeout. A cancellation of the ID races the transaction. */
  CANCELLING,
  /** The verdict came after the timeout, so there is no further attempt. */
  TIMED_OUT,
  /** The caller knows that the transaction can still commit. The cancellation goes on. */
  UNRESOLVED,
  DONE;

  enum Event {
    ADMIT,
    EXECUTE,
    ENDORSE,
    SUBMIT,
    /** Discards a transaction that never left the client. */
    ABANDON,
    /** The pending transaction has a final status. */
    VERDICT,
    TIMEOUT,
    /** Reports an outcome that rules out a later commit by this call. */
    REPORT,
    REPORT_UNRESOLVED
  }

  /** Returns the state after {@code event}, or null if the event is illegal in this state. */
  @Nullable OperationState findSuccessor(Event event) {
    return switch (event) {
      case ADMIT -> this == IDLE ? BUNDLING : null;
      case EXECUTE -> this == BUNDLING ? EXECUTING : null;
      case ENDORSE -> this == EXECUTING ? ENDORSING : null;
      case SUBMIT -> this == ENDORSING ? ORDERING : null;
      case ABANDON -> this == EXECUTING || this == ENDORSING ? IDLE : null;
      case TIMEOUT -> this == ORDERING ? CANCELLING : null;
      case VERDICT ->
          switch (this) {
            case ORDERING -> IDLE;
            case CANCELLING -> TIMED_OUT;
            case UNRESOLVED -> DONE;
            default -> null;
          };
      case REPORT -> canCommit() || this == DONE ? null : DONE;
      case REPORT_UNRESOLVED -> this == ORDERING || this == CANCELLING ? UNRESOLVED : null;
    };
  }

  /** Returns whether a transaction of the operation has left the client and has no final status. */
  boolean canCommit() {
    return this == ORDERING || this == CANCELLING || this == UNRESOLVED;
  }

  /** Returns whether the operation retains an execution's result, and its caller still waits. */
  boolean holdsResult() {
    return this == ENDORSING || this == ORDERING || this == CANCELLING;
  }

  /**
   * Returns whether the operation counts against its own organization's limit. While other
   * organizations endorse, it counts against theirs, so they cannot throttle unrelated operations.
   */
  boolean isInFlight() {
    return this == BUNDLING || this == EXECUTING || this == ORDERING || this == CANCELLING;
  }
}
