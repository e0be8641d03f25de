package org.wuhollow.orderer.admission;

import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.protocol.replication.BatchDescriptor;

/**
 * Limits the rate at which this orderer acknowledges each lane under {@code bft}. A faulty orderer
 * ignores the {@link AdmissionThrottle}, but cannot certify a batch without correct orderers.
 *
 * <p>While the peers lag, the busiest lanes are cut to what the others leave of the peers' rate.
 * The limit never falls below twice the rate of the (f+1)-th busiest lane, which is at most that of
 * a correct lane. Evenly spread load is therefore left to the admission throttle.
 */
public final class LaneThrottle {
  /** An unused limit stays near this, so a sudden flood adds little before the peers report it. */
  private static final double INITIAL_LANE_RATE = 4_000;

  private static final double MIN_LANE_RATE = 200;
  private static final double BURST_SECONDS = 0.25;

  /** This many bytes count as one more transaction, since the declared count can be false. */
  private static final double BYTES_PER_TRANSACTION = 4_096;

  private static final long REDUCTION_LAG_MS = 400;
  private static final long GROWTH_LAG_MS = 150;
  private static final double FAST_GROWTH_PER_UPDATE = 1.25;

  /** Applies for {@link #REDUCTION_MEMORY_MS} after a reduction, when the capacity is near. */
  private static final double SLOW_GROWTH_PER_UPDATE = 1.02;

  private static final long REDUCTION_MEMORY_MS = 60_000;
  private static final double DRAIN_TIME_MS = 2_000;
  private static final long FLOOD_BACKLOG_MS = 4_000;

  private static final class Lane {
    final TokenBucket bucket;
    double countSinceUpdate;
    double transactionsPerSecond;

    Lane(long nowMs) {
      bucket = new TokenBucket(INITIAL_LANE_RATE, INITIAL_LANE_RATE * BURST_SECONDS, nowMs);
    }
  }

  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private double laneRate = INITIAL_LANE_RATE;
  private double unreducedLaneRate = INITIAL_LANE_RATE;
  private long slowGrowthEndTimeMs = Long.MIN_VALUE;
  private long nextReductionTimeMs = Long.MIN_VALUE;
  private long updateTimeMs;

  /**
   * Ends the reductions for a flood that the {@link WasteThrottle} now limits. The correct lanes
   * take over its clients, and would be the busiest while its backlog drains.
   */
  public void cancelReductions(long nowMs) {
    laneRate = Math.max(laneRate, unreducedLaneRate);
    slowGrowthEndTimeMs = Long.MIN_VALUE;
    nextReductionTimeMs = nowMs + FLOOD_BACKLOG_MS;
  }

  /** Adjusts the limit. Expects a call about every 250 ms. */
  void updateLimit(PeerProgress.Sample peers, int maxFaultyCount, long nowMs) {
    for (Lane lane : lanes.values()) {
      double rate = lane.countSinceUpdate * 1000 / Math.max(1, nowMs - updateTimeMs);
      lane.transactionsPerSecond = (lane.transactionsPerSecond + rate) / 2;
      lane.countSinceUpdate = 0;
    }
    updateTimeMs = nowMs;
    double[] rates =
        lanes.values().stream().mapToDouble(lane -> lane.transactionsPerSecond).sorted().toArray();
    double highestRate = rates.length > 0 ? rates[rates.length - 1] : 0;
    double correctRate =
        rates.length > maxFaultyCount ? rates[rates.length - 1 - maxFaultyCount] : 0;
    double minRate = Math.max(MIN_LANE_RATE, 2 * correctRate);
    if (peers.lagMs() > REDUCTION_LAG_MS && nowMs >= nextReductionTimeMs) {
      double share = Math.max(0.25, 1 - peers.lagMs() / DRAIN_TIME_MS);
      double fairRate = computeFairRate(rates, share * peers.transactionsPerSecond());
      if (Math.max(fairRate, minRate) < highestRate) {
        laneRate = Math.min(laneRate, fairRate);
        slowGrowthEndTimeMs = nowMs + REDUCTION_MEMORY_MS;
      }
    } else if (peers.lagMs() < GROWTH_LAG_MS) {
      // Only a limit that is in use again can cause another lag.
      boolean isCautious = nowMs < slowGrowthEndTimeMs && highestRate > laneRate / 2;
      laneRate *= isCautious ? SLOW_GROWTH_PER_UPDATE : FAST_GROWTH_PER_UPDATE;
    }
    unreducedLaneRate = Math.max(INITIAL_LANE_RATE, 3 * highestRate);
    laneRate = Math.clamp(laneRate, minRate, unreducedLaneRate);
  }

  /** Returns the limit at which the ascending {@code rates} add up to {@code totalRate}. */
  private static double computeFairRate(double[] rates, double totalRate) {
    double remainingRate = totalRate;
    for (int index = 0; index < rates.length; index++) {
      double fairRate = remainingRate / (rates.length - index);
      if (rates[index] > fairRate) {
        return fairRate;
      }
      remainingRate -= rates[index];
    }
    return Double.MAX_VALUE;
  }

  /** Returns how long the lane's next receipt must wait, or 0. */
  public long getDelayMs(int laneId, long nowMs) {
    TokenBucket bucket = getLane(laneId, nowMs).bucket;
    bucket.setRate(laneRate, laneRate * BURST_SECONDS);
    return bucket.getDelayMs(nowMs);
  }

  public void chargeBatch(BatchDescriptor batch, long nowMs) {
    double count = batch.getTransactionCount() + batch.getSizeBytes() / BYTES_PER_TRANSACTION;
    Lane lane = getLane(batch.getLaneId(), nowMs);
    lane.countSinceUpdate += count;
    lane.bucket.charge(count);
  }

  private Lane getLane(int laneId, long nowMs) {
    return lanes.computeIfAbsent(laneId, _ -> new Lane(nowMs));
  }
}
