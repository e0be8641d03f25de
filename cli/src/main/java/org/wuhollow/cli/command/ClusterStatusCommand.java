package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.wuhollow.cli.cluster.NodeReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Shows the state and height of every node.")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final int HASH_PREFIX_LENGTH = 12;

  @Mixin private ClusterOption clusterOption = new ClusterOption();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    printStatus(output, clusterOption.openCluster().fetchStatusFromAnyHost());
    return ExitCodes.SUCCESS;
  }

  static void printStatus(Output output, List<NodeReport> reports) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "NAME", "ORGANIZATION", "STATE", "PID", "HEIGHT", "COMMIT HASH", "RELEASE", "NOTE"));
    for (NodeReport report : reports) {
      String hash = report.commitHash();
      rows.add(
          List.of(
              report.name(),
              report.organization(),
              report.state().name().toLowerCase(Locale.ROOT),
              Objects.toString(report.pid(), "-"),
              Objects.toString(report.height(), "-"),
              hash == null ? "-" : hash.substring(0, Math.min(hash.length(), HASH_PREFIX_LENGTH)),
              Objects.toString(report.release(), "-"),
              formatNote(report)));
    }
    output.printResult(Map.of("nodes", reports), Output.formatTable(rows));
  }

  private static String formatNote(NodeReport report) {
    if (report.isRemote() && report.details().isEmpty()) {
      return "runs from another directory";
    }
    if (report.state() == NodeReport.State.RECOVERING) {
      return report.hasResponded() ? report.details().toString() : "does not respond";
    }
    return ((report.leader() ? "leader " : "")
            + report.details().path("certificate_warning").asText()
            + " "
            + report.details().path("encryption_key_warning").asText())
        .strip();
  }
}
