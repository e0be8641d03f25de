package org.wuhollow.bench.load;

import org.wuhollow.bench.report.Outcome;

/**
 * How a call ended.
 *
 * @param completedNanos {@link System#nanoTime} when the SDK reported it
 */
record CallResult(
    Outcome outcome, long height, int orderedAttempts, String message, long completedNanos) {
  /** Counts this result as a lost race if it is a rejection and the rival committed. */
  CallResult compareWithRival(CallResult rival) {
    return outcome == Outcome.REJECTED && rival.outcome == Outcome.COMMITTED
        ? new CallResult(Outcome.RACE_LOST, height, orderedAttempts, message, completedNanos)
        : this;
  }
}
