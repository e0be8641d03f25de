package org.wuhollow.bench.report;

import static org.wuhollow.bench.report.SvgChart.escapeText;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.bench.report.SvgChart.Line;
import org.wuhollow.bench.report.SvgChart.Point;

/** Renders reports as one self-contained page, or as one SVG file per plot. */
public final class HtmlReport {
  private static final String HEAD =
      """
      <!DOCTYPE html>
      <html lang="en"><head><meta charset="utf-8"><title>Wuhollow benchmark</title>
      <meta name="viewport" content="width=device-width">
      <style>
      body { font-family: sans-serif; max-width: 60em; margin: 2em auto; padding: 0 1em }
      table { border-collapse: collapse }
      th, td { border-bottom: 1px solid #ddd; padding: .25em .75em; text-align: left }
      </style></head><body>
      <h1>Wuhollow benchmark</h1>
      <p>A refused or unresolved operation counts as infinitely slow. Such a percentile is a cross
      at the top of a plot, and null in a table.</p>
      """;

  private final List<JsonNode> summaries;

  public HtmlReport(List<Report> reports) {
    summaries = reports.stream().<JsonNode>map(ReportSummary::summarize).toList();
  }

  public String renderHtml() {
    var html = new StringBuilder(HEAD);
    if (summaries.size() > 1) {
      html.append(plotLatencyVersusLoad()).append(plotGoodputVersusLoad());
    }
    for (JsonNode summary : summaries) {
      JsonNode run = summary.path("run");
      html.append("<h2>")
          .append(escapeText(run.path("workload").asText()))
          .append(", ")
          .append(Instant.ofEpochMilli(run.path("start_time_ms").asLong()))
          .append("</h2>\n")
          .append(plotGoodput(summary))
          .append(plotLatency(summary));
      appendFields(html, "Summary", summary);
      appendFields(html, "Stages", ReportSummary.flattenStages(summary.path("stages")));
      appendTable(html, "Organizations", summary.path("organizations"));
      appendTable(html, "Functions", summary.path("functions"));
      appendFields(html, "Failure reasons", summary.path("failure_reasons"));
      appendFields(html, "Run", run);
    }
    return html.append("</body></html>\n").toString();
  }

  public void writeSvgFiles(Path outputDirectory) throws IOException {
    Map<String, String> plots = new LinkedHashMap<>();
    if (summaries.size() > 1) {
      plots.put("latency-versus-load", plotLatencyVersusLoad());
      plots.put("goodput-versus-load", plotGoodputVersusLoad());
    }
    for (int i = 0; i < summaries.size(); i++) {
      String suffix = summaries.size() > 1 ? "-" + (i + 1) : "";
      plots.put("goodput" + suffix, plotGoodput(summaries.get(i)));
      plots.put("p99" + suffix, plotLatency(summaries.get(i)));
    }
    Files.createDirectories(outputDirectory);
    for (var plot : plots.entrySet()) {
      Files.writeString(outputDirectory.resolve(plot.getKey() + ".svg"), plot.getValue());
    }
  }

  private static String plotGoodput(JsonNode summary) {
    List<Line> lines =
        List.of(
            createTimeLine(summary, "commits notified", "/notified_commits"),
            createTimeLine(summary, "offered", "/offered"));
    return new SvgChart("Operations per second", "time (s)", lines, false).renderSvg();
  }

  private static String plotLatency(JsonNode summary) {
    List<Line> lines = List.of(createTimeLine(summary, "p99", "/p99_ms"));
    return new SvgChart("Latency (ms)", "arrival time (s)", lines, false).renderSvg();
  }

  private String plotLatencyVersusLoad() {
    List<Line> lines =
        List.of(createLoadLine("p99", "/latency_ms/p99"), createLoadLine("p50", "/latency_ms/p50"));
    return new SvgChart("Latency (ms)", "offered operations per second", lines, true).renderSvg();
  }

  private String plotGoodputVersusLoad() {
    List<Line> lines = List.of(createLoadLine("committed per second", "/goodput_tps"));
    return new SvgChart("Goodput", "offered operations per second", lines, true).renderSvg();
  }

  private static Line createTimeLine(JsonNode summary, String label, String yPointer) {
    return createLine(label, summary.path("windows").valueStream().toList(), "/start_s", yPointer);
  }

  private Line createLoadLine(String label, String yPointer) {
    return createLine(label, summaries, "/offered_tps", yPointer);
  }

  private static Line createLine(
      String label, List<JsonNode> rows, String xPointer, String yPointer) {
    return new Line(
        label,
        rows.stream()
            .map(row -> new Point(readNumber(row, xPointer), readNumber(row, yPointer)))
            .sorted(Comparator.comparingDouble(Point::x))
            .toList());
  }

  private static double readNumber(JsonNode row, String pointer) {
    return row.at(pointer).asDouble(Double.POSITIVE_INFINITY);
  }

  private static void appendFields(StringBuilder html, String heading, JsonNode fields) {
    if (fields.isEmpty()) {
      return;
    }
    html.append("<h3>").append(heading).append("</h3>\n<table>\n");
    for (var field : fields.properties()) {
      String name = field.getKey();
      if (!List.of(
              "organizations", "functions", "failure_reasons", "run", "windows", "phases", "stages")
          .contains(name)) {
        appendRow(html, "td", name, List.of(ReportSummary.format(field.getValue())));
      }
    }
    html.append("</table>\n");
  }

  private static void appendTable(StringBuilder html, String heading, JsonNode rows) {
    if (rows.isEmpty()) {
      return;
    }
    html.append("<h3>").append(heading).append("</h3>\n<table>\n");
    appendRow(
        html, "th", "", rows.values().next().propertyStream().map(Map.Entry::getKey).toList());
    for (var row : rows.properties()) {
      appendRow(
          html, "td", row.getKey(), row.getValue().valueStream().map(JsonNode::asText).toList());
    }
    html.append("</table>\n");
  }

  private static void appendRow(StringBuilder html, String tag, String name, List<String> cells) {
    html.append("<tr><th>").append(escapeText(name)).append("</th>");
    cells.forEach(cell -> html.append("<%s>%s</%s>".formatted(tag, escapeText(cell), tag)));
    html.append("</tr>\n");
  }
}
