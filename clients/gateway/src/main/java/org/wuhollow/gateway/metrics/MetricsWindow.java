package org.wuhollow.gateway.metrics;

import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.HdrHistogram.IntCountsHistogram;
import org.jspecify.annotations.Nullable;

/** The counts and latencies of each of the last seconds. Thread-safe. */
public final class MetricsWindow {
  static final int SECOND_COUNT = 120;
  private static final int SIGNIFICANT_DIGITS = 2;

  /**
   * One second.
   *
   * @param networkValid valid transactions of all members; null if nobody was counting
   * @param committed transactions through this gateway, as are the other fields
   * @param p50Ms null without a commit, as is {@code p99Ms}
   */
  public record Sample(
      String time,
      @Nullable Integer networkValid,
      int committed,
      int failed,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms) {}

  private static final class Bucket {
    final IntCountsHistogram latenciesMicros = new IntCountsHistogram(SIGNIFICANT_DIGITS);
    int failedCount;
    @Nullable Integer networkValidCount;
  }

  private final InstantSource clock;
  private final TreeMap<Long, Bucket> bucketsBySecond = new TreeMap<>();

  public MetricsWindow(InstantSource clock) {
    this.clock = clock;
  }

  public synchronized void recordCommit(long latencyNanos) {
    getCurrentBucket().latenciesMicros.recordValue(latencyNanos / 1_000);
  }

  public synchronized void recordFailure() {
    getCurrentBucket().failedCount++;
  }

  /** A {@code count} of 0 marks the current second as observed. */
  synchronized void recordNetworkTransactions(int count) {
    Bucket bucket = getCurrentBucket();
    bucket.networkValidCount = Objects.requireNonNullElse(bucket.networkValidCount, 0) + count;
  }

  /** Returns the completed seconds, oldest first. */
  public synchronized List<Sample> listSamples() {
    long currentSecond = clock.instant().getEpochSecond();
    return LongStream.range(currentSecond - SECOND_COUNT, currentSecond)
        .mapToObj(this::createSample)
        .toList();
  }

  private Sample createSample(long second) {
    String time = Instant.ofEpochSecond(second).toString();
    Bucket bucket = bucketsBySecond.get(second);
    if (bucket == null) {
      return new Sample(time, null, 0, 0, null, null);
    }
    return new Sample(
        time,
        bucket.networkValidCount,
        (int) bucket.latenciesMicros.getTotalCount(),
        bucket.failedCount,
        findPercentileMs(bucket, 50),
        findPercentileMs(bucket, 99));
  }

  private static @Nullable Double findPercentileMs(Bucket bucket, double percentile) {
    return bucket.latenciesMicros.getTotalCount() == 0
        ? null
        : bucket.latenciesMicros.getValueAtPercentile(percentile) / 1_000.0;
  }

  private Bucket getCurrentBucket() {
    long second = clock.instant().getEpochSecond();
    Bucket bucket = bucketsBySecond.get(second);
    if (bucket == null) {
      bucketsBySecond.headMap(second - SECOND_COUNT).clear();
      bucket = new Bucket();
      bucketsBySecond.put(second, bucket);
    }
    return bucket;
  }
}
