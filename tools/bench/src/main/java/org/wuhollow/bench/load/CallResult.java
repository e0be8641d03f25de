package org.wuhollow.bench.load;

import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.history.CallHistory;
import org.wuhollow.bench.report.Outcome;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.protocol.HistoryEvent;

/**
 * How a call ended.
 *
 * @param completedNanos {@link System#nanoTime} when the SDK reported it
 * @param trace null for a read, and for a write that the SDK did not trace
 */
record CallResult(
    Outcome outcome,
    long height,
    int orderedAttempts,
    String message,
    long completedNanos,
    @Nullable OperationTrace trace) {
  CallResult(
      Outcome outcome, long height, int orderedAttempts, String message, long completedNanos) {
    this(outcome, height, orderedAttempts, message, completedNanos, null);
  }

  /** Converts a result that has just arrived, and adds it to the history if there is one. */
  static CallResult finishCall(
      HistoryEvent.Result.Builder result, int orderedAttempts, @Nullable CallHistory history) {
    long nowNanos = System.nanoTime();
    if (history != null) {
      history.recordResult(result);
    }
    Outcome outcome =
        switch (result.getKind()) {
          case COMMITTED, ALREADY_COMMITTED, ANSWERED -> Outcome.COMMITTED;
          case REJECTED -> Outcome.REJECTED;
          case FAILED, CANCELLED, REFERENCE_REUSED -> Outcome.REFUSED;
          default -> Outcome.UNRESOLVED;
        };
    return new CallResult(
        outcome, result.getHeight(), orderedAttempts, result.getMessage(), nowNanos);
  }

  CallResult withTrace(@Nullable OperationTrace newTrace) {
    return new CallResult(outcome, height, orderedAttempts, message, completedNanos, newTrace);
  }

  /** Counts this result as a lost race if it is a rejection and the rival committed. */
  CallResult compareWithRival(CallResult rival) {
    return outcome == Outcome.REJECTED && rival.outcome == Outcome.COMMITTED
        ? new CallResult(Outcome.RACE_LOST, height, orderedAttempts, message, completedNanos)
        : this;
  }
}
