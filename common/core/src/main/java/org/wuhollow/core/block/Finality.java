package org.wuhollow.core.block;

/** What the orderers of one configuration prove by attesting a block, in ascending strength. */
public enum Finality {
  /** All of them can be liars. */
  UNPROVEN,

  /**
   * They are at least f + 1. The block is final, on the reader's chain or on another, unless a
   * later configuration has retired their keys or tolerates more liars.
   */
  FINAL_IF_CURRENT,

  /** They reach the proof threshold, and so are more than any later configuration lets lie. */
  PROVEN,

  /** They are as many as sign a new block. */
  QUORUM;

  public boolean isAtLeast(Finality other) {
    return compareTo(other) >= 0;
  }
}
