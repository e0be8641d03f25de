package org.wuhollow.system.faulty;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.wuhollow.simulation.WideAreaCluster;
import org.wuhollow.simulation.WideAreaCluster.Load;

/**
 * Runs a faulty leader and its faulty successor in a {@link WideAreaCluster} at 12,000 transactions
 * a second, and measures the latency from every correct lane to every correct orderer.
 */
public final class PairSimulation {
  private static final int ORDERER_COUNT = 7;
  private static final int BUNDLES_PER_SECOND_PER_LANE = 86;
  private static final int DRAIN_S = 4;

  /** The behaviors that change messages between orderers, and two combinations of them. */
  private static final List<String> SWEPT_BEHAVIORS =
      List.of(
          "equivocate",
          "stall",
          "slow_leader",
          "delay_proposals",
          "censor_lane",
          "withhold_batches",
          "withhold_votes",
          "withhold_commits",
          "delay_messages",
          "forge_blocks",
          "false_heights",
          "force_view_changes",
          "withhold_batches+withhold_votes",
          "withhold_batches+withhold_commits");

  /**
   * The worst values over all correct lanes.
   *
   * @param p99Ms at the slowest correct orderer
   * @param spreadMs the p99 at the slowest correct orderer minus that at the fastest
   */
  record Result(long p99Ms, long spreadMs) {
    Result mergeWorst(Result other) {
      return new Result(Math.max(p99Ms, other.p99Ms), Math.max(spreadMs, other.spreadMs));
    }
  }

  private final List<Faults> faultsOfOrderers = new ArrayList<>();
  private final WideAreaCluster cluster;

  PairSimulation(int seed, int maxPauseMs) {
    cluster =
        new WideAreaCluster(
            Set.of(),
            seed,
            environment -> {
              Faults faults = new Faults(environment.genesisConfiguration(), environment.selfId());
              faultsOfOrderers.add(faults);
              return new FaultyWiring(faults).decorateEnvironment(environment);
            });
    cluster.startPauses(maxPauseMs);
  }

  /**
   * Prints each pair's worst result over all seeds. The arguments are the seed count, the longest
   * pause of an orderer in ms, the seconds to skip and to measure, and pairs of the form {@code
   * leader/successor}, by default all.
   */
  public static void main(String[] arguments) {
    int seedCount = Integer.parseInt(arguments[0]);
    int maxPauseMs = Integer.parseInt(arguments[1]);
    int settlingS = Integer.parseInt(arguments[2]);
    int measurementS = Integer.parseInt(arguments[3]);
    List<String> pairs =
        arguments.length > 4 ? List.of(arguments).subList(4, arguments.length) : listAllPairs();
    pairs.parallelStream()
        .map(
            pair ->
                pair
                    + " "
                    + IntStream.rangeClosed(1, seedCount)
                        .mapToObj(
                            seed ->
                                new PairSimulation(seed, maxPauseMs)
                                    .measurePair(pair, settlingS, measurementS))
                        .reduce(new Result(0, 0), Result::mergeWorst))
        .forEachOrdered(System.out::println);
  }

  private static List<String> listAllPairs() {
    return SWEPT_BEHAVIORS.stream()
        .flatMap(leader -> SWEPT_BEHAVIORS.stream().map(successor -> leader + "/" + successor))
        .toList();
  }

  /**
   * Measures from {@code settlingS} after the faults start. The pair {@code none} has no faults.
   */
  Result measurePair(String pair, int settlingS, int measurementS) {
    for (int ordererId = 1; ordererId <= ORDERER_COUNT; ordererId++) {
      cluster.addLoad(
          new Load(ordererId, 1, BUNDLES_PER_SECOND_PER_LANE, 20, 200, false),
          (settlingS + measurementS + 2) * 1000L);
    }
    cluster.runFor(1);
    List<String> assignments =
        pair.equals("none")
            ? List.of()
            : List.of(("leader=" + pair.replace("/", " next=")).split(" ", -1));
    int leaderId = cluster.getLeaderId();
    faultsOfOrderers.forEach(faults -> faults.assignBehaviors(assignments, leaderId));
    long startTimeMs = cluster.getTimeMs() + settlingS * 1000L;
    cluster.runFor(settlingS + measurementS + DRAIN_S);
    return listCorrectIds().stream()
        .map(laneId -> measureLane(laneId, startTimeMs, startTimeMs + measurementS * 1000L))
        .reduce(new Result(0, 0), Result::mergeWorst);
  }

  private Result measureLane(int laneId, long startTimeMs, long endTimeMs) {
    LongSummaryStatistics p99Ms =
        listCorrectIds().stream()
            .mapToLong(
                ordererId ->
                    cluster
                        .getFinalityLatencies()
                        .computeP99Ms(laneId, ordererId, startTimeMs, endTimeMs))
            .summaryStatistics();
    return new Result(p99Ms.getMax(), p99Ms.getMax() - p99Ms.getMin());
  }

  private List<Integer> listCorrectIds() {
    return faultsOfOrderers.getFirst().listCorrectIds();
  }
}
