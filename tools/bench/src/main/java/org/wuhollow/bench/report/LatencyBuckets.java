package org.wuhollow.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.client.OperationTrace;

/**
 * Traces summed by their latency, so that a percentile's stages can be read after the reports of
 * several load hosts are merged. Not thread-safe.
 */
final class LatencyBuckets {
  /** Each bucket spans 5% of latency, so those from 1 ms to an hour number about 310. */
  private static final double LOG_BUCKET_RATIO = Math.log(1.05);

  private final NavigableMap<Integer, StageTally> talliesByBucket = new TreeMap<>();

  void recordTrace(OperationTrace trace, long latencyNanos) {
    StageTally tally =
        findTally((int) (Math.log(Math.max(1, latencyNanos / 1e6)) / LOG_BUCKET_RATIO));
    tally.recordTrace(trace, latencyNanos);
    tally.recordLongestWait(trace);
  }

  /**
   * Sums the buckets that hold an operation whose rank by latency is between the two quantiles,
   * which are from 0 to 1.
   */
  StageTally sumQuantiles(double lowQuantile, double highQuantile) {
    long totalCount = talliesByBucket.values().stream().mapToLong(StageTally::getCount).sum();
    var sum = new StageTally();
    long fasterCount = 0;
    for (StageTally tally : talliesByBucket.values()) {
      if (fasterCount <= highQuantile * totalCount
          && fasterCount + tally.getCount() > lowQuantile * totalCount) {
        sum.addJson(tally.toJson());
      }
      fasterCount += tally.getCount();
    }
    return sum;
  }

  ObjectNode toJson() {
    ObjectNode json = Report.MAPPER.createObjectNode();
    talliesByBucket.forEach((bucket, tally) -> json.set(bucket.toString(), tally.toJson()));
    return json;
  }

  void addJson(JsonNode json) {
    json.forEachEntry((bucket, tally) -> findTally(Integer.parseInt(bucket)).addJson(tally));
  }

  private StageTally findTally(int bucket) {
    return talliesByBucket.computeIfAbsent(bucket, _ -> new StageTally());
  }
}
