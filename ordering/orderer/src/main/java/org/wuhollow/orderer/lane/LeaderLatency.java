package org.wuhollow.orderer.lane;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.LaneCursors;

/**
 * Compares the decision time of this orderer's batches with their certification time. Certification
 * needs a quorum and no leader, so it measures the network, the disks and this orderer's own speed.
 * A decision should take twice its message delays.
 */
public final class LeaderLatency {
  private static final int SAMPLE_COUNT = 9;
  private static final double DECISION_PER_CERTIFICATION = 2.5;

  /** Covers the longer block interval under load, and the vote markers. */
  private static final long SLACK_MS = 75;

  /** Longer than a pause or a burst, after which a new leader would gain nothing. */
  private static final long MIN_SLOW_DURATION_MS = 1_000;

  private static final long MEMORY_MS = 600_000;
  private static final double TOLERATED_RATIO = 1.5;

  private record Undecided(BatchId id, long certificationMs, long startTimeMs) {}

  private record Sample(long certificationMs, long decisionMs) {}

  private record SlowLeader(long decisionMs, long timeMs) {}

  private final NetworkConfiguration configuration;
  private final Deque<Undecided> undecided = new ArrayDeque<>();
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Map<Integer, SlowLeader> slowLeaders = new HashMap<>();
  private int leaderId;
  private long lastSampleTimeMs;

  /** Grows while the median sample is slow, and otherwise shrinks at half that rate. */
  private long slowDurationMs;

  public LeaderLatency(NetworkConfiguration configuration) {
    this.configuration = configuration;
  }

  /** {@code newLeaderId} is 0 while this orderer follows none. */
  public void setLeaderId(int newLeaderId) {
    if (newLeaderId != leaderId) {
      leaderId = newLeaderId;
      undecided.clear();
      samples.clear();
      slowDurationMs = 0;
    }
  }

  public void recordCertificate(BatchId id, long certificationMs, long nowMs) {
    if (leaderId != 0 && undecided.size() < OwnLane.MAX_BATCHES_IN_FLIGHT) {
      undecided.add(new Undecided(id, certificationMs, nowMs));
    }
  }

  public void recordDecision(LaneCursors cursors, long nowMs) {
    Undecided oldest = undecided.peekFirst();
    if (oldest == null || !cursors.hasPassed(oldest.id())) {
      return;
    }
    undecided.removeIf(batch -> cursors.hasPassed(batch.id()));
    samples.add(new Sample(oldest.certificationMs(), nowMs - oldest.startTimeMs()));
    long elapsedMs = Math.min(nowMs - lastSampleTimeMs, samples.getLast().decisionMs());
    lastSampleTimeMs = nowMs;
    if (samples.size() == SAMPLE_COUNT) {
      long decisionMs = computeMedian(Sample::decisionMs);
      boolean isSlow = decisionMs > computeToleratedMs(nowMs);
      slowDurationMs =
          Math.clamp(
              slowDurationMs + (isSlow ? elapsedMs : -elapsedMs / 2), 0, MIN_SLOW_DURATION_MS);
      if (isLeaderSlow(nowMs)) {
        slowLeaders.put(leaderId, new SlowLeader(decisionMs, nowMs));
      }
      samples.removeFirst();
    }
  }

  public boolean isLeaderSlow(long nowMs) {
    return slowDurationMs == MIN_SLOW_DURATION_MS
        && nowMs - lastSampleTimeMs < MIN_SLOW_DURATION_MS;
  }

  /** Over f other slow leaders include a correct one, and show what a replacement would achieve. */
  private double computeToleratedMs(long nowMs) {
    double expectedMs =
        DECISION_PER_CERTIFICATION * computeMedian(Sample::certificationMs)
            + configuration.getLimits().getBlockTimeoutMs()
            + SLACK_MS;
    slowLeaders.values().removeIf(leader -> nowMs - leader.timeMs() > MEMORY_MS);
    long[] othersMs =
        slowLeaders.entrySet().stream()
            .filter(entry -> entry.getKey() != leaderId)
            .mapToLong(entry -> entry.getValue().decisionMs())
            .sorted()
            .toArray();
    return othersMs.length > configuration.getMaxFaultyOrderers()
        ? Math.max(expectedMs, TOLERATED_RATIO * othersMs[0])
        : expectedMs;
  }

  private long computeMedian(ToLongFunction<Sample> getMs) {
    return samples.stream().mapToLong(getMs).sorted().toArray()[SAMPLE_COUNT / 2];
  }
}
