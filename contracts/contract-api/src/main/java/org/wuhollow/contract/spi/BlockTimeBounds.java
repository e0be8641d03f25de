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

  BlockTimeBounds intersect(long otherNotBeforeMs, long otherNotAfterMs) {
    return new BlockTimeBounds(
        Math.max(notBeforeMs, otherNotBeforeMs), Math.min(notAfterMs, otherNotAfterMs));
  }
}
