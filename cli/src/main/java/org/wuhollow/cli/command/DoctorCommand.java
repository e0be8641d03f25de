package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.wuhollow.cli.doctor.DirectoryDoctor;
import org.wuhollow.cli.doctor.Finding;
import org.wuhollow.cli.doctor.Finding.Severity;
import org.wuhollow.cli.doctor.NetworkDoctor;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.FailureText;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.transport.OrganizationDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "doctor",
    description = "Checks ports, genesis, clocks, disks, certificates and placement.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class DoctorCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "A node's, an organization's or a cluster's directory.")
  private Path path;

  @Option(
      names = "--min-free-percent",
      paramLabel = "P",
      description = "Warn below this free disk space (default: ${DEFAULT-VALUE}).")
  private int minFreePercent = 15;

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "Timeout of a call (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 10;

  private final List<Finding> findings = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    NodeDirectory node = NodeDirectory.ofProcess(path);
    if (Files.exists(node.getSettingsFile())) {
      findings.addAll(DirectoryDoctor.checkNode(node, minFreePercent));
      checkNetwork(node.path(), List.of(), node.getCredentialFile());
    } else {
      checkNodesAndOrganizations();
    }
    List<String> lines = new ArrayList<>();
    findings.stream()
        .filter(finding -> finding.severity() != Severity.OK)
        .map(Finding::formatLine)
        .forEach(lines::add);
    long errorCount = countFindings(Severity.ERROR);
    lines.add(
        String.format(
            Locale.ROOT,
            "Checks passed: %d, warnings: %d, errors: %d",
            countFindings(Severity.OK),
            countFindings(Severity.WARNING),
            errorCount));
    output.printResult(Map.of("findings", findings), String.join(System.lineSeparator(), lines));
    return errorCount == 0 ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private void checkNodesAndOrganizations() throws IOException {
    var cluster = new ClusterDirectory(path);
    List<OrganizationDirectory> organizations = new ArrayList<>();
    if (Files.isDirectory(path.resolve("keys"))) {
      organizations.add(OrganizationDirectory.load(path));
    } else if (cluster.hasGenesis()) {
      for (String name : cluster.listOrganizationNames()) {
        organizations.add(cluster.loadOrganization(name));
      }
    }
    if (organizations.isEmpty()) {
      throw new IllegalArgumentException(
          path + " is not a node's, an organization's or a cluster's directory");
    }
    List<NodeDirectory> localNodes =
        Files.isDirectory(cluster.getNodesDirectory())
            ? cluster.listNodeNames().stream().map(cluster::getNode).toList()
            : List.of();
    for (NodeDirectory node : localNodes) {
      findings.addAll(DirectoryDoctor.checkNode(node, minFreePercent));
    }
    for (OrganizationDirectory organization : organizations) {
      findings.add(
          DirectoryDoctor.checkCredential(
              organization.getPath().toString(), organization.getCredentialFile()));
    }
    checkNetwork(
        organizations.getFirst().getPath(),
        localNodes,
        organizations.getFirst().getCredentialFile());
  }

  private void checkNetwork(Path directory, List<NodeDirectory> localNodes, Path credentialFile) {
    try {
      findings.addAll(
          NetworkDoctor.checkNetwork(
              directory, localNodes, credentialFile, SignerOptions.checkTimeout(timeoutSeconds)));
    } catch (IOException e) {
      findings.add(
          new Finding(
              Severity.ERROR,
              directory.toString(),
              "network",
              "no node can be checked: " + FailureText.describeFailure(e)));
    }
  }

  private long countFindings(Severity severity) {
    return findings.stream().filter(finding -> finding.severity() == severity).count();
  }
}
