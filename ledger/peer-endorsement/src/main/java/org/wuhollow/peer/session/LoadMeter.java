package org.wuhollow.peer.session;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.LoadReport;

/** Measures the organizations' shares of recent blocks, for the admission control of clients. */
final class LoadMeter {
  private static final double TIME_CONSTANT_NANOS = 1.5e9;

  /** Under an even load, no organization is this far below an equal share. */
  private static final int MIN_SMALL_DEFICIT_PERCENT = 5;

  private static final class DecayingCount {
    double value;
    volatile boolean isSmall;
  }

  private final int organizationId;
  private final Map<Integer, DecayingCount> countsByOrganization = new ConcurrentHashMap<>();
  private final BundlingAdvisor bundlingAdvisor = new BundlingAdvisor();
  private long lastBlockNanos;
  private volatile LoadReport report = LoadReport.getDefaultInstance();

  LoadMeter(int organizationId) {
    this.organizationId = organizationId;
  }

  /** Thread-safe. */
  LoadReport getReport() {
    return report;
  }

  /** Returns whether the organization has lately committed under an equal share. Thread-safe. */
  boolean hasSmallShare(int id) {
    DecayingCount count = countsByOrganization.get(id);
    return count == null || count.isSmall;
  }

  /** Called by the committing thread only. */
  void recordBlock(CommittedBlock block, int sessionCount, long nowNanos) {
    double decay = Math.exp(-Math.max(0, nowNanos - lastBlockNanos) / TIME_CONSTANT_NANOS);
    bundlingAdvisor.recordBundles(BundlingAdvisor.countBundles(block), nowNanos);
    lastBlockNanos = nowNanos;
    countsByOrganization.values().forEach(count -> count.value *= decay);
    for (CommittedTransaction transaction : block.transactions()) {
      getCount(transaction.organizationId()).value++;
    }

    double totalCount = 0;
    for (DecayingCount count : countsByOrganization.values()) {
      totalCount += count.value;
    }
    double equalCount = Math.max(1, totalCount) / block.configuration().getOrganizations().size();
    for (DecayingCount count : countsByOrganization.values()) {
      count.isSmall = computeDeficitPercent(count, equalCount) >= MIN_SMALL_DEFICIT_PERCENT;
    }
    report =
        LoadReport.newBuilder()
            .setEqualShareDeficitPercent(
                computeDeficitPercent(getCount(organizationId), equalCount))
            .setSessionCount(sessionCount)
            .setBundlingWindowMs(
                bundlingAdvisor.computeWindowMs(
                    block.configuration().getOrganizations().size(),
                    RootWindows.computeMaxWindowMs(block.configuration())))
            .build();
  }

  private static int computeDeficitPercent(DecayingCount count, double equalCount) {
    return (int) Math.max(0, 100 * (1 - count.value / equalCount));
  }

  private DecayingCount getCount(int id) {
    return countsByOrganization.computeIfAbsent(id, _ -> new DecayingCount());
  }
}
