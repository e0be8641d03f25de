package org.wuhollow.orderer.admission;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.core.block.WasteReports;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.PayloadWaste;

/**
 * Each lane's useful and wasted cost, by the reports of most organizations. A rate does not tell a
 * flood from a busy correct lane, but the verdicts do, before anything is saturated.
 */
final class LaneReports {
  private static final int MAX_TRACKED_BLOCKS = 1_024;

  /**
   * A lane is flooding while most of its cost is duplicates and invalid transactions. It is
   * suspected once half as many organizations report that.
   */
  record Assessment(boolean isFlooding, boolean isSuspected, double usefulCostPerSecond) {}

  private record FinalBlock(List<LaneBatch> batches, long timeMs) {}

  private record PayloadPosition(long height, int index) {}

  private static final class Reporter {
    final Map<Integer, WasteAccount> accountsByLane = new HashMap<>();
    long accountedHeight;
    long accountedTimeMs;
  }

  private final NavigableMap<Long, FinalBlock> blocksByHeight = new TreeMap<>();
  private final Map<Integer, Reporter> reportersByOrganization = new HashMap<>();

  void recordFinalBlock(long height, List<LaneBatch> batches, long nowMs) {
    blocksByHeight.put(height, new FinalBlock(batches, nowMs));
    if (blocksByHeight.size() > MAX_TRACKED_BLOCKS) {
      blocksByHeight.pollFirstEntry();
    }
  }

  /** Accounts for the blocks that a peer's report covers, once for each organization. */
  void recordReport(int organizationId, long committedHeight, List<PayloadWaste> waste) {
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
                LaneBatch batch = block.batches().get(index);
                reporter
                    .accountsByLane
                    .computeIfAbsent(batch.laneId(), _ -> new WasteAccount(block.timeMs()))
                    .recordBatch(
                        batch,
                        wasteByPosition.getOrDefault(
                            new PayloadPosition(height, index), PayloadWaste.getDefaultInstance()),
                        block.timeMs());
              }
            });
  }

  Assessment assessLane(int laneId, NetworkConfiguration configuration, long nowMs) {
    reportersByOrganization.keySet().removeIf(id -> configuration.findOrganization(id) == null);
    int floodingCount = 0;
    List<Double> usefulRates = new ArrayList<>();
    for (Reporter reporter : reportersByOrganization.values()) {
      WasteAccount account = reporter.accountsByLane.get(laneId);
      if (account != null && account.isFlooding(nowMs)) {
        floodingCount++;
        usefulRates.add(account.getUsefulCostPerSecond());
      } else if (account != null) {
        usefulRates.add(account.getUsefulCostPerSecond(reporter.accountedTimeMs));
      }
    }
    Collections.sort(usefulRates);
    // A majority reports at most this rate, so a minority cannot lower it.
    int majorityCount = PeerProgress.countOrganizationsWithPeers(configuration) / 2 + 1;
    return new Assessment(
        floodingCount >= majorityCount,
        2 * floodingCount >= majorityCount,
        usefulRates.size() >= majorityCount ? usefulRates.get(majorityCount - 1) : 0);
  }
}
