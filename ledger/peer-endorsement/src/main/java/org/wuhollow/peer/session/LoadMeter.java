package org.wuhollow.peer.session;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.LoadReport;

/** Measures the organizations' shares of recent blocks, for the admission control of clients. */
final class LoadMeter {
  private static final double TIME_CONSTANT_NANOS = 1.5e9;

  /** Under an even load, no organization is this far below an equal share. */
  private static final int MIN_SMALL_DEFICIT_PERCENT = 5;

  /** Fewer clients gain too little from sharing their bundles. See journal/collectors.md. */
  private static final int MIN_CLIENTS_FOR_COLLECTORS = 8;

  /** Above this rate of an organization, a further peer collects for some of its clients. */
  private static final double TRANSACTIONS_PER_SECOND_PER_COLLECTOR = 3_000;

  private static final class DecayingCount {
    double value;
    volatile boolean isSmall;
  }

  private final int organizationId;
  private final int coreCount;
  private final Map<Integer, DecayingCount> countsByOrganization = new ConcurrentHashMap<>();
  private final BundlingAdvisor bundlingAdvisor = new BundlingAdvisor();
  private long lastBlockNanos;
  private volatile LoadReport report = LoadReport.getDefaultInstance();

  LoadMeter(int organizationId, int coreCount) {
    this.coreCount = coreCount;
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

  /** Advises new clients before the next block, so that they open no needless connections. */
  synchronized void updateCollectorAdvice(int sessionCount, NetworkConfiguration configuration) {
    boolean isAdvised =
        sessionCount >= MIN_CLIENTS_FOR_COLLECTORS
            && configuration.hasFeature(RulesFeature.SHARED_BUNDLES);
    double collectorCount =
        toRate(getCount(organizationId).value) / TRANSACTIONS_PER_SECOND_PER_COLLECTOR;
    report =
        report.toBuilder()
            .setCollectorPercent(isAdvised ? (int) (100 * Math.max(1, collectorCount)) : 0)
            .build();
  }

  /** Called by the committing thread only. */
  synchronized void recordBlock(CommittedBlock block, int sessionCount, long nowNanos) {
    double decay = Math.exp(-Math.max(0, nowNanos - lastBlockNanos) / TIME_CONSTANT_NANOS);
    bundlingAdvisor.recordBundles(BundlingAdvisor.countBundles(block), nowNanos);
    lastBlockNanos = nowNanos;
    countsByOrganization.values().forEach(count -> count.value *= decay);
    countTransactions(block);

    double totalCount = 0;
    for (DecayingCount count : countsByOrganization.values()) {
      totalCount += count.value;
    }
    double equalCount = Math.max(1, totalCount) / block.configuration().getOrganizations().size();
    for (DecayingCount count : countsByOrganization.values()) {
      count.isSmall = computeDeficitPercent(count, equalCount) >= MIN_SMALL_DEFICIT_PERCENT;
    }
    report =
        report.toBuilder()
            .setTransactionsPerSecond((int) toRate(totalCount))
            .setEqualShareDeficitPercent(
                computeDeficitPercent(getCount(organizationId), equalCount))
            .setSessionCount(sessionCount)
            .setBundlingWindowMs(
                Math.max(
                    BundlingAdvisor.computeLoadWindowMs(toRate(totalCount), coreCount),
                    bundlingAdvisor.computeWindowMs(
                        block.configuration().getOrganizations().size(),
                        RootWindows.computeMaxWindowMs(block.configuration()))))
            .build();
    updateCollectorAdvice(sessionCount, block.configuration());
  }

  /** A bundle's transactions are consecutive, and nearly always of one organization. */
  private void countTransactions(CommittedBlock block) {
    int lastId = 0;
    DecayingCount count = null;
    for (CommittedTransaction transaction : block.transactions()) {
      if (count == null || transaction.organizationId() != lastId) {
        lastId = transaction.organizationId();
        count = getCount(lastId);
      }
      count.value++;
    }
  }

  private static double toRate(double decayingCount) {
    return decayingCount * 1e9 / TIME_CONSTANT_NANOS;
  }

  private static int computeDeficitPercent(DecayingCount count, double equalCount) {
    return (int) Math.max(0, 100 * (1 - count.value / equalCount));
  }

  private DecayingCount getCount(int id) {
    return countsByOrganization.computeIfAbsent(id, _ -> new DecayingCount());
  }
}
