package org.wuhollow.consensus.bft;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds the gaps between one orderer's heartbeats that follow each other closely, as on a starved
 * machine. A single gap is a pause or a partition, and must not delay the next failover.
 */
final class HeartbeatGaps {
  static final long MAX_GAP_MS = 10_000;

  private static final long MIN_GAP_MS = 2 * Timeouts.HEARTBEAT_INTERVAL_MS;

  /** A gap recurs if the next one begins within this many times its length. */
  private static final int RECURRENCE_FACTOR = 2;

  /** Two gaps can be one partition of the sender and one of the recipient. */
  private static final int MIN_SERIES_LENGTH = 3;

  /** A recurring gap counts for this many times its length. */
  private static final int RETENTION_FACTOR = 10;

  private record Gap(long lengthMs, long endTimeMs) {
    boolean isRecent(int lengthFactor, long timeMs) {
      return timeMs - endTimeMs <= lengthFactor * lengthMs;
    }
  }

  private final List<Gap> recurringGaps = new ArrayList<>();
  private Gap lastGap = new Gap(0, 0);
  private long seriesLength;

  void recordGap(long lengthMs, long nowMs) {
    if (lengthMs < MIN_GAP_MS) {
      return;
    }
    seriesLength = lastGap.isRecent(RECURRENCE_FACTOR, nowMs - lengthMs) ? seriesLength + 1 : 1;
    if (seriesLength >= MIN_SERIES_LENGTH) {
      recurringGaps.add(new Gap(Math.min(lengthMs, lastGap.lengthMs()), nowMs));
    }
    lastGap = new Gap(Math.min(lengthMs, MAX_GAP_MS), nowMs);
  }

  /** Returns the length of the longest recent recurring gap, or 0. */
  long getRecurringGapMs(long nowMs) {
    recurringGaps.removeIf(gap -> !gap.isRecent(RETENTION_FACTOR, nowMs));
    return recurringGaps.stream().mapToLong(Gap::lengthMs).max().orElse(0);
  }
}
