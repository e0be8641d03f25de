package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.history.HistoryChecker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description =
        "Re-validates the stored ledgers, compares all peers, and checks the grain invariants.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class AuditCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Directory of a cluster or of one peer, running or stopped, or a backup.")
  private Path directory;

  @Option(
      names = "--summary",
      paramLabel = "F",
      description = "Also compare the peers in this summary from another host. Repeatable.")
  private List<Path> summaryFiles = new ArrayList<>();

  @Option(
      names = "--write-summary",
      paramLabel = "F",
      description = "Instead of auditing, write a summary of this host's peers for --summary.")
  private @Nullable Path summaryOutputFile;

  @Option(
      names = "--history",
      paramLabel = "H",
      arity = "1..*",
      description = "Also check what clients saw, as bench --history recorded it. Repeatable.")
  private List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--checkpoint",
      paramLabel = "C",
      description =
          "Continue from the checkpoint in this directory, if it has one, and write a new one if the audit passes.")
  private @Nullable Path checkpointDirectory;

  @Option(
      names = "--keys",
      paramLabel = "B",
      description = "Also decrypt with the keys in this key backup. Repeatable.")
  private List<Path> keyDirectories = new ArrayList<>();

  @Option(
      names = "--write-amounts",
      paramLabel = "F",
      description = "Write the decrypted amounts and balances to this new file, as lines of JSON.")
  private @Nullable Path amountsFile;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (summaryOutputFile != null) {
      if (!summaryFiles.isEmpty()
          || !historyFiles.isEmpty()
          || checkpointDirectory != null
          || !keyDirectories.isEmpty()
          || amountsFile != null) {
        throw new UsageException(
            "--write-summary audits nothing; omit --checkpoint, --summary, --history, --keys and --write-amounts");
      }
      Auditor.writeSummary(directory, summaryOutputFile);
      output.printResult(
          Output.JSON.createObjectNode().put("summary", summaryOutputFile.toString()),
          "Wrote " + summaryOutputFile);
      return ExitCodes.SUCCESS;
    }
    AuditReport report =
        Auditor.audit(
            AuditOptions.of(directory)
                .withSummaryFiles(summaryFiles)
                .withCheckpointDirectory(checkpointDirectory)
                .withKeyDirectories(keyDirectories)
                .withAmountsFile(amountsFile)
                .withObservers(loadHistories())
                .withProgress(output::printProgress));
    output.printResult(report, report.formatText());
    if (!report.isPassed()) {
      output.printProgress("error: the audit failed: " + report.failures().getFirst());
      return ExitCodes.FAILURE;
    }
    return ExitCodes.SUCCESS;
  }

  private List<AuditObserver> loadHistories() throws IOException {
    return historyFiles.isEmpty()
        ? List.of()
        : List.of(HistoryChecker.startLoading(directory, historyFiles, output::printProgress));
  }
}
