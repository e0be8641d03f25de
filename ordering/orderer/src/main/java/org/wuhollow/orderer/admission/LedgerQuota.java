package org.wuhollow.orderer.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.protocol.replication.AdmissionRate;

/**
 * Limits the rate at which one organization grows the ledger. Orderers tell each other what they
 * admit. A report counts only up to the rate of its sender's lane. Liars can attribute all of that
 * to one member, so each orderer admits a share regardless, and the correct orderers' shares add up
 * to the quota.
 */
public final class LedgerQuota {
  private static final long TIME_CONSTANT_MS = 2_000;
  private static final long REPORT_LIFETIME_MS = 2_000;

  private record Report(Map<Integer, Long> ratesByOrganization, long arrivalTimeMs) {}

  private final Map<Integer, DecayingRate> ratesByOrganization = new TreeMap<>();
  private final Map<Integer, DecayingRate> ratesByLane = new TreeMap<>();
  private final Map<Integer, Report> reportsByOrderer = new TreeMap<>();

  /** Returns what this orderer admits, for the others. */
  public List<AdmissionRate> listRates(long nowMs) {
    ratesByOrganization.values().removeIf(rate -> rate.getPerSecond(nowMs) < 1);
    List<AdmissionRate> rates = new ArrayList<>();
    ratesByOrganization.forEach(
        (id, rate) ->
            rates.add(
                AdmissionRate.newBuilder()
                    .setOrganizationId(id)
                    .setBytesPerSecond((long) rate.getPerSecond(nowMs))
                    .build()));
    return rates;
  }

  public void recordReport(
      int ordererId, List<AdmissionRate> rates, NetworkConfiguration configuration, long nowMs) {
    Map<Integer, Long> reportedRates = new HashMap<>();
    rates.stream()
        .limit(configuration.getOrganizations().size())
        .forEach(
            rate ->
                reportedRates.put(rate.getOrganizationId(), Math.max(0, rate.getBytesPerSecond())));
    reportsByOrderer.put(ordererId, new Report(reportedRates, nowMs));
  }

  public void recordOrderedBatch(int laneId, int sizeBytes, long nowMs) {
    ratesByLane
        .computeIfAbsent(laneId, _ -> new DecayingRate(TIME_CONSTANT_MS))
        .add(sizeBytes, nowMs);
  }

  void recordAdmission(int organizationId, int sizeBytes, long nowMs) {
    ratesByOrganization
        .computeIfAbsent(organizationId, _ -> new DecayingRate(TIME_CONSTANT_MS))
        .add(sizeBytes, nowMs);
  }

  boolean isExceeded(int organizationId, NetworkConfiguration configuration, long nowMs) {
    int configuredRate = configuration.getLimits().getMaxOrganizationBytesPerSecond();
    double maxRate =
        configuredRate > 0
            ? configuredRate
            : ConfigurationDefaults.LIMITS.getMaxOrganizationBytesPerSecond();
    DecayingRate admitted = ratesByOrganization.get(organizationId);
    double localRate = admitted == null ? 0 : admitted.getPerSecond(nowMs);
    int liarCount = configuration.getHeaderSignatureThreshold() - 1;
    if (localRate <= maxRate / (configuration.getOrderers().size() - liarCount)) {
      return false;
    }
    double remoteRate =
        ratesByLane.entrySet().stream()
            .mapToDouble(
                lane ->
                    Math.min(
                        lane.getValue().getPerSecond(nowMs),
                        getReportedRate(lane.getKey(), organizationId, nowMs)))
            .sum();
    return localRate + remoteRate > maxRate;
  }

  private double getReportedRate(int ordererId, int organizationId, long nowMs) {
    Report report = reportsByOrderer.get(ordererId);
    return report == null || nowMs - report.arrivalTimeMs() >= REPORT_LIFETIME_MS
        ? 0
        : report.ratesByOrganization().getOrDefault(organizationId, 0L);
  }
}
