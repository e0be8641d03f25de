package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.wuhollow.peer.benchmark.ValidationBenchmark;
import org.wuhollow.peer.benchmark.ValidationOptions;
import org.wuhollow.peer.benchmark.ValidationReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "validate",
    description = "Times one peer validating and committing the blocks that it has stored.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class BenchValidateCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "N",
      description = "Node directory of a peer that holds all blocks. It is only read.")
  private Path peerDirectory;

  @Option(
      names = "--scratch",
      required = true,
      paramLabel = "S",
      description = "New directory for a second copy of the ledger. It is deleted at the end.")
  private Path scratchDirectory;

  @Option(
      names = "--warmup",
      paramLabel = "N",
      description = "Transactions before the timed part (default: ${DEFAULT-VALUE}).")
  private long warmupTransactions = 500_000;

  @Option(
      names = "--transactions",
      paramLabel = "N",
      description = "Stop after this many, the warm-up included (default: all).")
  private long maxTransactions = Long.MAX_VALUE;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Submit R transactions a second, to measure latency (default: no limit).")
  private long rate;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var options =
        UsageException.callWithArguments(
            () ->
                new ValidationOptions(
                    peerDirectory, scratchDirectory, warmupTransactions, maxTransactions, rate));
    ValidationReport report = new ValidationBenchmark(options, output::printProgress).run();
    List<List<String>> rows = new ArrayList<>();
    addRows("", Output.JSON.valueToTree(report), rows);
    output.printResult(report, Output.formatTable(rows));
    return ExitCodes.SUCCESS;
  }

  private static void addRows(String name, JsonNode value, List<List<String>> rows) {
    if (value.isObject()) {
      String prefix = name.isEmpty() ? "" : name + ".";
      value.properties().forEach(field -> addRows(prefix + field.getKey(), field.getValue(), rows));
    } else if (value.isFloatingPointNumber()) {
      rows.add(List.of(name, String.format(Locale.ROOT, "%.2f", value.doubleValue())));
    } else {
      rows.add(List.of(name, value.asText()));
    }
  }
}
