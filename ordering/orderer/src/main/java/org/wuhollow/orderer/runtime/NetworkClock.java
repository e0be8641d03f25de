package org.wuhollow.orderer.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.LongStream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/**
 * The time that leaders propose and voters check: the median of the orderers' clocks, unless the
 * peers of most organizations contradict it. Remote clocks are kept relative to the monotonic
 * clock, so a step of the local wall clock does not move them.
 */
public final class NetworkClock {
  /** An idle peer asks one orderer every 2 s. */
  private static final long SAMPLE_LIFETIME_MS = 60_000;

  private static final long MAX_TIME_MS = Long.MAX_VALUE / 4;

  private record Sample(long wallTimeMs, long arrivalTimeMs) {}

  private final int selfId;
  private final Scheduler scheduler;
  private final Map<Integer, Sample> samplesByNode = new HashMap<>();

  public NetworkClock(int selfId, Scheduler scheduler) {
    this.selfId = selfId;
    this.scheduler = scheduler;
  }

  /** Records the clock of an orderer or a peer. */
  public void recordClock(int nodeId, long wallTimeMs) {
    if (wallTimeMs > 0 && wallTimeMs < MAX_TIME_MS) {
      samplesByNode.put(nodeId, new Sample(wallTimeMs, scheduler.getMonotonicTimeMs()));
    }
  }

  public long getTimeMs(NetworkConfiguration configuration) {
    recordClock(selfId, scheduler.getWallTimeMs());
    long[] timesMs = streamTimesMs(configuration.getOrderers()).sorted().toArray();
    long ordererTimeMs =
        timesMs.length >= configuration.getOrdererQuorum()
            ? timesMs[(timesMs.length - 1) / 2]
            : Math.max(1, scheduler.getWallTimeMs());
    return clampToPeers(ordererTimeMs, configuration);
  }

  /** Moves the time only as far as all reporting peers of most organizations require. */
  private long clampToPeers(long timeMs, NetworkConfiguration configuration) {
    List<LongSummaryStatistics> ranges = new ArrayList<>();
    int organizationCount = 0;
    for (Organization organization : configuration.getOrganizations()) {
      List<NodeDefinition> peers = configuration.getPeers(organization.getId());
      LongSummaryStatistics range = streamTimesMs(peers).summaryStatistics();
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

  private LongStream streamTimesMs(List<NodeDefinition> nodes) {
    long nowMs = scheduler.getMonotonicTimeMs();
    return nodes.stream()
        .map(node -> samplesByNode.get(node.getId()))
        .filter(sample -> sample != null && nowMs - sample.arrivalTimeMs() < SAMPLE_LIFETIME_MS)
        .mapToLong(sample -> sample.wallTimeMs() + nowMs - sample.arrivalTimeMs());
  }
}
