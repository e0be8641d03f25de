package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.simulation.WideAreaCluster;
import org.wuhollow.simulation.WideAreaCluster.Load;

/**
 * The cost of a leader's failure and of a power loss, in simulated time at 12,000 transactions a
 * second. Latencies run from the admission at a surviving orderer to its final block.
 */
class FailoverTest {
  private static final int ORDERER_COUNT = 7;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replacesALeaderThatLosesPowerWithItsSuccessor(int seed) {
    Scenario scenario = new Scenario(seed, 6);
    scenario.cluster.cutPower(scenario.getOrdererId(0));
    scenario.cluster.cutPower(scenario.getOrdererId(1));
    assertThat(scenario.measureWorstSecondMs(2)).isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replacesAPausedLeader(int seed) {
    Scenario scenario = new Scenario(seed, 7);
    scenario.cluster.getScheduler(scenario.getOrdererId(0)).pause(2_500);
    assertThat(scenario.measureWorstSecondMs(4)).isLessThan(900);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void handsOverBeforeAStop(int seed) {
    Scenario scenario = new Scenario(seed, 5);
    int leaderId = scenario.getOrdererId(0);
    scenario.cluster.getOrderer(leaderId).prepareStop(() -> scenario.cluster.cutPower(leaderId));
    assertThat(scenario.measureWorstSecondMs(2)).isLessThan(300);
    assertThat(scenario.cluster.getScheduler(leaderId).isStopped()).isTrue();
  }

  @Test
  void keepsTheLeaderIfEachOrdererPausesForUpTo300MsASecond() {
    Scenario scenario = new Scenario(1, 20);
    scenario.cluster.startPauses(300);
    scenario.cluster.getEvents().runFor(20_000);
    assertThat(scenario.countViewChanges()).isZero();
  }

  /**
   * The peers return after 6 to 10 s, except one. For 24 s, each cold orderer stalls for up to 900
   * ms of every second.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void resumesAfterAPowerLossWithoutTwoOrderers(int seed) {
    Scenario scenario = new Scenario(seed, 26);
    WideAreaCluster cluster = scenario.cluster;
    SplittableRandom random = new SplittableRandom(seed);
    List<Integer> peerIds =
        cluster.getOrderer(1).getConfiguration().getPeers().stream()
            .map(NodeDefinition::getId)
            .toList();
    peerIds.forEach(id -> cluster.getPeers().stopPeer(id, 6_000 + random.nextInt(4_000)));
    cluster.getPeers().stopPeer(scenario.findRedundantPeerId(), 60_000);
    IntStream.rangeClosed(1, ORDERER_COUNT).forEach(cluster::cutPower);
    List<Integer> returningIds =
        IntStream.of(0, 3, 4, 5, 6).map(scenario::getOrdererId).boxed().toList();
    for (int ordererId : returningIds) {
      cluster.restartOrderer(ordererId);
      for (int timeMs = 0; timeMs < 24_000; timeMs += 1_000) {
        scenario.schedulePause(ordererId, timeMs + random.nextInt(300), random.nextInt(900));
      }
    }
    cluster
        .getEvents()
        .runUntil(
            () ->
                returningIds.stream()
                    .allMatch(id -> cluster.getOrderer(id).getStatus().isCurrent()),
            30_000);
    long currentMs = cluster.getTimeMs() - scenario.faultTimeMs;
    cluster.getEvents().runFor(26_000 - currentMs);
    assertThat(currentMs).isLessThan(14_000);
    assertThat(scenario.countViewChanges())
        .as("the last view and the absent orderers' views")
        .isEqualTo(3);
  }

  private static final class Scenario {
    final WideAreaCluster cluster;
    final long faultTimeMs;
    private final ConsensusStatus initialStatus;

    Scenario(int seed, int durationS) {
      cluster = new WideAreaCluster(Set.of(), seed, UnaryOperator.identity());
      cluster.retainPeerBlocks();
      for (int ordererId = 1; ordererId <= ORDERER_COUNT; ordererId++) {
        cluster.addLoad(new Load(ordererId, 1, 86, 20, 200, false), 1_000L * (durationS + 3));
      }
      // Each seed has another distance to the replicas' ticks.
      cluster.getEvents().runFor(3_000 + 53L * seed);
      initialStatus = readStatus(1);
      faultTimeMs = cluster.getTimeMs();
    }

    /** Returns the orderer that leads {@code viewCount} views after the initial leader. */
    int getOrdererId(int viewCount) {
      return (initialStatus.leaderId() - 1 + viewCount) % ORDERER_COUNT + 1;
    }

    int findRedundantPeerId() {
      return cluster.getOrderer(1).getConfiguration().getPeers(2).getLast().getId();
    }

    void schedulePause(int ordererId, long delayMs, long durationMs) {
      cluster
          .getEvents()
          .schedule(delayMs, () -> cluster.getScheduler(ordererId).pause(durationMs));
    }

    long countViewChanges() {
      return readStatus(getOrdererId(3)).view() - initialStatus.view();
    }

    /** Returns the highest p99 of a second's bundles, without the first two leaders' lanes. */
    long measureWorstSecondMs(int durationS) {
      cluster.getEvents().runFor(1_000L * (durationS + 2));
      long worstMs = 0;
      for (int ordererId : IntStream.range(2, ORDERER_COUNT).map(this::getOrdererId).toArray()) {
        for (int second = -1; second < durationS; second++) {
          long startTimeMs = faultTimeMs + 1_000L * second;
          worstMs =
              Math.max(
                  worstMs,
                  cluster
                      .getFinalityLatencies()
                      .computeP99Ms(ordererId, ordererId, startTimeMs, startTimeMs + 1_000));
        }
      }
      return worstMs;
    }

    private ConsensusStatus readStatus(int ordererId) {
      return Objects.requireNonNull(cluster.getOrderer(ordererId).getStatus().consensus());
    }
  }
}
