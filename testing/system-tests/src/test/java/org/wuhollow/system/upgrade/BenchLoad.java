package org.wuhollow.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.wuhollow.system.TestCluster;

/** One half of a workload, sent by the {@code bench} of either release until it is stopped. */
final class BenchLoad implements AutoCloseable {
  static final String WORKLOAD =
      """
      key_count: 20000
      account_count: 100
      client_count: 20
      phases: [{duration_s: 3000, rate: 40}]
      hot: {fraction: 0.1, read_fraction: 0.1}
      duplicate_fraction: 0.1
      reads: {point_rate: 10, range_rate: 1}
      """;

  /** Many calls with their results. */
  private static final int PROGRESS_BYTES = 20_000;

  /** The stop abandons the operations in flight, which on a loaded machine can be this old. */
  private static final int ABANDONED_WINDOW_COUNT = 5;

  private final Path historyFile;
  private final Path reportFile;
  private final BackgroundCommand command;

  /** Writes files whose names start with that of {@code historyFile}. */
  BenchLoad(
      Function<List<String>, ProcessBuilder> launcher,
      TestCluster cluster,
      Path workloadFile,
      int partitionIndex,
      Path historyFile)
      throws IOException {
    this.historyFile = historyFile;
    reportFile = Path.of(historyFile + ".json");
    List<String> arguments =
        List.of(
            "bench",
            "--dir=" + cluster.getDirectory().path(),
            "--workload=" + workloadFile,
            "--partition=" + partitionIndex + "/2",
            "--timeout-s=" + TestCluster.TIMEOUT.toSeconds(),
            "--history=" + historyFile,
            "--report=" + reportFile);
    command = new BackgroundCommand(launcher.apply(arguments), Path.of(historyFile + ".log"));
  }

  String getHistoryPath() {
    return historyFile.toString();
  }

  void waitForProgress() throws Exception {
    long expectedBytes = historyFile.toFile().length() + PROGRESS_BYTES;
    command.waitUntil("the history grows", () -> historyFile.toFile().length() >= expectedBytes);
  }

  /** Ends the run, and asserts that every operation committed that the stop did not abandon. */
  void stopAndAssertCommitted() throws Exception {
    for (int index = 0; index < ABANDONED_WINDOW_COUNT; index++) {
      waitForProgress();
    }
    command.stopProcess();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    System.out.printf(
        "%s: %s committed, latency_ms %s%n",
        historyFile.getFileName(), report.path("committed"), report.path("latency_ms"));
    assertThat(report.path("failure_reasons").fieldNames())
        .toIterable()
        .as("%s", command.readLog())
        .allMatch(reason -> reason.contains("closed"));
    List<JsonNode> windows = report.path("windows").valueStream().toList();
    assertThat(windows.subList(0, windows.size() - ABANDONED_WINDOW_COUNT))
        .as("%s", command.readLog())
        .isNotEmpty()
        .allMatch(window -> window.path("committed").equals(window.path("offered")));
  }

  @Override
  public void close() {
    command.close();
  }
}
