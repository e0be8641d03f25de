package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.report.HtmlReport;
import org.wuhollow.bench.report.Report;
import org.wuhollow.bench.report.ReportSummary;
import picocli.CommandLine.Option;

/** The options that name the files of a benchmark report. */
final class BenchReportOptions {
  @Option(names = "--report", paramLabel = "R.json", description = "Write the JSON report.")
  private @Nullable Path reportFile;

  @Option(names = "--html", paramLabel = "R.html", description = "Write a page with plots.")
  private @Nullable Path htmlFile;

  /** Fails before a run, not after it, if a file cannot be written or has two uses. */
  void checkWritable(Path inputFile, @Nullable Path historyFile) throws IOException {
    Set<Path> usedFiles = new HashSet<>(Set.of(inputFile.toAbsolutePath().normalize()));
    checkFile(reportFile, usedFiles);
    checkFile(htmlFile, usedFiles);
    checkFile(historyFile, usedFiles);
  }

  private static void checkFile(@Nullable Path file, Set<Path> usedFiles) throws IOException {
    if (file == null) {
      return;
    }
    Path absolute = file.toAbsolutePath().normalize();
    Path directory = absolute.getParent();
    if (!usedFiles.add(absolute)) {
      throw new IOException(file + " is named twice; give each option its own file");
    }
    if (directory == null || Files.isDirectory(absolute)) {
      throw new IOException(file + " is a directory; name a file");
    }
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
    }
    if (!Files.isWritable(Files.exists(absolute) ? absolute : directory)) {
      throw new IOException("no permission to write " + file);
    }
  }

  void publishReport(Report report, Output output) throws IOException {
    output.printResult(
        ReportSummary.summarize(report), ReportSummary.formatText(report).stripTrailing());
    if (reportFile != null) {
      report.writeFile(reportFile);
    }
    if (htmlFile != null) {
      Files.writeString(htmlFile, new HtmlReport(List.of(report)).renderHtml());
    }
  }
}
