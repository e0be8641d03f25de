package org.wuhollow.client.submission;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.runtime.EventLoop;

/**
 * An operation without an outcome yet. It has at most one transaction that can still commit: it
 * gets a new proposal only if the last one never left in a bundle or has failed finally.
 */
final class OpenOperation {
  final Operation request;
  final ContractCall call;
  final Consumer<Outcome> outcomeConsumer;

  /** The transaction that has left in a bundle and has no final status. */
  @Nullable Attempt pendingAttempt;

  /** The outcome to report if the timeout passes without a pending transaction. */
  RetryCause lastCause = RetryCause.createUnavailable("no peer has answered", 0);

  EventLoop.Timer timeoutTimer = EventLoop.Timer.NONE;
  int orderedAttemptCount;
  int retryCount;
  int keyBusyCount;
  long startTimeMs;

  /** Earlier attempts waited for a key or a failed node, which is no sign of congestion. */
  long attemptStartTimeMs;

  boolean hasConflicted;
  boolean isAdmitted;
  boolean isReadmitted;
  boolean isTimedOut;
  boolean isDone;

  OpenOperation(Operation request, ContractCall call, Consumer<Outcome> outcomeConsumer) {
    this.request = request;
    this.call = call;
    this.outcomeConsumer = outcomeConsumer;
  }
}
