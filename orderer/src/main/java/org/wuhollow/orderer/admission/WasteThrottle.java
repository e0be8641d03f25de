package org.wuhollow.orderer.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.WasteReports;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.replication.BatchDescriptor;

/**
 * Limits, under {@code bft}, a lane that by the reports of most organizations carries more
 * duplicates and invalid transactions than others. A rate does not tell a flood from a busy correct
 * lane, but the verdicts do, before anything is saturated.
 *
 * <p>A client can flood a correct orderer's lane too. That orderer applies a lower limit to itself
 * than the others do, so the excess waits in its fair {@link AdmissionQueue} and no receipt is
 * delayed.
 */
public final class WasteThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(WasteThrottle.class);

  private static final double BASE_COST_PER_SECOND = 4_000;

  /**
   * A flooding client takes half of a saturated lane, so only a factor above 2 lets the other
   * clients' rate grow.
   */
  private static final double USEFUL_COST_FACTOR = 3;

  private static final double OTHER_LANE_FACTOR = 1.1;
  private static final double OWN_BURST_SECONDS = 0.1;
  private static final double OTHER_BURST_SECONDS = 1;
  private static final int MAX_TRACKED_BLOCKS = 1_024;

  private record FinalBlock(List<BatchDescriptor> batches, long timeMs) {}

  private record PayloadPosition(long height, int index) {}

  /** A quorum can omit this orderer, so final batches are charged as well as acknowledged ones. */
  private record LaneLimit(TokenBucket acknowledged, TokenBucket finalized) {}

  private static final class Reporter {
    final Map<Integer, WasteAccount> accountsByLane = new HashMap<>();
    long accountedHeight;
    long accountedTimeMs;

    double sumUsefulRates() {
      return accountsByLane.values().stream()
          .mapToDouble(account -> account.getUsefulCostPerSecond(accountedTimeMs))
          .sum();
    }
  }

  private final int selfId;
  private final NavigableMap<Long, FinalBlock> blocksByHeight = new TreeMap<>();
  private final Map<Integer, Reporter> reportersByOrganization = new HashMap<>();
  private final Map<Integer, LaneLimit> limitsByLane = new HashMap<>();

  public WasteThrottle(int selfId) {
    this.selfId = selfId;
  }

  public void recordFinalBlock(long height, List<BatchDescriptor> batches, long nowMs) {
    blocksByHeight.put(height, new FinalBlock(batches, nowMs));
    if (blocksByHeight.size() > MAX_TRACKED_BLOCKS) {
      blocksByHeight.pollFirstEntry();
    }
    for (BatchDescriptor batch : batches) {
      LaneLimit limit = limitsByLane.get(batch.getLaneId());
      if (limit != null && batch.getLaneId() != selfId) {
        chargeBucket(limit.finalized(), batch, nowMs);
      }
    }
  }

  /** Accounts for the blocks that a peer's report covers, once for each organization. */
  public void recordReport(int organizationId, long committedHeight, List<PayloadWaste> waste) {
    Reporter reporter =
        reportersByOrganization.computeIfAbsent(organizationId, _ -> new Reporter());
    if (committedHeight <= reporter.accountedHeight
        || waste.size() > WasteReports.MAX_PAYLOAD_COUNT) {
      return;
    }
    Map<PayloadPosition, PayloadWaste> wasteByPosition = new HashMap<>();
    waste.forEach(
        entry ->
            wasteByPosition.put(
                new PayloadPosition(entry.getHeight(), entry.getPayloadIndex()), entry));
    long startHeight =
        Math.max(reporter.accountedHeight, committedHeight - WasteReports.BLOCK_COUNT);
    blocksByHeight
        .subMap(startHeight, false, committedHeight, true)
        .forEach(
            (height, block) -> {
              reporter.accountedHeight = height;
              reporter.accountedTimeMs = block.timeMs();
              for (int index = 0; index < block.batches().size(); index++) {
                BatchDescriptor batch = block.batches().get(index);
                reporter
                    .accountsByLane
                    .computeIfAbsent(batch.getLaneId(), _ -> new WasteAccount(block.timeMs()))
                    .recordBatch(
                        batch,
                        wasteByPosition.getOrDefault(
                            new PayloadPosition(height, index), PayloadWaste.getDefaultInstance()),
                        block.timeMs());
              }
            });
  }

  /** Adjusts the limits, and returns whether a lane got one. Expects a call about every 250 ms. */
  public boolean updateLimits(NetworkConfiguration configuration, long nowMs) {
    reportersByOrganization.keySet().removeIf(id -> configuration.findOrganization(id) == null);
    int majorityCount = PeerProgress.countOrganizationsWithPeers(configuration) / 2 + 1;
    Map<Integer, Double> usefulRatesByLane = findFloodingLanes(configuration, majorityCount, nowMs);
    double minUsefulRate =
        computeMinUsefulRate(configuration, majorityCount, usefulRatesByLane.size());
    boolean hasNewLimit = false;
    for (NodeDefinition orderer : configuration.getOrderers()) {
      Double usefulRate = usefulRatesByLane.get(orderer.getId());
      if (configuration.isByzantine() && usefulRate != null) {
        if (!limitsByLane.containsKey(orderer.getId())) {
          LOG.warn(
              "Limiting the lane of {}: most of its transactions are duplicates or invalid",
              orderer.getName());
          hasNewLimit = true;
        }
        setLimit(orderer.getId(), Math.max(minUsefulRate, usefulRate), nowMs);
      } else if (limitsByLane.remove(orderer.getId()) != null) {
        LOG.info("The lane of {} is no longer limited", orderer.getName());
      }
    }
    return hasNewLimit;
  }

  /** Returns the useful rate of each lane that a majority reports as flooding. */
  private Map<Integer, Double> findFloodingLanes(
      NetworkConfiguration configuration, int majorityCount, long nowMs) {
    Map<Integer, Double> usefulRatesByLane = new HashMap<>();
    for (NodeDefinition orderer : configuration.getOrderers()) {
      double[] usefulRates = listFloodingUsefulRates(orderer.getId(), nowMs);
      if (usefulRates.length >= majorityCount) {
        // A majority reports at most this rate, so a minority cannot lower it.
        usefulRatesByLane.put(orderer.getId(), usefulRates[majorityCount - 1]);
      }
    }
    return usefulRatesByLane;
  }

  /**
   * Returns, ascending, the lane's useful rate by each organization that reports it as flooding.
   */
  private double[] listFloodingUsefulRates(int laneId, long nowMs) {
    return reportersByOrganization.values().stream()
        .map(reporter -> reporter.accountsByLane.get(laneId))
        .filter(account -> account != null && account.isFlooding(nowMs))
        .mapToDouble(WasteAccount::getUsefulCostPerSecond)
        .sorted()
        .toArray();
  }

  /**
   * More than f flooding lanes include a correct one, whose transactions may be duplicates only
   * because a faulty leader ordered copies first. Those lanes then share the useful rate of all.
   */
  private double computeMinUsefulRate(
      NetworkConfiguration configuration, int majorityCount, int floodingCount) {
    if (floodingCount <= configuration.getMaxFaultyOrderers()) {
      return 0;
    }
    double[] totalRates =
        reportersByOrganization.values().stream()
            .mapToDouble(Reporter::sumUsefulRates)
            .sorted()
            .toArray();
    return totalRates[majorityCount - 1] / (double) floodingCount;
  }

  private void setLimit(int laneId, double usefulRate, long nowMs) {
    boolean isOwn = laneId == selfId;
    double rate =
        (BASE_COST_PER_SECOND + USEFUL_COST_FACTOR * usefulRate) * (isOwn ? 1 : OTHER_LANE_FACTOR);
    double capacity = rate * (isOwn ? OWN_BURST_SECONDS : OTHER_BURST_SECONDS);
    LaneLimit limit =
        limitsByLane.computeIfAbsent(
            laneId,
            _ ->
                new LaneLimit(
                    new TokenBucket(rate, capacity, nowMs),
                    new TokenBucket(rate, capacity, nowMs)));
    limit.acknowledged().setRate(rate, capacity);
    limit.finalized().setRate(rate, capacity);
  }

  /** Returns how long the lane's next batch or receipt must wait, or 0. */
  public long getDelayMs(int laneId, long nowMs) {
    LaneLimit limit = limitsByLane.get(laneId);
    return limit == null
        ? 0
        : Math.max(limit.acknowledged().getDelayMs(nowMs), limit.finalized().getDelayMs(nowMs));
  }

  public void chargeBatch(BatchDescriptor batch, long nowMs) {
    LaneLimit limit = limitsByLane.get(batch.getLaneId());
    if (limit != null) {
      chargeBucket(limit.acknowledged(), batch, nowMs);
    }
  }

  private static void chargeBucket(TokenBucket bucket, BatchDescriptor batch, long nowMs) {
    var _ = bucket.getDelayMs(nowMs); // Refills first, or idle time would pay for the batch.
    bucket.charge(
        WasteAccount.BATCH_COST
            + WasteAccount.computeCost(batch.getTransactionCount(), batch.getSizeBytes()));
  }
}
