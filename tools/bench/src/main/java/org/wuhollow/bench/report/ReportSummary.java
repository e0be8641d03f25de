package org.wuhollow.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.report.RunStatistics.Counter;
import org.wuhollow.bench.report.RunStatistics.Series;

/** Derives the figures of the JSON report from a run's statistics. */
public final class ReportSummary {
  private static final int OVERLOAD_WINDOW_S = 5;

  /** Classes of {@code stages} that only the report's files show. */
  private static final List<String> PERCENTILE_CLASSES = List.of("median", "slowest_percent");

  private ReportSummary() {}

  public static ObjectNode summarize(Report report) {
    RunStatistics statistics = report.statistics();
    Tally writes = statistics.getTally(Series.WRITES);
    ObjectNode json = putCounts(Report.MAPPER.createObjectNode(), writes);
    double measuredS = report.run().measuredS();
    long timelyCount =
        writes.getCount(Outcome.COMMITTED) - statistics.getCount(Counter.LATE_COMMITS);
    json.put("goodput_tps", divide(timelyCount, measuredS));
    json.putObject("latency_ms")
        .put("p50", writes.getPercentileMs(50))
        .put("p99", writes.getPercentileMs(99))
        .put("p999", writes.getPercentileMs(99.9))
        .put("max", writes.getPercentileMs(100));
    putClass(json.putObject("hot"), statistics.getTally(Series.HOT));
    putClass(json.putObject("exact"), statistics.getTally(Series.EXACT));
    putUnaffected(json, statistics, statistics.getTally(Series.UNAFFECTED));
    putReads(json.putObject("reads"), statistics);
    putPeerFigures(json, statistics.getPeers());
    json.put("offered_tps", divide(writes.getOfferedCount(), measuredS));
    json.put("admitted_p99_ms", writes.getAdmittedPercentileMs(99));
    json.put("refusal_p99_ms", statistics.getTally(Series.REFUSAL_DELAY).getPercentileMs(99));
    json.put("dispatch_p99_ms", statistics.getTally(Series.DISPATCH_DELAY).getPercentileMs(99));
    for (Counter counter : Counter.values()) {
      json.put(RunStatistics.toFieldName(counter), statistics.getCount(counter));
    }
    putClasses(json.putObject("organizations"), statistics.getOrganizations());
    putClasses(json.putObject("functions"), statistics.getFunctions());
    json.set("stages", statistics.getStages().summarize());
    json.set("failure_reasons", Report.MAPPER.valueToTree(statistics.getReasons()));
    json.set("run", Report.MAPPER.valueToTree(report.run()));
    putPhases(json.putArray("phases"), report);
    putWindows(json.putArray("windows"), statistics);
    return json;
  }

  /** Returns the main figures for a terminal. An infinite percentile is shown as null. */
  public static String formatText(Report report) {
    ObjectNode json = summarize(report);
    var text = new StringBuilder();
    for (var field : json.properties()) {
      switch (field.getKey()) {
        case "organizations", "functions", "run", "phases", "windows" -> {}
        case "stages" ->
            flattenStages(json.withObjectProperty("stages").remove(PERCENTILE_CLASSES))
                .properties()
                .forEach(row -> appendField(text, row));
        case "failure_reasons" -> {
          for (var reason : field.getValue().properties()) {
            text.append("%10s  %s%n".formatted(reason.getValue(), reason.getKey()));
          }
        }
        default -> appendField(text, field);
      }
    }
    return text.toString();
  }

  private static void appendField(StringBuilder text, Map.Entry<String, JsonNode> field) {
    text.append("%-29s %s%n".formatted(field.getKey(), format(field.getValue())));
  }

  /** Returns one field per figure of each class of {@code stages} that has operations. */
  static ObjectNode flattenStages(JsonNode stages) {
    ObjectNode rows = Report.MAPPER.createObjectNode();
    for (var tally : stages.properties()) {
      if (tally.getValue().path("count").asLong() > 0) {
        tally
            .getValue()
            .forEachEntry((name, value) -> rows.set(tally.getKey() + "." + name, value));
      }
    }
    return rows;
  }

  static String format(JsonNode value) {
    if (!value.isObject()) {
      return value.asText();
    }
    return String.join(
        ", ", value.propertyStream().map(f -> f.getKey() + " " + f.getValue().asText()).toList());
  }

  private static ObjectNode putCounts(ObjectNode json, Tally tally) {
    return json.put("offered", tally.getOfferedCount())
        .put("committed", tally.getCount(Outcome.COMMITTED))
        .put("rejected", tally.getCount(Outcome.REJECTED))
        .put("refused", tally.getCount(Outcome.REFUSED))
        .put("unresolved", tally.getCount(Outcome.UNRESOLVED))
        .put("race_losers", tally.getCount(Outcome.RACE_LOST));
  }

  private static void putClasses(ObjectNode json, Map<String, Tally> tallies) {
    tallies.forEach((name, tally) -> putClass(json.putObject(name), tally));
  }

  private static void putClass(ObjectNode json, Tally tally) {
    double attempts = divide(tally.getAttemptCount(), tally.getCount(Outcome.COMMITTED));
    putCounts(json, tally)
        .put("attempts_per_commit", attempts)
        .put("p99_ms", tally.getPercentileMs(99));
  }

