package org.wuhollow.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.bench.report.RunStatistics.Series;
import org.wuhollow.client.OperationTrace;

class ReportTest {
  @TempDir Path directory;

  private static Report createReport(String organization, long startTimeMs) {
    var run =
        new RunDescription(
            "n", "<w>", "d", 1, 1, 100, startTimeMs, 10, 1, false, 2, List.of(organization));
    return new Report(run, new RunStatistics());
  }

  private static void recordWrites(Report report, Outcome outcome, int count, long latencyMs) {
    RunStatistics statistics = report.statistics();
    for (Tally tally :
        List.of(statistics.getTally(Series.WRITES), statistics.getWindow(0).arrivals)) {
      for (int i = 0; i < count; i++) {
        tally.recordOffer();
        tally.recordOutcome(outcome, latencyMs * 1_000_000, 1);
      }
    }
  }

  @Test
  void refusalsAreInfinitelySlowAndRejectionsAreLeftOut() {
    Report report = createReport("a", 0);
    recordWrites(report, Outcome.COMMITTED, 990, 20);
    recordWrites(report, Outcome.REJECTED, 500, 9000);
    recordWrites(report, Outcome.RACE_LOST, 500, 9000);
    recordWrites(report, Outcome.REFUSED, 10, 1);
    JsonNode json = report.toJson();
    assertThat(json.at("/latency_ms/p99").asDouble()).isCloseTo(20, within(0.1));
    assertThat(json.at("/latency_ms/p999").isNull()).isTrue();
    assertThat(json.at("/latency_ms/max").isNull()).isTrue();
    assertThat(json.at("/goodput_tps").asDouble()).isEqualTo(99);

    report.statistics().getTally(Series.WRITES).recordOffer();
    json = report.toJson();
    assertThat(json.at("/unresolved").asLong()).isEqualTo(1);
    assertThat(json.at("/latency_ms/p99").isNull()).isTrue();
    assertThat(json.at("/admitted_p99_ms").asDouble()).isCloseTo(20, within(0.1));
  }

  @Test
  void hasEverySpecifiedField() {
    Report report = createReport("a", 0);
    recordWrites(report, Outcome.COMMITTED, 1, 1);
    JsonNode json = report.toJson();
    String pointers =
        """
        offered committed rejected refused unresolved race_losers goodput_tps latency_ms/p50
        latency_ms/p99 latency_ms/p999 latency_ms/max hot/offered hot/committed
        hot/attempts_per_commit hot/p99_ms exact/offered exact/committed exact/p99_ms reads/offered
        reads/answered reads/point_p99_ms reads/range_p99_ms ledger_bytes_per_transaction
        peer_cpu_us_per_transaction max_peer_lag_ms windows/0/start_s windows/0/offered
        windows/0/committed windows/0/p99_ms""";
    assertThat(pointers.split("\\s")).noneMatch(pointer -> json.at("/" + pointer).isMissingNode());
  }

  @Test
  void mergesHistogramsAndNotPercentiles() throws IOException {
    Report fast = createReport("a", 0);
    recordWrites(fast, Outcome.COMMITTED, 995, 10);
    fast.statistics().recordPeerUsage("a-0", new PeerUsage(1000, 400_000, 0.05, 7, 0));
    Report slow = createReport("b", 0);
    recordWrites(slow, Outcome.COMMITTED, 5, 800);
    slow.statistics().recordPeerUsage("b-0", new PeerUsage(1000, 400_000, 0.07, 90, 0));
    slow.writeFile(directory.resolve("b.json"));

    JsonNode json =
        Report.mergeReports(List.of(fast, Report.readFile(directory.resolve("b.json")))).toJson();
    assertThat(json.at("/committed").asLong()).isEqualTo(1000);
    assertThat(json.at("/windows/0/p99_ms").asDouble()).isCloseTo(10, within(0.1));
    assertThat(json.at("/latency_ms/p999").asDouble()).isCloseTo(800, within(1.0));
    assertThat(json.at("/ledger_bytes_per_transaction").asDouble()).isEqualTo(400);
    assertThat(json.at("/peer_cpu_us_per_transaction").asDouble()).isEqualTo(60);
    assertThat(json.at("/max_peer_lag_ms").asDouble()).isEqualTo(90);
  }

  @Test
  void reportsTheWorstFiveSecondsAndTheWorstSmallOrganizationOfEachPhase() {
    Report report = createReport("a", 0);
    RunStatistics statistics = report.statistics();
    statistics.getPhase(0).durationS = 1;
    recordWrites(report, Outcome.COMMITTED, 1, 9_000);
    PhaseStatistics phase = statistics.getPhase(1);
    phase.durationS = 10;
    for (int index = 0; index < 1_000; index++) {
      long latencyMs = index < 4 ? 3_000 : index >= 994 ? 700 : 100;
      Outcome outcome = index == 100 ? Outcome.REFUSED : Outcome.COMMITTED;
      Tally organization = phase.getOrganizationTally(index % 100 == 0 ? "small" : "large");
      for (Tally tally :
          List.of(phase.arrivals, organization, statistics.getWindow(1 + index / 100).arrivals)) {
        tally.recordOffer();
        tally.recordOutcome(outcome, latencyMs * 1_000_000, 1);
      }
    }
    JsonNode json = report.toJson().at("/phases/1");
    assertThat(json.get("worst_admitted_p99_ms").asDouble()).isCloseTo(700, within(1.0));
    assertThat(json.get("small_organization_commit_ratio").asDouble()).isEqualTo(0.9);
  }

