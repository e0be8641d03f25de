package org.wuhollow.orderer.admission;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PayloadWaste;

/**
 * Divides the network's capacity among the lanes under {@code bft}. A faulty orderer ignores
 * admission, but cannot certify a batch without the acknowledgements of correct orderers.
 *
 * <p>A lane may spend a multiple of its useful cost plus a headroom, which shrinks while it floods.
 * While the peers lag, it also gets at most its max-min fair share of their rate. The owner applies
 * a slightly lower limit than the others, so a client's flood waits in the fair {@link
 * AdmissionQueue} and no acknowledgement is delayed.
 */
public final class LaneAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(LaneAllocator.class);

  /** Lets an idle lane take about 25,000 transactions a second at once. */
  private static final double HEADROOM_PER_SECOND = 60_000;

  private static final double FLOODING_HEADROOM_PER_SECOND = 4_000;

  /**
   * A flooding client takes half of a saturated lane, so only a factor above 2 lets the other
   * clients' rate grow.
   */
  private static final double USEFUL_COST_FACTOR = 2.75;

  private static final double OTHER_LANE_FACTOR = 1.1;
  private static final double OWN_BURST_SECONDS = 0.1;
  private static final double OTHER_BURST_SECONDS = 0.25;

  /** Covers the difference between the allocations at a correct leader and at a voter. */
  private static final double EARLY_MARGIN = 2;

  /** A correct leader can get the reports of a flood this much later than a voter. */
  private static final long FLOODING_GRACE_MS = 250;

  private static final long REDUCTION_LAG_MS = 400;
  private static final long GROWTH_LAG_MS = 150;
  private static final double GROWTH_PER_UPDATE = 1.1;

  /** Between the two lags. Otherwise a limit would never end on a network with such a delay. */
  private static final double SLOW_GROWTH_PER_UPDATE = 1.005;

  private static final double DRAIN_TIME_MS = 2_000;

  /**
   * The fair share is at least this multiple of the (f+1)-th busiest lane. Some correct lane is
   * that busy, so evenly spread overload is left to the {@link AdmissionThrottle}.
   */
  private static final double CORRECT_LANE_FACTOR = 1.5;

  private static final class Lane {
    final DecayingRate cost = new DecayingRate(/* timeConstantMs= */ 400);
    final TokenBucket acknowledged;

    /** A quorum can omit this orderer, so a flooding lane also pays for its final batches. */
    final TokenBucket finalized;

    /** Early batches need no acknowledgements, so voters limit them. */
    final TokenBucket early;

    boolean isFlooding;
    boolean isSuspected;
    long floodingStartTimeMs;

    Lane(long nowMs) {
      acknowledged = new TokenBucket(HEADROOM_PER_SECOND, FLOODING_HEADROOM_PER_SECOND, nowMs);
      finalized = new TokenBucket(HEADROOM_PER_SECOND, FLOODING_HEADROOM_PER_SECOND, nowMs);
      early = new TokenBucket(HEADROOM_PER_SECOND, EARLY_MARGIN * HEADROOM_PER_SECOND, nowMs);
    }
  }

  private final int selfId;
  private final OrdererMetrics metrics;
  private final LaneReports reports = new LaneReports();
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private final DecayingRate transactions = new DecayingRate(/* timeConstantMs= */ 400);
  private double fairShare = Double.POSITIVE_INFINITY;
  private BaseLag baseLag = new BaseLag();

  LaneAllocator(int selfId, OrdererMetrics metrics) {
    this.selfId = selfId;
    this.metrics = metrics;
  }

  /** Returns how long the lane's next batch or acknowledgement must wait, or 0. */
  public long getDelayMs(int laneId, long nowMs) {
    Lane lane = getLane(laneId, nowMs);
    return Math.max(lane.acknowledged.getDelayMs(nowMs), lane.finalized.getDelayMs(nowMs));
  }

  public void chargeBatch(LaneBatch batch, long nowMs) {
    Lane lane = getLane(batch.laneId(), nowMs);
    lane.cost.add(batch.getCost(), nowMs);
    transactions.add(
        LaneBatch.computeWeightedCount(batch.transactionCount(), batch.sizeBytes()), nowMs);
    lane.acknowledged.charge(batch.getCost());
  }

  public boolean isSuspected(int laneId) {
    Lane lane = lanes.get(laneId);
    return lane != null && lane.isSuspected;
  }

  /** Returns whether this orderer may now vote for further early batches of the lane. */
  public boolean allowsEarlyBatch(int laneId, long nowMs) {
    return getLane(laneId, nowMs).early.getDelayMs(nowMs) == 0;
  }

  /** Returns whether a correct leader has stopped to propose the lane's batches early. */
  public boolean isKnownToFlood(int laneId, long nowMs) {
    Lane lane = getLane(laneId, nowMs);
    return lane.isFlooding && nowMs - lane.floodingStartTimeMs >= FLOODING_GRACE_MS;
  }

  public void chargeEarlyBatch(LaneBatch batch, long nowMs) {
    getLane(batch.laneId(), nowMs).early.charge(batch.getCost());
  }

  public void recordFinalBlock(long height, List<LaneBatch> batches, long nowMs) {
    reports.recordFinalBlock(height, batches, nowMs);
    for (LaneBatch batch : batches) {
      metrics.countLaneBytes(batch.laneId(), batch.sizeBytes());
      Lane lane = getLane(batch.laneId(), nowMs);
      if (lane.isFlooding && !batch.isEarly() && batch.laneId() != selfId) {
        var _ = lane.finalized.getDelayMs(nowMs); // Refills first, or idle time would pay.
        lane.finalized.charge(batch.getCost());
      }
    }
  }

  /** Accounts for the blocks that a peer's report covers. */
  public void recordReport(int organizationId, long committedHeight, List<PayloadWaste> waste) {
    reports.recordReport(organizationId, committedHeight, waste);
  }

  /** The throttle holds the lag constant, which then does not show a delay. */
  void discardBaseLag() {
    baseLag = new BaseLag();
  }

  /** Expects a call about every 250 ms. */
  void updateLimits(NetworkConfiguration configuration, PeerProgress.Sample peers, long nowMs) {
    lanes.keySet().removeIf(id -> configuration.findOrderer(id) == null);
    Map<Integer, Double> usefulRates = new TreeMap<>();
    for (NodeDefinition orderer : configuration.getOrderers()) {
      LaneReports.Assessment assessment = reports.assessLane(orderer.getId(), configuration, nowMs);
      setFlooding(getLane(orderer.getId(), nowMs), orderer.getName(), assessment, nowMs);
      usefulRates.put(orderer.getId(), assessment.usefulCostPerSecond());
    }
    updateFairShare(peers, configuration.getMaxFaultyOrderers(), nowMs);

    // More than f flooding lanes include a correct one, whose transactions may be duplicates only
    // because a faulty leader ordered copies first. Those lanes then share the useful cost of all.
    long floodingCount = lanes.values().stream().filter(lane -> lane.isFlooding).count();
    double minUsefulRate =
        floodingCount > configuration.getMaxFaultyOrderers()
            ? usefulRates.values().stream().mapToDouble(Double::doubleValue).sum()
                / (double) floodingCount
            : 0;
    usefulRates.forEach((laneId, rate) -> setLimit(laneId, Math.max(rate, minUsefulRate), nowMs));
  }

  private void setFlooding(
      Lane lane, String ordererName, LaneReports.Assessment assessment, long nowMs) {
    boolean isFlooding = assessment.isFlooding();
    lane.isSuspected = assessment.isSuspected();
    if (isFlooding && !lane.isFlooding) {
      LOG.warn(
          "Limiting the lane of {}: most of its transactions are duplicates or invalid",
          ordererName);
      metrics.countEvent("lane_limited");
      lane.floodingStartTimeMs = nowMs;
    } else if (lane.isFlooding && !isFlooding) {
      LOG.info("The lane of {} is no longer limited", ordererName);
    }
    lane.isFlooding = isFlooding;
  }

  private void updateFairShare(PeerProgress.Sample peers, int maxFaultyCount, long nowMs) {
    double[] rates =
        lanes.values().stream()
            .mapToDouble(lane -> lane.cost.getPerSecond(nowMs))
            .sorted()
            .toArray();
    long lagMs = baseLag.subtractFrom(peers.lagMs());
    boolean isReducing = lagMs > REDUCTION_LAG_MS;
    if (isReducing) {
      double costPerTransaction =
          Math.max(1, Arrays.stream(rates).sum() / Math.max(1, transactions.getPerSecond(nowMs)));
      double share = Math.max(0.25, 1 - lagMs / DRAIN_TIME_MS);
      fairShare =
          computeFairShare(rates, share * peers.transactionsPerSecond() * costPerTransaction);
    } else {
      double growth = lagMs < GROWTH_LAG_MS ? GROWTH_PER_UPDATE : SLOW_GROWTH_PER_UPDATE;
      fairShare =
          fairShare > 2 * rates[rates.length - 1] ? Double.POSITIVE_INFINITY : fairShare * growth;
    }

    double correctRate = rates[rates.length - 1 - maxFaultyCount];
    double minShare = Math.max(FLOODING_HEADROOM_PER_SECOND, CORRECT_LANE_FACTOR * correctRate);
    boolean isLagConstant =
        baseLag.measure(peers.lagMs(), isReducing, fairShare, fairShare <= minShare, nowMs);
    fairShare = isLagConstant ? Double.POSITIVE_INFINITY : Math.max(fairShare, minShare);
  }

  /** Returns the limit at which the ascending {@code rates} can add up to {@code totalRate}. */
  private static double computeFairShare(double[] rates, double totalRate) {
    double remainingRate = totalRate;
    int index = 0;
    while (index < rates.length - 1 && rates[index] <= remainingRate / (rates.length - index)) {
      remainingRate -= rates[index++];
    }
    return remainingRate / (rates.length - index);
  }

  private void setLimit(int laneId, double usefulRate, long nowMs) {
    Lane lane = getLane(laneId, nowMs);
    double headroom = lane.isFlooding ? FLOODING_HEADROOM_PER_SECOND : HEADROOM_PER_SECOND;
    double rate = Math.min(fairShare, headroom + USEFUL_COST_FACTOR * usefulRate);
    double capacity = rate * OWN_BURST_SECONDS;
    if (laneId != selfId) {
      rate *= OTHER_LANE_FACTOR;
      capacity = FLOODING_HEADROOM_PER_SECOND + rate * OTHER_BURST_SECONDS;
    }
    lane.acknowledged.setRate(rate, capacity);
    lane.finalized.setRate(rate, capacity);
    lane.early.setRate(EARLY_MARGIN * rate, EARLY_MARGIN * Math.max(rate, HEADROOM_PER_SECOND));
  }

  private Lane getLane(int laneId, long nowMs) {
    return lanes.computeIfAbsent(laneId, _ -> new Lane(nowMs));
  }
}
