package org.wuhollow.orderer.chain;

import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;

/** The rules for block time from rules version 2. */
public final class BlockTime {
  /** How far a proposal's time may be from a voter's network time. */
  private static final long TOLERANCE_MS = 30_000;

  /** Two times that one correct clock accepts in a row never decrease by more than this. */
  private static final long MAX_LEAD_MS = 2 * TOLERANCE_MS;

  private BlockTime() {}

  /** Returns false under rules version 1, where the acknowledgements state the time. */
  public static boolean isInValue(NetworkConfiguration configuration) {
    return configuration.hasFeature(RulesFeature.PROPOSED_BLOCK_TIME);
  }

  public static boolean isAcceptable(long proposedTimeMs, long networkTimeMs) {
    return proposedTimeMs > 0 && Math.abs(proposedTimeMs - networkTimeMs) <= TOLERANCE_MS;
  }

  /**
   * An update's time has no lower bound. So all accept that of the leader whose clock is the
   * earliest, and governance works whatever the clocks show.
   */
  public static boolean isAcceptableForUpdate(long proposedTimeMs, long networkTimeMs) {
    return proposedTimeMs > 0 && proposedTimeMs - networkTimeMs <= TOLERANCE_MS;
  }

  /** Never decreases, except to recover from a previous time that is far ahead of the clocks. */
  public static long computeNextTimeMs(long previousTimeMs, long decidedTimeMs) {
    return previousTimeMs - decidedTimeMs > MAX_LEAD_MS
        ? decidedTimeMs
        : Math.max(previousTimeMs, decidedTimeMs);
  }
}
