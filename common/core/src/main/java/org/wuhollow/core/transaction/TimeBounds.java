package org.wuhollow.core.transaction;

/** The inclusive range of block times in which a result may be applied. */
public record TimeBounds(long notBeforeMs, long notAfterMs) {
  public static final TimeBounds UNBOUNDED = new TimeBounds(0, Long.MAX_VALUE);

  public boolean contains(long timeMs) {
    return timeMs >= notBeforeMs && timeMs <= notAfterMs;
  }
}
