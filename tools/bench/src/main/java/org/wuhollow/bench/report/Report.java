package org.wuhollow.bench.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.wuhollow.bench.BenchException;

/** The result of a run. Its file holds the summary and the statistics that produced it. */
public record Report(RunDescription run, RunStatistics statistics) {
  static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  private static final int FORMAT_VERSION = 1;

  public ObjectNode toJson() {
    ObjectNode json = ReportSummary.summarize(this);
    json.put("format_version", FORMAT_VERSION);
    json.set("statistics", statistics.toJson());
    return json;
  }

  public void writeFile(Path file) throws IOException {
    Files.writeString(file, toJson().toPrettyString() + "\n");
  }

  public static Report readFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new BenchException("report " + file + " is not a file; bench --report writes one");
    }
    try {
      JsonNode json = MAPPER.readTree(file.toFile());
      if (json.required("format_version").asInt() != FORMAT_VERSION) {
        throw new IllegalArgumentException("format_version is not " + FORMAT_VERSION);
      }
      var statistics = new RunStatistics();
      statistics.addJson(json.required("statistics"));
      return new Report(MAPPER.treeToValue(json.required("run"), RunDescription.class), statistics);
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new BenchException(file + " is not a report of wuhollow bench: " + e.getMessage(), e);
    }
  }

  public static List<Report> readFiles(List<Path> files) throws IOException {
    List<Report> reports = new ArrayList<>();
    for (Path file : files) {
      reports.add(readFile(file));
    }
    return reports;
  }

  /** Adds up the reports that several load hosts wrote for one run. */
  public static Report mergeReports(List<Report> parts) throws IOException {
    RunDescription first = parts.getFirst().run;
    var statistics = new RunStatistics();
    Set<String> organizations = new TreeSet<>();
    for (Report part : parts) {
      checkSameRun(first, part.run);
      if (!part.statistics
          .getAffectedOrganizations()
          .equals(parts.getFirst().statistics.getAffectedOrganizations())) {
        throw new BenchException("the reports differ in --affected; give all parts the same list");
      }
      for (String organization : part.run.organizations()) {
        if (!organizations.add(organization)) {
          throw new BenchException(
              "two reports hold organization " + organization + "; name each part of a run once");
        }
      }
      statistics.addJson(part.statistics.toJson());
    }
    var run =
        new RunDescription(
            first.networkId(),
            first.workload(),
            first.workloadDigest(),
            first.rateScale(),
            first.timeScale(),
            first.preloadedKeys(),
            first.startTimeMs(),
            parts.stream().mapToDouble(part -> part.run.measuredS()).max().orElseThrow(),
            parts.stream().mapToInt(part -> part.run.sdkInstances()).sum(),
            parts.stream().anyMatch(part -> part.run.interrupted()),
            first.networkOrganizations(),
            List.copyOf(organizations));
    return new Report(run, statistics);
  }

  private static void checkSameRun(RunDescription first, RunDescription other) {
    if (!first.networkId().equals(other.networkId())
        || !first.workloadDigest().equals(other.workloadDigest())
        || first.startTimeMs() != other.startTimeMs()) {
      throw new BenchException(
          "the reports of %s and %s are from different runs; give all parts the same network,"
                  .formatted(first.organizations(), other.organizations())
              + " --workload, --rate-scale, --time-scale and --start-at");
    }
  }
}
