package org.wuhollow.peer.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.ToLongFunction;
import org.wuhollow.peer.sync.SimulatedLoad.Sample;
import org.wuhollow.peer.sync.SourceSelector.Reason;

/**
 * Simulates two minutes at peak, in which 5% of the peers are killed and restart. Arguments:
 * organization count, median CPU speed, seed, and then any of {@code baseline} and {@code
 * NAME=VALUE} for a {@link ModelParameter}.
 */
final class DeliveryForecast {
  private static final int LOAD_DURATION_S = 130;
  private static final long MAX_EXTRA_LOAD_MS = 90_000;
  private static final long FLUSH_INTERVAL_BYTES = 192 << 20;

  private DeliveryForecast() {}

  public static void main(String[] arguments) {
    var network =
        new DeliverySimulation(Integer.parseInt(arguments[0]), Long.parseLong(arguments[2]));
    List.of(arguments).subList(3, arguments.length).forEach(option -> applyOption(network, option));
    network.startNoise(Double.parseDouble(arguments[1]));
    List<SimulatedPeer> victims =
        network.peers.stream().filter(_ -> network.random.nextDouble() < 0.05).toList();
    network.runIdleStart();
    network.events.runFor(10_000);
    network.events.schedule(50_000, () -> victims.forEach(peer -> peer.stop(false)));
    List<Long> readyTimesS = new ArrayList<>();
    network.events.schedule(60_000, () -> restartCold(network, victims, readyTimesS));
    List<Sample> samples = network.load.samples;
    samples.clear();
    System.out.println(network.measureFor(120_000));
    long[] totalsMs = samples.stream().mapToLong(Sample::getTotalMs).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "p50_ms=%d p99_ms=%d p999_ms=%d bundling_ms=%.0f execution_ms=%.0f endorsement_ms=%.0f commit_ms=%.0f"
            + " root_wait_ms=%d requests_per_s=%d spillover_percent=%.1f lagging_sources_per_s=%d%n",
        totalsMs[totalsMs.length / 2],
        totalsMs[(int) (totalsMs.length * 0.99)],
        totalsMs[(int) (totalsMs.length * 0.999)],
        computeMean(samples, Sample::bundlingMs),
        computeMean(samples, Sample::executionMs),
        computeMean(samples, Sample::endorsementMs),
        computeMean(samples, Sample::commitMs),
        network.load.totalRootWaitMs / network.load.endorsementCount,
        network.load.endorsementCount / LOAD_DURATION_S,
        100.0 * network.load.spilloverCount / network.load.endorsementCount,
        network.peers.stream()
                .flatMap(peer -> peer.sourceChanges.stream())
                .filter(Reason.LAGGING::equals)
                .count()
            / LOAD_DURATION_S);
    network.events.runUntil(() -> readyTimesS.size() == victims.size(), MAX_EXTRA_LOAD_MS);
    System.out.println("restarted=" + victims.size() + " ready_s=" + readyTimesS);
  }

  /** Charges the JVM's start and the replay since a flush, and adds to {@code readyTimesS}. */
  private static void restartCold(
      DeliverySimulation network, List<SimulatedPeer> victims, List<Long> readyTimesS) {
    network.restartStoppedPeers();
    var flushes = new Random(victims.size());
    for (SimulatedPeer victim : victims) {
      SimulatedNode node = victim.node;
      long replayedBlockCount = flushes.nextLong(FLUSH_INTERVAL_BYTES / network.getBlockBytes());
      node.unchargedWorkMs +=
          network.getValue(ModelParameter.COLD_START_MS)
              + replayedBlockCount * network.getValidationMs(node.committedHeight);
      pollReadiness(network, node, 0, readyTimesS);
    }
  }

  private static void pollReadiness(
      DeliverySimulation network, SimulatedNode node, long elapsedS, List<Long> readyTimesS) {
    if (node.isReady) {
      readyTimesS.add(elapsedS);
    } else {
      network.events.schedule(1_000, () -> pollReadiness(network, node, elapsedS + 1, readyTimesS));
    }
  }

  private static void applyOption(DeliverySimulation network, String option) {
    if (option.equals("baseline")) {
      for (ModelParameter parameter : ModelParameter.values()) {
        network.parameters.put(parameter, parameter.baselineValue);
      }
    } else {
      String[] parts = option.split("=", 2);
      network.parameters.put(ModelParameter.valueOf(parts[0]), Double.valueOf(parts[1]));
    }
  }

  private static double computeMean(List<Sample> samples, ToLongFunction<Sample> stage) {
    return samples.stream().mapToLong(stage).average().orElseThrow();
  }
}
