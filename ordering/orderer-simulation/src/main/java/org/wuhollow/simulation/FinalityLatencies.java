package org.wuhollow.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The time from each bundle's submission until it is in a final block, at every orderer. */
public final class FinalityLatencies {
  /** The latency of a bundle that was refused or is not final. */
  public static final long NOT_FINAL_MS = 99_999;

  private record Submission(int laneId, long timeMs, Map<Integer, Long> latenciesMsByOrderer) {}

  private final List<Submission> submissions = new ArrayList<>();

  /** Returns the bundle's index. */
  int recordSubmission(int laneId, long timeMs) {
    submissions.add(new Submission(laneId, timeMs, new HashMap<>()));
    return submissions.size() - 1;
  }

  void recordFinality(int bundleIndex, int ordererId, long timeMs) {
    Submission submission = submissions.get(bundleIndex);
    submission.latenciesMsByOrderer().put(ordererId, timeMs - submission.timeMs());
  }

  /** Returns the p99 of all bundles of the interval, until they are final at the first orderer. */
  public long computeP99Ms(long startTimeMs, long endTimeMs) {
    return computeP99Ms(
        startTimeMs,
        endTimeMs,
        _ -> true,
        latenciesMs -> latenciesMs.values().stream().reduce(NOT_FINAL_MS, Math::min));
  }

  /**
   * Returns the p99 at {@code ordererId} of the bundles submitted to {@code laneId} in the
   * interval.
   */
  public long computeP99Ms(int laneId, int ordererId, long startTimeMs, long endTimeMs) {
    return computeP99Ms(
        startTimeMs,
        endTimeMs,
        submission -> submission.laneId() == laneId,
        latenciesMs -> latenciesMs.getOrDefault(ordererId, NOT_FINAL_MS));
  }

  private long computeP99Ms(
      long startTimeMs,
      long endTimeMs,
      Predicate<Submission> isIncluded,
      ToLongFunction<Map<Integer, Long>> selectLatencyMs) {
    long[] latenciesMs =
        submissions.stream()
            .filter(isIncluded)
            .filter(
                submission -> submission.timeMs() >= startTimeMs && submission.timeMs() < endTimeMs)
            .map(Submission::latenciesMsByOrderer)
            .mapToLong(selectLatencyMs)
            .sorted()
            .toArray();
    return latenciesMs[latenciesMs.length * 99 / 100];
  }
}
