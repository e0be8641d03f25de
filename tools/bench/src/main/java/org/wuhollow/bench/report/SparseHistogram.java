package org.wuhollow.bench.report;

import java.util.Arrays;
import org.HdrHistogram.Histogram;

/**
 * The non-empty buckets of a {@link Histogram}, in ascending order. The library's {@code
 * PackedHistogram} is too slow to merge; see journal/command-timings.md. Not thread-safe.
 */
final class SparseHistogram {
  static final int SIGNIFICANT_DIGITS = 3;

  /** Only defines the bucket bounds, and is never modified. */
  private static final Histogram LAYOUT = new Histogram(SIGNIFICANT_DIGITS);

  private long[] upperBounds = new long[8];
  private long[] counts = new long[8];
  private int bucketCount;

  void recordValue(long value, long count) {
    long upperBound = LAYOUT.highestEquivalentValue(value);
    int index = Arrays.binarySearch(upperBounds, 0, bucketCount, upperBound);
    if (index < 0) {
      index = -index - 1;
      insertBucket(index, upperBound);
    }
    counts[index] += count;
  }

  Histogram toHistogram() {
    var histogram = new Histogram(SIGNIFICANT_DIGITS);
    // In descending order, the histogram resizes once.
    for (int index = bucketCount - 1; index >= 0; index--) {
      histogram.recordValueWithCount(upperBounds[index], counts[index]);
    }
    return histogram;
  }

  private void insertBucket(int index, long upperBound) {
    if (bucketCount == counts.length) {
      int capacity = bucketCount + bucketCount / 2;
      upperBounds = Arrays.copyOf(upperBounds, capacity);
      counts = Arrays.copyOf(counts, capacity);
    }
    System.arraycopy(upperBounds, index, upperBounds, index + 1, bucketCount - index);
    System.arraycopy(counts, index, counts, index + 1, bucketCount - index);
    upperBounds[index] = upperBound;
    counts[index] = 0;
    bucketCount++;
  }
}
