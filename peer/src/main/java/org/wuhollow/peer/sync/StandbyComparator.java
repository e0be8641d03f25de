package org.wuhollow.peer.sync;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides from the proven heights of standbys when one of them should replace the source. */
final class StandbyComparator {
  private static final int MAX_GRACE_DOUBLINGS = 6;

  /**
   * A standby's height, and the receiver's state when it was learned.
   *
   * @param waitedNanos the total time that the receiver has spent waiting for its sources
   */
  record Sample(long standbyHeight, long receivedHeight, long waitedNanos) {
    long getGapBlocks() {
      return standbyHeight - receivedHeight;
    }
  }

  /** The sample whose standby height the source has yet to deliver. */
  private @Nullable Sample outstanding;

  /** Switches since the peer was last level. If they do not help, the peer itself is slow. */
  private int switchCount;

  private long switchHeight;

  /** Returns whether to switch to the standby that {@code sample} is from. */
  boolean recordSample(Sample sample, Duration grace) {
    if (outstanding != null && sample.receivedHeight() >= outstanding.standbyHeight()) {
      outstanding = null;
    }
    if (sample.getGapBlocks() <= 0) {
      if (outstanding == null && sample.receivedHeight() > switchHeight) {
        switchCount = 0;
      }
      return false;
    }
    if (outstanding == null || isCatchingUp(outstanding, sample)) {
      outstanding = sample;
      return false;
    }
    if (sample.waitedNanos() - outstanding.waitedNanos() < grace.toNanos() << switchCount) {
      return false;
    }
    outstanding = null;
    switchCount = Math.min(switchCount + 1, MAX_GRACE_DOUBLINGS);
    switchHeight = sample.receivedHeight();
    return true;
  }

  private static boolean isCatchingUp(Sample earlier, Sample later) {
    return later.receivedHeight() > earlier.receivedHeight()
        && later.getGapBlocks() < earlier.getGapBlocks();
  }
}