  @Test
  void mergesPhasesByIndex() throws IOException {
    List<Report> parts = List.of(createReport("a", 0), createReport("b", 0));
    for (Report part : parts) {
      PhaseStatistics phase = part.statistics().getPhase(1);
      phase.durationS = 2;
      phase.notifiedCommitCount = 30;
      phase.recordRefusal(500_000_000);
      phase.getOrganizationTally(part.run().organizations().getFirst()).recordOffer();
    }
    JsonNode json = Report.mergeReports(parts).toJson();
    assertThat(json.at("/phases/0/goodput_tps").asDouble()).isZero();
    assertThat(json.at("/phases/1/goodput_tps").asDouble()).isEqualTo(30);
    assertThat(json.at("/phases/1/refusal_p99_ms").asDouble()).isCloseTo(500, within(1.0));
    assertThat(json.at("/phases/1/organizations/b/offered").asLong()).isEqualTo(1);
  }

  private record EndorsementTrace(int durationMs) implements OperationTrace {
    @Override
    public int getDurationMs(Stage stage) {
      return stage == Stage.ENDORSEMENT ? durationMs : 0;
    }

    @Override
    public int getCount(Event event) {
      return event == Event.HEDGE ? 1 : 0;
    }

    @Override
    public Stage getLongestWaitStage() {
      return Stage.ENDORSEMENT;
    }

    @Override
    public List<String> getLongestWaitNodes() {
      return List.of("c-0");
    }
  }

  @Test
  void mergesStagesOfAllAndOfSlowOperations() throws IOException {
    List<Report> parts = List.of(createReport("a", 0), createReport("b", 0));
    for (Report part : parts) {
      StageStatistics stages = part.statistics().getStages();
      stages.recordTrace(Outcome.COMMITTED, new EndorsementTrace(100), 110_000_000);
      stages.recordTrace(Outcome.COMMITTED, new EndorsementTrace(1_500), 1_530_000_000);
    }
    Report merged = Report.mergeReports(parts);
    JsonNode json = merged.toJson().required("stages");
    assertThat(json.at("/committed/mean_ms/endorsement").asDouble()).isEqualTo(800);
    assertThat(json.at("/committed/mean_ms/generator").asDouble()).isEqualTo(20);
    assertThat(json.at("/committed/events/hedge").asLong()).isEqualTo(4);
    assertThat(json.at("/slow/mean_ms/endorsement").asDouble()).isEqualTo(1_500);
    assertThat(json.at("/slow/longest_waits/endorsement@c-0").asLong()).isEqualTo(2);
    assertThat(ReportSummary.formatText(merged)).contains("endorsement@c-0 2");
    assertThat(new HtmlReport(List.of(merged)).renderHtml()).contains("endorsement@c-0 2");
  }

  @Test
  void findsTheMedianAndTheSlowestPercentAcrossMergedReports() throws IOException {
    Report fast = createReport("a", 0);
    Report slow = createReport("b", 0);
    recordTraces(fast, 490, 50);
    recordTraces(slow, 20, 200);
    recordTraces(slow, 480, 400);
    recordTraces(slow, 6, 600);
    recordTraces(fast, 4, 900);

    JsonNode json = Report.mergeReports(List.of(fast, slow)).toJson().required("stages");

    assertThat(json.at("/median/count").asLong()).isEqualTo(20);
    assertThat(json.at("/median/mean_ms/endorsement").asDouble()).isEqualTo(200);
    assertThat(json.at("/slowest_percent/mean_ms/endorsement").asDouble()).isEqualTo(720);
    assertThat(json.at("/slowest_percent/longest_waits/endorsement@c-0").asLong()).isEqualTo(10);
  }

  private static void recordTraces(Report report, int count, int latencyMs) {
    for (int index = 0; index < count; index++) {
      report
          .statistics()
          .getStages()
          .recordTrace(Outcome.COMMITTED, new EndorsementTrace(latencyMs), latencyMs * 1_000_000L);
    }
  }

  @Test
  void refusesToMergeOtherRunsOrOnePartTwice() throws IOException {
    Report first = createReport("a", 0);
    assertThatThrownBy(() -> Report.mergeReports(List.of(first, createReport("b", 1))))
        .hasMessageContaining("different runs");
    assertThatThrownBy(() -> Report.mergeReports(List.of(first, first)))
        .hasMessageContaining("organization a");
    Path other = Files.writeString(directory.resolve("other.json"), "{}");
    assertThatThrownBy(() -> Report.readFile(other)).hasMessageContaining("is not a report");
  }

  @Test
  void rendersEscapedTextAndWellFormedPlots() throws Exception {
    Report healthy = createReport("a", 0);
    recordWrites(healthy, Outcome.COMMITTED, 10, 5);
    Report overloaded = createReport("a", 1);
    recordWrites(overloaded, Outcome.REFUSED, 50, 5);
    overloaded.statistics().recordReason(Outcome.REFUSED, "<script> at height 17");
    var page = new HtmlReport(List.of(healthy, overloaded));

    assertThat(page.renderHtml())
        .contains("&lt;script&gt; at height #", "&lt;w&gt;")
        .doesNotContain("<script", "NaN", "Infinity");
    page.writeSvgFiles(directory);
    for (String name : List.of("latency-versus-load.svg", "goodput-1.svg", "p99-2.svg")) {
      var parser = DocumentBuilderFactory.newInstance().newDocumentBuilder();
      assertThat(parser.parse(directory.resolve(name).toFile()).getDocumentElement().getTagName())
          .isEqualTo("svg");
    }
  }
}
