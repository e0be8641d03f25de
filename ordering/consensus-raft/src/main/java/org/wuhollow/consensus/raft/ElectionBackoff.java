package org.wuhollow.consensus.raft;

/** Lengthens the timeouts of elections while disks or processors are too slow for them. */
final class ElectionBackoff {
  static final long RETRY_INTERVAL_MS = 300;
  private static final int LINEAR_STEP_COUNT = 4;
  private static final int MAX_DOUBLING_COUNT = 5;
  private static final long MAX_STALL_MS = 10_000;

  /** A stall counts for this many times its own duration. */
  private static final int STALL_VALIDITY_FACTOR = 4;

  private int lostElectionCount;
  private long stallMs;
  private long stallTimeMs;

  /** Counts an election as lost until its leader has lasted, and returns the time that it gets. */
  long startElection() {
    lostElectionCount = Math.min(lostElectionCount + 1, LINEAR_STEP_COUNT + MAX_DOUBLING_COUNT);
    return getIntervalMs();
  }

  /** Returns how much longer a leader may be silent, after many terms without a decision. */
  long getSilenceExtensionMs() {
    return lostElectionCount > LINEAR_STEP_COUNT ? getIntervalMs() : 0;
  }

  private long getIntervalMs() {
    int linearCount = Math.min(lostElectionCount, LINEAR_STEP_COUNT);
    return (RETRY_INTERVAL_MS * linearCount) << (lostElectionCount - linearCount);
  }

  /** Records that a term has a decision, and that its leader has been heard for {@code ageMs}. */
  void onDecidingTerm(long ageMs) {
    if (ageMs >= getSilenceExtensionMs()) {
      lostElectionCount = 0;
    }
  }

  /** Records that a timer of this replica ran {@code delayMs} late. */
  void recordStall(long delayMs, long nowMs) {
    if (delayMs >= getStallMs(nowMs)) {
      stallMs = Math.min(delayMs, MAX_STALL_MS);
      stallTimeMs = nowMs;
    }
  }

  /** Returns the longest recent stall of this replica. The others probably stall as long. */
  long getStallMs(long nowMs) {
    return nowMs - stallTimeMs <= STALL_VALIDITY_FACTOR * stallMs ? stallMs : 0;
  }
}
