package org.wuhollow.storage;

import java.util.Locale;

/**
 * Settings of a {@link SegmentedLog}.
 *
 * @param initialIndex the index of the first record, if the directory holds no log yet
 * @param segmentBytes a segment is sealed once it has at least this size
 */
public record LogOptions(long initialIndex, long segmentBytes, DamagePolicy damagePolicy) {
  public static final long DEFAULT_SEGMENT_BYTES = 64L << 20;

  public LogOptions {
    if (initialIndex < 0 || segmentBytes < 1) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "Expected initialIndex >= 0 and segmentBytes >= 1, got %d and %d",
              initialIndex,
              segmentBytes));
    }
  }

  public static LogOptions startingAt(long initialIndex) {
    return new LogOptions(initialIndex, DEFAULT_SEGMENT_BYTES, DamagePolicy.FAIL);
  }

  public LogOptions withSegmentBytes(long newSegmentBytes) {
    return new LogOptions(initialIndex, newSegmentBytes, damagePolicy);
  }

  public LogOptions withDamagedTailTruncation() {
    return new LogOptions(initialIndex, segmentBytes, DamagePolicy.TRUNCATE);
  }

  public LogOptions withDamagedRecordSkipping() {
    return new LogOptions(initialIndex, segmentBytes, DamagePolicy.SKIP);
  }
}
