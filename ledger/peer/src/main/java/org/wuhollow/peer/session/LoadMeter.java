package org.wuhollow.peer.session;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.LoadReport;

/** Measures the organizations' shares of recent blocks, for the admission control of clients. */
final class LoadMeter {
  private static final double TIME_CONSTANT_NANOS = 1.5e9;

  private static final class DecayingCount {
    double value;
  }

  private final int organizationId;
  private final Map<Integer, DecayingCount> countsByOrganization = new HashMap<>();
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
    report =
        LoadReport.newBuilder()
            .setEqualShareDeficitPercent(computeDeficitPercent(equalCount))
            .setSessionCount(sessionCount)
            .setBundlingWindowMs(
                bundlingAdvisor.computeWindowMs(
                    block.configuration().getOrganizations().size(),
                    RootWindows.computeMaxWindowMs(block.configuration())))
            .build();
  }

  private int computeDeficitPercent(double referenceCount) {
    return (int) Math.max(0, 100 * (1 - getCount(organizationId).value / referenceCount));
  }

  private DecayingCount getCount(int id) {
    return countsByOrganization.computeIfAbsent(id, _ -> new DecayingCount());
  }
}
