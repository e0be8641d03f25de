package org.wuhollow.client.submission;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.runtime.EventLoop;

/**
 * An operation without an outcome yet. It has at most one transaction that can still commit: it
 * gets a new proposal only if the last one never left in a bundle or has failed finally.
 */
final class OpenOperation {
  private static final Logger LOG = LoggerFactory.getLogger(OpenOperation.class);

  final Operation request;
  final ContractCall call;
  final Consumer<Outcome> outcomeConsumer;
  final long startTimeMs;
  final TraceRecorder trace;

  /** The transaction that has left in a bundle and has no final status. */
  @Nullable Attempt pendingAttempt;

  /** The outcome to report if the timeout passes without a pending transaction. */
  RetryCause lastCause = RetryCause.createUnavailable("no peer has answered", 0);

  EventLoop.Timer timeoutTimer = EventLoop.Timer.NONE;
  int orderedAttemptCount;
  int retryCount;
  int keyBusyCount;

  /** Earlier attempts waited for a key or a failed node, which is no sign of congestion. */
  long attemptStartTimeMs;

  boolean hasConflicted;
  boolean isAdmitted;
  boolean isReadmitted;
  boolean isTimedOut;
  boolean isDone;

  OpenOperation(
      Operation request, ContractCall call, long startTimeMs, Consumer<Outcome> outcomeConsumer) {
    this.request = request;
    this.call = call;
    this.outcomeConsumer = outcomeConsumer;
    this.startTimeMs = startTimeMs;
    this.trace = new TraceRecorder(startTimeMs);
  }

  void notifyListener(Consumer<AttemptListener> notification) {
    try {
      notification.accept(request.listener());
    } catch (RuntimeException e) {
      LOG.error("The AttemptListener of a call of {} failed", request.function(), e);
    }
  }
}
