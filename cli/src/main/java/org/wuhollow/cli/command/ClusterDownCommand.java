package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.wuhollow.cli.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops all nodes and keeps their data.")
final class ClusterDownCommand implements Callable<Integer> {
  @Mixin private ClusterOption clusterOption = new ClusterOption();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = clusterOption.openCluster();
    List<String> names = cluster.listNodeNames();
    cluster.stopNodes(names);
    output.printResult(
        Map.of("stopped", names),
        String.format(
            Locale.ROOT,
            "All %d nodes are down. Their data stays in %s",
            names.size(),
            cluster.getDirectory().path()));
    return ExitCodes.SUCCESS;
  }
}
