package org.wuhollow.peer.sync;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.peer.endorse.RootRateMeter;

/**
 * One client per organization under workloads/many-organizations.yaml, with the real root meter.
 */
final class SimulatedLoad {
  static final int OPERATIONS_PER_MS = 12;
  private static final long SPILLOVER_LAG_MS = 400;
  private static final long WINDOW_UPDATE_INTERVAL_MS = 100;

  /** The stages of one operation, in milliseconds. */
  record Sample(long bundlingMs, long executionMs, long endorsementMs, long commitMs) {
    long getTotalMs() {
      return bundlingMs + executionMs + endorsementMs + commitMs;
    }
  }

  /** An organization's peers, and its client's view of them. */
  final class Member {
    final List<SimulatedEndorser> endorsers;
    long clientHeight;
    private final RootRateMeter ownMeter = new RootRateMeter();

    private Member(List<SimulatedNode> nodes) {
      endorsers =
          nodes.stream()
              .map(node -> new SimulatedEndorser(network, SimulatedLoad.this, node))
              .toList();
    }

    /** Ordered spillover, past peers that lag and, if {@code spreadsLoad}, past utilized ones. */
    SimulatedEndorser selectEndorser(Member client, boolean spreadsLoad) {
      SimulatedEndorser fallback = null;
      for (SimulatedEndorser endorser : endorsers) {
        if (getLagMs(endorser) <= SPILLOVER_LAG_MS) {
          if (!spreadsLoad || network.random.nextDouble() < endorser.getShare(client)) {
            return endorser;
          }
          fallback = endorser;
        }
      }
      return fallback != null
          ? fallback
          : endorsers.stream().min(Comparator.comparingLong(this::getLagMs)).orElseThrow();
    }

    SimulatedEndorser selectAlternative(int index) {
      SimulatedEndorser excluded = endorsers.get(index);
      return endorsers.stream()
          .filter(endorser -> !endorser.equals(excluded) && getLagMs(endorser) <= SPILLOVER_LAG_MS)
          .findFirst()
          .orElse(excluded);
    }

    private long getLagMs(SimulatedEndorser endorser) {
      return endorser.node.isReady
          ? network.getLagMs(endorser.node.committedHeight)
          : Long.MAX_VALUE;
    }
  }

  final List<Member> members = new ArrayList<>();
  final List<Sample> samples = new ArrayList<>();
  long rootCount;
  long endorsementCount;
  long spilloverCount;
  long totalRootWaitMs;

  private final DeliverySimulation network;
  private final RootRateMeter meter = new RootRateMeter();
  private final double[] cumulativeWeights;
  private double signerCount;
  private double trafficWeightSum;

  /**
   * The first 57% of the organizations trade, with Zipf weights. Then come banks and warehouses.
   */
  SimulatedLoad(DeliverySimulation network, List<List<SimulatedNode>> nodesByOrganization) {
    this.network = network;
    nodesByOrganization.forEach(nodes -> members.add(new Member(nodes)));
    cumulativeWeights = new double[members.size() * 8 / 14];
    Arrays.setAll(cumulativeWeights, SimulatedLoad::computeWeight);
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    for (int index = 0; index < cumulativeWeights.length; index++) {
      int creatorIndex = index;
      network.events.schedule(network.random.nextLong(1_000), () -> sendBundle(creatorIndex));
    }
    network.events.schedule(0, this::updateWindows);
  }

  /**
   * Counts a root, and returns its least distance from the endorser's last one, in milliseconds.
   */
  long startRoot(SimulatedEndorser endorser) {
    int id = endorser.node.definition.getOrganizationId();
    long nowMs = network.events.getTimeMs();
    RootRateMeter ownMeter = members.get(id - 1).ownMeter;
    rootCount++;
    meter.recordRoot(id, endorser.node.getId(), nowMs);
    ownMeter.recordRoot(id, endorser.node.getId(), nowMs);
    double count = signerCount;
    if (network.isEnabled(ModelParameter.ROOT_LOOP)) {
      count = members.size();
    } else if (network.isEnabled(ModelParameter.TRAFFIC_EXPONENT)) {
      count = trafficWeightSum / computeTrafficWeight(endorser);
    } else if (!network.isEnabled(ModelParameter.SHARED_WINDOW)) {
      count = members.size() * Math.max(1, ownMeter.estimateSignerCount(id, nowMs));
    }
    return Math.round(
        network.getValue(ModelParameter.ROOT_WINDOW_FACTOR)
            * RootWindows.computeWindowMs(network.configuration, count));
  }

  private double computeTrafficWeight(SimulatedEndorser endorser) {
    return Math.pow(
        endorser.requestRate.getPerSecond(network.events.getTimeMs()),
        network.getValue(ModelParameter.TRAFFIC_EXPONENT));
  }

  private void updateWindows() {
    signerCount = meter.estimateSignerCount(1, network.events.getTimeMs());
    if (network.isEnabled(ModelParameter.TRAFFIC_EXPONENT)) {
      trafficWeightSum =
          members.stream()
              .flatMap(member -> member.endorsers.stream())
              .mapToDouble(this::computeTrafficWeight)
              .sum();
    }
    network.events.schedule(WINDOW_UPDATE_INTERVAL_MS, this::updateWindows);
  }

  private static double computeWeight(int index) {
    return 1 / Math.sqrt(index + 1);
  }

  private int drawTrader() {
    double point = network.random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, point);
    return index < 0 ? -index - 1 : index;
  }

  private void sendBundle(int creatorIndex) {
    long windowMs = (long) network.getValue(ModelParameter.BUNDLING_WINDOW_MS);
    network.events.schedule(windowMs + network.random.nextInt(2), () -> sendBundle(creatorIndex));
    if (network.isIdle) {
      return;
    }
    double meanGapMs =
        cumulativeWeights[cumulativeWeights.length - 1]
            / computeWeight(creatorIndex)
            / OPERATIONS_PER_MS;
    List<SimulatedBundle.Operation> operations = new ArrayList<>();
    for (double ageMs = network.random.nextExponential() * meanGapMs;
        ageMs < windowMs;
        ageMs += network.random.nextExponential() * meanGapMs) {
      operations.add(new SimulatedBundle.Operation((long) ageMs, drawEndorsers(creatorIndex)));
    }
    if (!operations.isEmpty()) {
      new SimulatedBundle(network, members.get(creatorIndex), operations).requestResults();
    }
  }

  /** A warehouse, often a counterparty, and often a bank. A witness adds no request. */
  private Set<Integer> drawEndorsers(int creatorIndex) {
    int firstBankIndex = cumulativeWeights.length;
    int firstWarehouseIndex = (firstBankIndex + members.size()) / 2;
    Set<Integer> indexes = new HashSet<>();
    indexes.add(network.random.nextInt(firstWarehouseIndex, members.size()));
    double kind = network.random.nextDouble();
    if (kind < 0.65) {
      indexes.add(drawTrader());
    }
    if (kind > 0.42 && kind < 0.82) {
      indexes.add(network.random.nextInt(firstBankIndex, firstWarehouseIndex));
    }
    indexes.remove(creatorIndex);
    return indexes;
  }
}
