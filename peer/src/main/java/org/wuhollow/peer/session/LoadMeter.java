package org.wuhollow.peer.session;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.LoadReport;

/** Measures the organizations' shares of recent blocks, for the admission control of clients. */
final class LoadMeter {
  /** The JIT compiler has compiled the transaction path after about this many transactions. */
  static final long WARM_UP_TRANSACTION_COUNT = 50_000;

  private static final double TIME_CONSTANT_NANOS = 1.5e9;

  private static final class DecayingCount {
    double value;
  }

  private final int organizationId;
  private final Map<Integer, DecayingCount> countsByOrganization = new HashMap<>();
  private final BundlingAdvisor bundlingAdvisor = new BundlingAdvisor();
  private long transactionCount;
  private long lastBlockNanos;
  private volatile LoadReport report = LoadReport.newBuilder().setIsWarmingUp(true).build();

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
    transactionCount += block.transactions().size();
    double maxCount = 1;
    double totalCount = 0;
    for (DecayingCount count : countsByOrganization.values()) {
      maxCount = Math.max(maxCount, count.value);
      totalCount += count.value;
    }
    double equalCount = Math.max(1, totalCount) / block.configuration().getOrganizations().size();
    report =
        LoadReport.newBuilder()
            .setShareDeficitPercent(computeDeficitPercent(maxCount))
            .setEqualShareDeficitPercent(computeDeficitPercent(equalCount))
            .setSessionCount(sessionCount)
            .setBundlingWindowMs(
                bundlingAdvisor.computeWindowMs(
                    block.configuration().getOrganizations().size(),
                    RootWindows.computeMaxWindowMs(block.configuration())))
            .setIsWarmingUp(transactionCount < WARM_UP_TRANSACTION_COUNT)
            .build();
  }

  private int computeDeficitPercent(double referenceCount) {
    return (int) Math.max(0, 100 * (1 - getCount(organizationId).value / referenceCount));
  }

  private DecayingCount getCount(int id) {
    return countsByOrganization.computeIfAbsent(id, _ -> new DecayingCount());
  }
}