  private static void putUnaffected(ObjectNode json, RunStatistics statistics, Tally tally) {
    if (!statistics.getAffectedOrganizations().isEmpty()) {
      putClass(json.putObject("unaffected"), tally);
    }
  }

  private static void putReads(ObjectNode json, RunStatistics statistics) {
    Tally point = statistics.getTally(Series.POINT_READS);
    Tally range = statistics.getTally(Series.RANGE_READS);
    json.put("offered", point.getOfferedCount() + range.getOfferedCount())
        .put("answered", point.getCount(Outcome.COMMITTED) + range.getCount(Outcome.COMMITTED))
        .put("point_p99_ms", point.getPercentileMs(99))
        .put("range_p99_ms", range.getPercentileMs(99));
  }

  /** A figure is null if no peer's metrics could be read. */
  private static void putPeerFigures(ObjectNode json, Map<String, PeerUsage> peers) {
    PeerUsage total = peers.values().stream().reduce(PeerUsage.NONE, PeerUsage::add);
    json.put("ledger_bytes_per_transaction", getPerTransaction(total.ledgerBytes(), total));
    json.put("peer_cpu_us_per_transaction", getPerTransaction(total.cpuSeconds() * 1e6, total));
    json.put("max_peer_lag_ms", peers.isEmpty() ? null : Double.valueOf(round(total.maxLagMs())));
    json.put("sampled_peers", peers.size()).put("missed_peer_samples", total.missedSamples());
  }

  private static @Nullable Double getPerTransaction(double amount, PeerUsage total) {
    return total.transactions() == 0 ? null : round(amount / total.transactions());
  }

  private static void putPhases(ArrayNode json, Report report) {
    List<RunStatistics.Window> windows = report.statistics().getWindows();
    double endS = 0;
    for (PhaseStatistics phase : report.statistics().getPhases()) {
      int startIndex = Math.min(windows.size(), (int) Math.round(endS));
      endS += phase.durationS;
      int endIndex = Math.min(windows.size(), (int) Math.round(endS));
      ObjectNode phaseJson = json.addObject();
      putPhase(phaseJson, phase);
      phaseJson
          .put(
              "worst_admitted_p99_ms",
              findWorstAdmittedP99Ms(windows.subList(startIndex, endIndex)))
          .put(
              "small_organization_commit_ratio",
              findMinSmallCommitRatio(phase, report.run().networkOrganizations()));
    }
  }

  /** Returns null if the percentile of any period is infinite. */
  private static @Nullable Double findWorstAdmittedP99Ms(List<RunStatistics.Window> windows) {
    double worstMs = 0;
    for (int start = 0; start < windows.size(); start += OVERLOAD_WINDOW_S) {
      Tally period = new Tally();
      windows
          .subList(start, Math.min(windows.size(), start + OVERLOAD_WINDOW_S))
          .forEach(window -> period.addTally(window.arrivals));
      Double p99Ms = period.getAdmittedPercentileMs(99);
      if (p99Ms == null) {
        return null;
      }
      worstMs = Math.max(worstMs, p99Ms);
    }
    return worstMs;
  }

  /** Returns null if no organization offered less than an equal share of the phase's commits. */
  private static @Nullable Double findMinSmallCommitRatio(
      PhaseStatistics phase, int organizationCount) {
    long committedCount = phase.arrivals.getCount(Outcome.COMMITTED);
    return phase.organizations.values().stream()
        .filter(tally -> tally.getOfferedCount() > 0)
        .filter(tally -> tally.getOfferedCount() * organizationCount < committedCount)
        .map(tally -> divide(tally.getCount(Outcome.COMMITTED), tally.getOfferedCount()))
        .min(Double::compare)
        .orElse(null);
  }

  private static void putPhase(ObjectNode json, PhaseStatistics phase) {
    putCounts(json, phase.arrivals)
        .put("offered_tps", divide(phase.arrivals.getOfferedCount(), phase.durationS))
        .put("goodput_tps", divide(phase.notifiedCommitCount, phase.durationS))
        .put("p50_ms", phase.arrivals.getPercentileMs(50))
        .put("p99_ms", phase.arrivals.getPercentileMs(99))
        .put("admitted_p99_ms", phase.arrivals.getAdmittedPercentileMs(99))
        .put("refusal_p99_ms", phase.refusalDelays.getPercentileMs(99));
    json.set("stages", phase.stages.summarize());
    putClass(json.putObject("hot"), phase.hot);
    putClass(json.putObject("exact"), phase.exact);
    putClasses(json.putObject("organizations"), phase.organizations);
  }

  private static void putWindows(ArrayNode json, RunStatistics statistics) {
    for (RunStatistics.Window window : statistics.getWindows()) {
      int second = json.size();
      ObjectNode windowJson = json.addObject().put("start_s", second);
      putCounts(windowJson, window.arrivals)
          .put("p99_ms", window.arrivals.getPercentileMs(99))
          .put("admitted_p99_ms", window.arrivals.getAdmittedPercentileMs(99))
          .put("notified_commits", window.notifiedCommitCount)
          .set("stage_mean_ms", window.committedStages.summarizeMeans());
      putUnaffected(windowJson, statistics, window.unaffected);
    }
  }

  private static double divide(long count, long divisor) {
    return divide(count, (double) divisor);
  }

  private static double divide(long count, double divisor) {
    return divisor == 0 ? 0 : round(count / divisor);
  }

  private static double round(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
