package org.wuhollow.orderer.admission;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.wuhollow.core.config.NetworkConfiguration;

/** How far each organization's most advanced peer has committed, by the peers' own reports. */
public final class PeerProgress {
  private static final int MAX_TRACKED_BLOCKS = 16_384;
  private static final long REPORT_LIFETIME_MS = 3_000;
  private static final long MIN_RATE_INTERVAL_MS = 400;

  /**
   * The progress of one organization.
   *
   * @param lagMs how long its next block had been final when it reported
   */
  public record Sample(long lagMs, double transactionsPerSecond) {
    Sample withLagMs(long newLagMs) {
      return new Sample(Math.max(0, newLagMs), transactionsPerSecond);
    }
  }

  private record FinalBlock(long timeMs, long precedingTransactionCount) {}

  private static final class Report {
    final CommitStall stall = new CommitStall();
    long height;
    long timeMs;
    long rateStartTimeMs;
    long rateStartTransactionCount;
    Sample sample = new Sample(0, 0);
  }

  private final NavigableMap<Long, FinalBlock> blocksByHeight = new TreeMap<>();
  private final Map<Integer, Report> reportsByOrganization = new TreeMap<>();
  private long transactionCount;

  public void recordFinalBlock(long height, int blockTransactionCount, long nowMs) {
    blocksByHeight.put(height, new FinalBlock(nowMs, transactionCount));
    transactionCount += blockTransactionCount;
    if (blocksByHeight.size() > MAX_TRACKED_BLOCKS) {
      blocksByHeight.pollFirstEntry();
    }
  }

  /** Returns the number of transactions that became final since this orderer started. */
  public long getTransactionCount() {
    return transactionCount;
  }

  public void recordReport(int organizationId, long height, long nowMs) {
    Report report = reportsByOrganization.computeIfAbsent(organizationId, _ -> new Report());
    if (height < report.height && nowMs - report.timeMs < REPORT_LIFETIME_MS) {
      return;
    }
    Map.Entry<Long, FinalBlock> next = blocksByHeight.higherEntry(height);
    long committedCount =
        next == null ? transactionCount : next.getValue().precedingTransactionCount();
    double rate = report.sample.transactionsPerSecond();
    long intervalMs = nowMs - report.rateStartTimeMs;
    if (intervalMs >= MIN_RATE_INTERVAL_MS) {
      rate = Math.max(0, committedCount - report.rateStartTransactionCount) * 1000.0 / intervalMs;
      report.rateStartTimeMs = nowMs;
      report.rateStartTransactionCount = committedCount;
    }
    boolean hasAdvanced = height > report.height;
    report.height = height;
    report.timeMs = nowMs;
    report.sample = new Sample(next == null ? 0 : nowMs - next.getValue().timeMs(), rate);
    report.stall.recordReport(hasAdvanced, report.sample, transactionCount - committedCount, nowMs);
  }

  /** Returns a height that peers of more than a third of the organizations have committed. */
  public long getCommittedHeight(NetworkConfiguration configuration) {
    return listReports(configuration).stream()
        .map(report -> report.height)
        .sorted(Comparator.reverseOrder())
        .skip(configuration.getOrganizations().size() / 3)
        .findFirst()
        .orElse(0L);
  }

  /**
   * Returns a lag that more than half of the organizations with peers have recently reported or
   * exceeded, and the median rate of those that report. A minority cannot raise the lag.
   */
  public Sample getMajoritySample(NetworkConfiguration configuration, long nowMs) {
    return findMajoritySample(configuration, report -> report.sample, nowMs);
  }

  /**
   * Like {@link #getMajoritySample}, without the lag of each organization's {@link CommitStall}.
   */
  long getMajorityLagWithoutStallsMs(NetworkConfiguration configuration, long nowMs) {
    return findMajoritySample(
            configuration,
            report -> report.sample.withLagMs(report.sample.lagMs() - report.stall.getLagMs()),
            nowMs)
        .lagMs();
  }

  private Sample findMajoritySample(
      NetworkConfiguration configuration, Function<Report, Sample> getSample, long nowMs) {
    List<Sample> samples =
        listReports(configuration).stream()
            .filter(report -> nowMs - report.timeMs < REPORT_LIFETIME_MS)
            .map(getSample)
            .toList();
    int majorityIndex = countOrganizationsWithPeers(configuration) / 2;
    if (samples.size() <= majorityIndex) {
      return new Sample(0, 0);
    }
    long[] lags = samples.stream().mapToLong(Sample::lagMs).sorted().toArray();
    double[] rates = samples.stream().mapToDouble(Sample::transactionsPerSecond).sorted().toArray();
    return new Sample(lags[lags.length - 1 - majorityIndex], rates[rates.length / 2]);
  }

  static int countOrganizationsWithPeers(NetworkConfiguration configuration) {
    return (int)
        configuration.getOrganizations().stream()
            .filter(organization -> !configuration.getPeers(organization.getId()).isEmpty())
            .count();
  }

  private List<Report> listReports(NetworkConfiguration configuration) {
    return reportsByOrganization.entrySet().stream()
        .filter(entry -> configuration.findOrganization(entry.getKey()) != null)
        .map(Map.Entry::getValue)
        .toList();
  }
}
