package org.wuhollow.client.internal.admission;

/** One attempt's use of a {@link GradientLimit}, which it can leave and enter again. */
public final class InFlightPermit {
  // The time in flight so far, minus the time of entry while the permit is held.
  private long inFlightMs;
  private int startInFlightCount;

  public void acquire(GradientLimit limit, long nowMs) {
    startInFlightCount = limit.acquire(1);
    inFlightMs -= nowMs;
  }

  /** Only a completion, which is a verdict, counts as a sample of the delay. */
  public void release(GradientLimit limit, long nowMs, boolean isCompletion) {
    limit.release(1);
    inFlightMs += nowMs;
    if (isCompletion) {
      limit.recordCompletions(1, startInFlightCount, inFlightMs);
    }
  }
}
