package org.wuhollow.cli.command;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.csv.DecimalSeparator;
import org.wuhollow.csv.ReportWriter;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.transport.FileModes;
import org.wuhollow.transport.PublicFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Writes all pages of a grain report to a CSV file.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ExportCommand implements Callable<Integer> {
  private static final int PAGE_ROW_COUNT = 1000;

  private record Summary(String file, long rowCount, long height) {}

  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;
  @Mixin private ReportOptions reportOptions;
  @Mixin private Output output;

  @Parameters(
      index = "0",
      paramLabel = "REPORT",
      description =
          "Any report of the grain contract, such as holdings, accounts or daily_position.")
  private String report;

  @Parameters(index = "1..*", paramLabel = "name=value", description = "Its arguments.")
  private List<String> assignments = new ArrayList<>();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "F",
      description = "File to create, or to replace once the export is complete.")
  private Path file;

  @Option(
      names = "--decimal-separator",
      paramLabel = "point|comma",
      description = "With comma, semicolons separate the cells (default: point).")
  private DecimalSeparator decimalSeparator = DecimalSeparator.POINT;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new UsageException("--output " + file + " must be a regular file");
    }
    if (!Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw new UsageException("the directory of --output " + file + " does not exist");
    }
    Path temporaryFile = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
    // A signal ends the JVM without running the finally block.
    temporaryFile.toFile().deleteOnExit();
    Summary summary;
    try {
      // A killed export can have had the same process ID.
      Files.deleteIfExists(temporaryFile);
      try (Writer writer = Files.newBufferedWriter(FileModes.createPrivateFile(temporaryFile))) {
        summary =
            writePages(
                UsageException.callWithArguments(
                    () -> new ReportWriter(report, decimalSeparator, writer)));
      }
      FileModes.copyOwnerAndMode(file, temporaryFile);
      PublicFiles.forceToDisk(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      PublicFiles.forceToDisk(file.toAbsolutePath().resolveSibling(""));
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    output.printResult(
        summary,
        String.format(
            Locale.ROOT,
            "Wrote %d rows at height %d to %s",
            summary.rowCount(),
            summary.height(),
            file));
    return ExitCodes.SUCCESS;
  }

  private Summary writePages(ReportWriter writer) throws IOException {
    ReportQuery query =
        UsageException.callWithArguments(
            () ->
                reportOptions
                    .createQuery(GrainContract.NAME, report, assignments)
                    .withRowLimit(PAGE_ROW_COUNT));
    long rowCount = 0;
    ReportPage page;
    try (LedgerReader reader = clientOptions.openReader(identityOption)) {
      do {
        ReportQuery pageQuery = query;
        page =
            UsageException.readWithArguments(
                () -> reader.runReport(pageQuery, output::printPeriodicProgress));
        rowCount += writer.writePage(Output.JSON.readTree(page.json()));
        output.printPeriodicProgress("Exported " + rowCount + " rows");
        query = query.withCursor(page.nextCursor());
      } while (!page.isLast());
    }
    return new Summary(file.toString(), rowCount, page.height());
  }
}
