package org.wuhollow.cli.command;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.ReportQuery;
import picocli.CommandLine.Option;

/** The options that {@code report} and {@code export} share. */
final class ReportOptions {
  @Option(
      names = "--min-height",
      paramLabel = "H",
      description = "Read a state that includes this block.")
  private long minHeight;

  @Option(names = "--height", paramLabel = "H", description = "Read at exactly this height.")
  private @Nullable Long height;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "Read as of this time, such as 2030-11-30T17:00:00-06:00.")
  private @Nullable String time;

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description =
          "Timeout of a page, which includes building an index (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 300;

  ReportQuery createQuery(String contract, String report, List<String> assignments) {
    ReportQuery query =
        ReportQuery.of(contract, report, CallOptions.parseAssignments(assignments))
            .withMinHeight(minHeight)
            .withTimeout(Duration.ofSeconds(timeoutSeconds));
    ReportQuery positioned = height == null ? query : query.withHeight(height);
    return time == null ? positioned : positioned.withTime(ReportQuery.parseTime("--at", time));
  }
}
