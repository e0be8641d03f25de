package org.wuhollow.orderer.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/**
 * The time that leaders propose and voters check: the median of the orderers' clocks, unless the
 * peers of most organizations contradict it.
 *
 * <p>A report of a clock can wait in a queue for the length of a pause or partition, so it gives
 * only a lower bound of that clock. The upper bound comes from the stamp of this orderer that the
 * report echoes. Within these bounds, a remote clock counts as agreeing with the local one. A delay
 * can therefore weaken the correction of a wrong clock, but cannot make correct clocks look slow.
 */
public final class NetworkClock {
  /** An idle peer asks one orderer every 2 s. */
  private static final long SAMPLE_LIFETIME_MS = 60_000;

  private static final long MAX_UNCERTAINTY_MS = 500;

  /** How far rounding and the drift of the sender's clock may put an echo into the future. */
  private static final long MAX_ECHO_LEAD_MS = 100;

  private static final long MAX_TIME_MS = Long.MAX_VALUE / 4;

  /** {@code wallTimeMs} was read between {@code earliestStampMs} and {@code arrivalTimeMs}. */
  private record Sample(long wallTimeMs, long earliestStampMs, long arrivalTimeMs) {}

  /** The bounds of a node's wall clock now. */
  private record Bounds(long minMs, long maxMs) {
    /**
     * The upper bound is up to a round trip in the future. So narrow bounds correct a time that is
     * far ahead to the lower one, as they do a time that is behind.
     */
    long selectNearest(long timeMs) {
      boolean isFarAhead =
          timeMs - maxMs > MAX_UNCERTAINTY_MS && maxMs - minMs <= MAX_UNCERTAINTY_MS;
      return isFarAhead ? minMs : Math.max(minMs, Math.min(timeMs, maxMs));
    }
  }

  private interface Estimator {
    long estimateTimeMs(Bounds bounds, long expectedTimeMs);
  }

  private final int selfId;
  private final Scheduler scheduler;
  private final StampClock stampClock;
  private final Map<Integer, Sample> samplesByNode = new HashMap<>();

  public NetworkClock(int selfId, Scheduler scheduler) {
    this.selfId = selfId;
    this.scheduler = scheduler;
    stampClock = new StampClock(scheduler);
  }

  /** Returns the value that other nodes echo with their clocks. Thread-safe. */
  public long readStampMs() {
    return stampClock.readStampMs();
  }

  /**
   * Records the clock of an orderer or a peer.
   *
   * @param echoedStampMs a result of {@link #readStampMs} plus the time for which that node has
   *     held it, or 0 if the report can have any age
   */
  public void recordClock(int nodeId, long wallTimeMs, long echoedStampMs) {
    if (wallTimeMs > 0 && wallTimeMs < MAX_TIME_MS) {
      boolean isEchoValid = echoedStampMs > 0 && echoedStampMs <= readStampMs() + MAX_ECHO_LEAD_MS;
      samplesByNode.put(
          nodeId,
          new Sample(
              wallTimeMs,
              isEchoValid ? echoedStampMs : -MAX_TIME_MS,
              scheduler.getMonotonicTimeMs()));
    }
  }

  /** Returns the best estimate, also while {@link #findCertainTimeMs} has no result. */
  public long getTimeMs(NetworkConfiguration configuration) {
    return computeTimeMs(configuration, Bounds::selectNearest);
  }

  /**
   * Returns no time after a forward step of the local wall clock, until new reports show whether
   * that clock is wrong or the machine was suspended, or until the earlier reports have expired.
   */
  public OptionalLong findCertainTimeMs(NetworkConfiguration configuration) {
    long timeMs = getTimeMs(configuration);
    boolean isUncertain =
        stampClock.hasSteppedWithin(SAMPLE_LIFETIME_MS)
            && timeMs - computeTimeMs(configuration, (bounds, _) -> bounds.minMs())
                > MAX_UNCERTAINTY_MS;
    return isUncertain ? OptionalLong.empty() : OptionalLong.of(timeMs);
  }

  private long computeTimeMs(NetworkConfiguration configuration, Estimator estimator) {
    long stampMs = readStampMs();
    long localTimeMs = Math.max(1, scheduler.getWallTimeMs());
    recordClock(selfId, localTimeMs, stampMs);
    long[] timesMs =
        streamBounds(configuration.getOrderers())
            .mapToLong(bounds -> estimator.estimateTimeMs(bounds, localTimeMs))
            .sorted()
            .toArray();
    long ordererTimeMs =
        timesMs.length >= configuration.getOrdererQuorum()
            ? timesMs[(timesMs.length - 1) / 2]
            : localTimeMs;
    return clampToPeers(ordererTimeMs, configuration, estimator);
  }

  /** Moves the time only as far as all reporting peers of most organizations require. */
  private long clampToPeers(long timeMs, NetworkConfiguration configuration, Estimator estimator) {
    List<LongSummaryStatistics> ranges = new ArrayList<>();
    int organizationCount = 0;
    for (Organization organization : configuration.getOrganizations()) {
      List<NodeDefinition> peers = configuration.getPeers(organization.getId());
      LongSummaryStatistics range =
          streamBounds(peers)
              .mapToLong(bounds -> estimator.estimateTimeMs(bounds, timeMs))
              .summaryStatistics();
      organizationCount += peers.isEmpty() ? 0 : 1;
      if (range.getCount() > 0) {
        ranges.add(range);
      }
    }
    int majorityCount = organizationCount / 2 + 1;
    if (ranges.size() < majorityCount) {
      return timeMs;
    }
    long[] minTimesMs = ranges.stream().mapToLong(LongSummaryStatistics::getMin).sorted().toArray();
    long[] maxTimesMs = ranges.stream().mapToLong(LongSummaryStatistics::getMax).sorted().toArray();
    return Math.clamp(
        timeMs, minTimesMs[ranges.size() - majorityCount], maxTimesMs[majorityCount - 1]);
  }

  private Stream<Bounds> streamBounds(List<NodeDefinition> nodes) {
    long nowMs = scheduler.getMonotonicTimeMs();
    long stampMs = readStampMs();
    return nodes.stream()
        .map(node -> samplesByNode.get(node.getId()))
        .filter(sample -> sample != null && nowMs - sample.arrivalTimeMs() < SAMPLE_LIFETIME_MS)
        .map(
            sample ->
                new Bounds(
                    sample.wallTimeMs() + nowMs - sample.arrivalTimeMs(),
                    sample.wallTimeMs() + stampMs - sample.earliestStampMs()));
  }
}
