package org.wuhollow.cli.command;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.governance.ClusterUpgrade;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description =
        "Creates the network if the directory is new, starts one process per node, and returns"
            + " when all are ready.")
final class ClusterUpCommand implements Callable<Integer> {
  @Mixin private ClusterOption clusterOption = new ClusterOption();
  @Mixin private NetworkOptions networkOptions = new NetworkOptions();
  @Mixin private Output output = new Output();

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "How long to wait for readiness (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 1800;

  @Option(
      names = "--no-activation",
      description =
          "Keep the rules and contracts of a cluster of the previous release, so that it can go back to that release.")
  private boolean skipsActivation;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = clusterOption.getDirectory();
    if (directory.hasGenesis()) {
      networkOptions.checkMatches(directory.loadGenesisConfiguration());
      networkOptions.checkPreload(directory, output::printProgress);
      output.printProgress("Using the existing network, data and settings in " + directory.path());
      ClusterUpgrade.renewAmbiguousCertificates(directory, output::printProgress);
    } else {
      NetworkSpecification specification =
          networkOptions.createSpecification(output::printProgress);
      output.printProgress("Creating a network in " + directory.path());
      networkOptions.preloadReferences(
          UsageException.callWithArguments(
              () -> NetworkGenerator.generate(directory.path(), specification)));
    }
    LocalCluster cluster = clusterOption.openCluster();
    cluster.requireNoRemoteCopy(cluster.listNodeNames());
    cluster.startAll(Duration.ofSeconds(timeoutSeconds), output::printProgress);
    if (!skipsActivation) {
      ClusterUpgrade.activateRelease(directory, output::printProgress);
    }
    ClusterStatusCommand.printStatus(output, cluster.fetchStatus());
    return ExitCodes.SUCCESS;
  }
}
