package org.wuhollow.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.bench.BenchException;

class WorkloadParserTest {
  private static final Path WORKLOADS = Path.of("../../workloads");
  private static final String PHASES =
      """
      phases:
        - {duration_s: 60, rate: 1000, end_rate: 12000, warmup: true}
        - {duration_s: 1200, rate: 12000}
      """;

  @Test
  void defaultsEqualTheFieldsOfHarvestPeak() throws IOException {
    assertThat(WorkloadParser.parseText(PHASES))
        .isEqualTo(WorkloadParser.parseFile(WORKLOADS.resolve("harvest-peak.yaml")));
  }

  @Test
  void parsesEveryBundledWorkload() throws IOException {
    try (var files = Files.list(WORKLOADS)) {
      List<Path> paths = files.toList();
      assertThat(paths).hasSizeGreaterThan(3);
      for (Path path : paths) {
        assertThat(WorkloadParser.parseFile(path).getDurationS()).isPositive();
      }
    }
  }

  @Test
  void acceptsByteOrderMarkAndCarriageReturns(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("w.yaml"), "\uFEFF" + PHASES.replace("\n", "\r\n"));
    assertThat(WorkloadParser.parseFile(file)).isEqualTo(WorkloadParser.parseText(PHASES));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sead: 1                         | unknown field sead; the fields are seed
          hot: {keys: 3}                  | unknown field hot.keys
          hot: 3                          | hot must be a mapping
          hot: {fraction: 1.5}            | hot.fraction is 1.5; it must be a number from 0 to 1
          key_count: 1.5                  | key_count is 1.5; it must be an integer from 1
          key_count: 99999999999999999999 | it must be an integer
          key_count:                      | key_count is null
          receipt_zipf: high              | receipt_zipf is "high"
          memo_bytes: {p50: 9, p99: 8}    | memo_bytes.p99 is 8; it must be an integer from 9
          account_count: 1                | a settlement needs 2
          phases: []                      | Duplicate field
          seed: [                         | invalid YAML
          """)
  void namesTheInvalidField(String line, String expectedMessage) {
    assertThatThrownBy(() -> WorkloadParser.parseText(PHASES + line))
        .isInstanceOf(BenchException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "seed: 1", "phases: []", "phases: [{rate: 1}]", "phases: [3]"})
  void requiresCompletePhases(String text) {
    assertThatThrownBy(() -> WorkloadParser.parseText(text)).hasMessageContaining("phases");
  }

  @Test
  void scalesRatesAndDurations() {
    Workload workload =
        WorkloadParser.parseText(PHASES + "reads: {point_rate: 100}\nhot: {shift_interval_s: 60}");
    Workload scaled = workload.scale(0.5, 0.25);
    assertThat(scaled.phases().getFirst()).isEqualTo(new Workload.Phase(15, 500, 6000, true));
    assertThat(scaled.reads().pointRate()).isEqualTo(50);
    assertThat(scaled.hot().shiftIntervalS()).isEqualTo(15);
    assertThat(scaled.getMeasuredDurationS(20)).isEqualTo(5);
    assertThat(List.of(-1.0, 14.0, 16.0, 316.0))
        .filteredOn(scaled::isMeasuredAt)
        .containsExactly(16.0);
    assertThatThrownBy(() -> workload.scale(0, 1)).hasMessageContaining("--rate-scale");
    assertThatThrownBy(() -> workload.scale(1, Double.NaN)).hasMessageContaining("--time-scale");
  }
}
