package org.wuhollow.client.internal.admission;

/**
 * Sets how many items of a backlog are admitted per completion. Every peer validates them, so they
 * also delay other members' new operations. The ratio therefore rises slowly, and falls quickly
 * while those members report queues.
 */
final class BacklogPacer {
  static final long INTERVAL_MS = 100;
  // Members that always lag must not stop a backlog.
  private static final double MIN_RATIO = 1 / 32.0;
  private static final double MAX_RATIO = 2;
  // Per interval. A queue shows in reports about five intervals after its cause.
  private static final double INCREASE_FACTOR = 1.2;
  private static final double DECREASE_FACTOR = 0.5;

  private double ratio = MIN_RATIO;
  private double permitCount;
  private boolean hasAdmitted;

  void recordCompletion() {
    // Unused permits would add up to a burst.
    permitCount = Math.min(permitCount + ratio, Math.max(permitCount, MAX_RATIO));
  }

  /** Also grants permits, since a client without new operations has no completions. */
  void startInterval(boolean areQueuesReported) {
    double factor = areQueuesReported ? DECREASE_FACTOR : hasAdmitted ? INCREASE_FACTOR : 1;
    ratio = Math.clamp(ratio * factor, MIN_RATIO, MAX_RATIO);
    permitCount = ratio / MIN_RATIO;
    hasAdmitted = false;
  }

  boolean hasPermit() {
    return permitCount >= 1;
  }

  void recordAdmission() {
    permitCount--;
    hasAdmitted = true;
  }
}
