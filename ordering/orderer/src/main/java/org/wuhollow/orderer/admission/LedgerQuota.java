package org.wuhollow.orderer.admission;

import java.util.ArrayList;
import java.util.Comparator;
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
 * admit. The highest f reports are ignored, so liars cannot use up a member's quota.
 */
public final class LedgerQuota {
  private static final long TIME_CONSTANT_MS = 2_000;
  private static final long REPORT_LIFETIME_MS = 2_000;

  private record Report(Map<Integer, Long> ratesByOrganization, long arrivalTimeMs) {}

  private final Map<Integer, DecayingRate> ratesByOrganization = new TreeMap<>();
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
    if (localRate <= maxRate / configuration.getOrderers().size()) {
      return false;
    }
    double remoteRate =
        reportsByOrderer.values().stream()
            .filter(report -> nowMs - report.arrivalTimeMs() < REPORT_LIFETIME_MS)
            .map(report -> report.ratesByOrganization().getOrDefault(organizationId, 0L))
            .sorted(Comparator.reverseOrder())
            .skip(configuration.getHeaderSignatureThreshold() - 1L)
            .mapToDouble(Long::doubleValue)
            .sum();
    return localRate + remoteRate > maxRate;
  }
}
