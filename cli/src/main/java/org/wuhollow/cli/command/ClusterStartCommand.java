package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.wuhollow.cli.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Starts nodes, and returns once their processes run.")
final class ClusterStartCommand implements Callable<Integer> {
  @Mixin private ClusterOption clusterOption = new ClusterOption();
  @Mixin private Output output = new Output();

  @Parameters(paramLabel = "NODE", arity = "1..*", description = "Names from 'cluster status'.")
  private List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = clusterOption.openClusterWithNodes(names);
    cluster.requireNoRemoteCopy(names);
    cluster.startNodes(names);
    ClusterStatusCommand.printStatus(output, cluster.fetchStatus(names));
    return ExitCodes.SUCCESS;
  }
}
