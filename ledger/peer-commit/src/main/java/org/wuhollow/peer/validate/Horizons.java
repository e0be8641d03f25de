package org.wuhollow.peer.validate;

/** The horizon of a block is the lowest {@code checked_height} that it admits. */
public final class Horizons {
  private Horizons() {}

  /**
   * Returns the horizon of the block at {@code height}. It never falls, so a longer window needs no
   * reference that a peer has dropped. The references of rules version 1 all lie at or below it.
   *
   * @param earlierHorizon that of the previous block, or of the last one with other settings
   */
  public static long computeHorizon(
      long earlierHorizon, long height, int rulesVersion, long windowBlocks) {
    return rulesVersion == 1 ? height : Math.max(earlierHorizon, height - windowBlocks - 1);
  }

  /**
   * Returns the highest expiry height that a block up to {@code height} admits under rules version
   * 3 or later, or 0. {@code earlierMax} is that of an earlier block of the same epoch, or of its
   * update.
   */
  public static long computeMaxExpiryHeight(
      long earlierMax, long height, int rulesVersion, long windowBlocks) {
    return rulesVersion < 3 ? 0 : Math.max(earlierMax, height + windowBlocks);
  }
}
