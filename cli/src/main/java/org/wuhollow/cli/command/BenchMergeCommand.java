package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.wuhollow.bench.report.Report;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Adds up the reports that the load hosts of one run wrote.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class BenchMergeCommand implements Callable<Integer> {
  @Mixin private BenchReportOptions reportOptions;
  @Mixin private Output output;

  @Parameters(paramLabel = "PART.json", arity = "1..*", description = "One report per load host.")
  private List<Path> partFiles;

  @Override
  public Integer call() throws IOException {
    for (Path file : partFiles) {
      reportOptions.checkWritable(file, null);
    }
    Report merged = Report.mergeReports(Report.readFiles(partFiles));
    int missingCount = merged.run().networkOrganizations() - merged.run().organizations().size();
    if (missingCount > 0) {
      output.printProgress("warning: the load of " + missingCount + " organizations is in no part");
    }
    reportOptions.publishReport(merged, output);
    return ExitCodes.SUCCESS;
  }
}
