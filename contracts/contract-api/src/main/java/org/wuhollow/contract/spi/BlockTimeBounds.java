package org.wuhollow.contract.spi;

/**
 * The block times at which a transaction may commit, in milliseconds since 1970. Both bounds are
 * inclusive.
 */
public record BlockTimeBounds(long notBeforeMs, long notAfterMs) {
  public static final BlockTimeBounds UNBOUNDED = new BlockTimeBounds(0, Long.MAX_VALUE);

  public BlockTimeBounds {
    if (notBeforeMs < 0 || notBeforeMs > notAfterMs) {
      throw new IllegalArgumentException(
          "no block time is from notBeforeMs " + notBeforeMs + " to notAfterMs " + notAfterMs);
    }
  }

  /** Returns whichever holds {@code timeMs}: these bounds, the times before or those after. */
  BlockTimeBounds selectIntervalOf(long timeMs) {
    if (timeMs < notBeforeMs) {
      return new BlockTimeBounds(0, notBeforeMs - 1);
    }
    return timeMs > notAfterMs ? new BlockTimeBounds(notAfterMs + 1, Long.MAX_VALUE) : this;
  }

  boolean overlaps(BlockTimeBounds other) {
    return notBeforeMs <= other.notAfterMs && other.notBeforeMs <= notAfterMs;
  }

  BlockTimeBounds intersect(BlockTimeBounds other) {
    return new BlockTimeBounds(
        Math.max(notBeforeMs, other.notBeforeMs), Math.min(notAfterMs, other.notAfterMs));
  }
}
