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

  /** Clients resubmit a bundle to a second and a third orderer after this long. */
  private static final long MIN_STALL_MS = 500;

  /** The clients' timeout, after which they resubmit nothing. */
  private static final long MAX_STALL_MS = 30_000;

  /**
   * A lane is flooding while most of its cost is duplicates and invalid transactions. It is
   * suspected once half as many organizations report that.
   */
  record Assessment(boolean isFlooding, boolean isSuspected, double usefulCostPerSecond) {}

  private record FinalBlock(List<LaneBatch> batches, long timeMs, long precedingGapMs) {}

  private record PayloadPosition(long height, int index) {}

  private static final class Reporter {
    final Map<Integer, WasteAccount> accountsByLane = new HashMap<>();
    long accountedHeight;
    long accountedTimeMs;

    WasteAccount getAccount(int laneId, long timeMs) {
      return accountsByLane.computeIfAbsent(laneId, _ -> new WasteAccount(timeMs));
    }

    /**
     * Any lane can get a copy of all that the clients submitted during a stall. An idle network has
     * no useful cost, so its gaps between blocks allow nothing.
     */
    void allowCopiesAfterStall(FinalBlock block) {
      double usefulRate =
          accountsByLane.values().stream()
              .mapToDouble(account -> account.getUsefulCostPerSecond(accountedTimeMs))
              .sum();
      long stallMs = Math.min(block.precedingGapMs(), MAX_STALL_MS);
      accountsByLane
          .values()
          .forEach(account -> account.allowWaste(usefulRate * stallMs / 1000, block.timeMs()));
    }
  }

  private final NavigableMap<Long, FinalBlock> blocksByHeight = new TreeMap<>();
  private final Map<Integer, Reporter> reportersByOrganization = new HashMap<>();

  void recordFinalBlock(long height, List<LaneBatch> batches, long nowMs) {
    long gapMs =
        blocksByHeight.isEmpty() ? 0 : nowMs - blocksByHeight.lastEntry().getValue().timeMs();
    blocksByHeight.put(height, new FinalBlock(batches, nowMs, gapMs));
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
              if (block.precedingGapMs() >= MIN_STALL_MS) {
                reporter.allowCopiesAfterStall(block);
              }
              reporter.accountedHeight = height;
              reporter.accountedTimeMs = block.timeMs();
              for (int index = 0; index < block.batches().size(); index++) {
                LaneBatch batch = block.batches().get(index);
                reporter
                    .getAccount(batch.laneId(), block.timeMs())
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
