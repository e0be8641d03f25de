package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.report.HtmlReport;
import org.wuhollow.bench.report.Report;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "plot",
    description = "Plots each report over time and, for several, latency versus load.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class BenchPlotCommand implements Callable<Integer> {
  @Option(names = "--html", paramLabel = "R.html", description = "Write one self-contained page.")
  private @Nullable Path htmlFile;

  @Option(names = "--svg-dir", paramLabel = "DIR", description = "Write one SVG file per plot.")
  private @Nullable Path svgDirectory;

  @Parameters(paramLabel = "R.json", arity = "1..*", description = "One report per run.")
  private List<Path> reportFiles;

  @Override
  public Integer call() throws IOException {
    if (htmlFile == null && svgDirectory == null) {
      throw new UsageException("name the output with --html or --svg-dir");
    }
    if (htmlFile != null && htmlFile.toString().endsWith(".json")) {
      throw new UsageException("--html names the page to write, not " + htmlFile);
    }
    var page = new HtmlReport(Report.readFiles(reportFiles));
    if (htmlFile != null) {
      Files.writeString(htmlFile, page.renderHtml());
    }
    if (svgDirectory != null) {
      page.writeSvgFiles(svgDirectory);
    }
    return ExitCodes.SUCCESS;
  }
}
