package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.wuhollow.cli.cluster.HostsFile;
import org.wuhollow.cli.doctor.Finding;
import org.wuhollow.cli.doctor.PlacementDoctor;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.node.generator.NodeAddress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description =
        "Creates a network for real hosts, with one self-contained directory per node and per"
            + " organization. Starts nothing.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ClusterInitCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7050;

  @Mixin private ClusterOption clusterOption;
  @Mixin private NetworkOptions networkOptions;
  @Mixin private Output output;

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "F",
      description =
          "File with one HOST[:PORT] [SITE] per line, for the orderers and then each organization's"
              + " peers. With fewer lines than nodes, the list repeats.")
  private Path hostsFile;

  @Option(
      names = "--place-by-site",
      description =
          "Ignore the order of the lines, and spread the orderers and each organization's peers over"
              + " the sites, so that the network survives the loss of one.")
  private boolean placesBySite;

  private record Placement(String name, String host, int port, String site, String directory) {}

  @Override
  public Integer call() throws IOException {
    NetworkSpecification specification = networkOptions.createSpecification(output::printProgress);
    int basePort = networkOptions.getBasePort(DEFAULT_PORT);
    Map<String, NodeAddress> addresses =
        placesBySite
            ? UsageException.callWithArguments(
                () -> HostsFile.assignAddressesBySite(hostsFile, specification, basePort))
            : HostsFile.assignAddresses(hostsFile, specification.getNodeNames(), basePort);
    ClusterDirectory directory =
        UsageException.callWithArguments(
            () ->
                NetworkGenerator.generate(
                    clusterOption.getDirectory().path(), specification.setAddresses(addresses)));
    NetworkConfiguration genesis = directory.loadGenesisConfiguration();
    List<Placement> placements = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "ADDRESS", "SITE", "DIRECTORY"));
    addresses.forEach(
        (name, address) -> {
          String path = directory.getNode(name).path().toString();
          String site = Objects.requireNonNull(genesis.findNode(name)).getSite();
          placements.add(new Placement(name, address.host(), address.port(), site, path));
          rows.add(List.of(name, address.host() + ":" + address.port(), site, path));
        });
    output.printResult(Map.of("nodes", placements), Output.formatTable(rows));
    PlacementDoctor.checkPlacement(genesis).stream()
        .filter(finding -> finding.severity() != Finding.Severity.OK)
        .forEach(finding -> output.printProgress(finding.formatLine()));
    output.printProgress(
        "Copy each directory to its host, and run 'wuhollow orderer --dir N' or 'wuhollow peer --dir N' there.");
    return ExitCodes.SUCCESS;
  }
}
