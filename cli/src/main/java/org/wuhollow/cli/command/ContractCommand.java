package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.governance.ConfigurationText;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.peer.contract.ContractProcess;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.transport.UpdatesFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "contract", description = "Inspects contract JARs and installs them on a peer.")
final class ContractCommand {
  @Command(
      name = "inspect",
      description = "Shows a JAR's hash and descriptor. Runs its code in a sandbox.")
  void inspectJar(@Parameters(paramLabel = "JAR") Path jarFile, @Mixin Output output)
      throws IOException {
    String hash = ContractStore.checkJar(jarFile).toHex();
    ContractDescriptor descriptor = ContractProcess.describeJar(jarFile);
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT, "%s version %d, code %s", descriptor.name(), descriptor.version(), hash));
    lines.add("policy " + descriptor.policy());
    descriptor
        .guardRules()
        .forEach(rule -> lines.add("guard_rule " + rule.keyType() + rule.organizationSegments()));
    List<String> functions =
        descriptor.functions().stream()
            .map(
                function ->
                    (function.isQuery() ? "query " : "function ")
                        + function.name()
                        + function.parameterNames())
            .toList();
    lines.addAll(functions);
    output.printResult(
        Map.of(
            "name", descriptor.name(),
            "version", descriptor.version(),
            "code_hash", hash,
            "policy", descriptor.policy(),
            "guard_rules", descriptor.guardRules(),
            "functions", functions),
        lines.stream().map(ConfigurationText::escapeText).collect(Collectors.joining("\n")));
  }

  @Command(
      name = "install",
      description = "Copies a JAR to a peer, which runs it while the configuration has its hash.")
  void installJar(
      @Parameters(paramLabel = "JAR") Path jarFile,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "N",
              description = "The peer's node directory. The peer can be running.")
          Path path,
      @Mixin Output output)
      throws IOException {
    String hash = openStore(path).installJar(jarFile).toHex();
    output.printResult(Map.of("code_hash", hash), "Installed " + hash + " in " + path);
  }

  @Command(name = "list", description = "Compares a peer's JARs with the approved contracts.")
  void listJars(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "N",
              description = "The peer's node directory.")
          Path path,
      @Mixin Output output)
      throws IOException {
    record Entry(String contract, String codeHash, String state) {}
    List<Hash> unusedHashes = new ArrayList<>(openStore(path).listHashes());
    List<Entry> entries = new ArrayList<>();
    for (ContractDefinition contract : UpdatesFile.readConfiguration(path).getContracts()) {
      String name = contract.getName() + " version " + contract.getVersion();
      if (contract.getCodeHash().isEmpty()) {
        entries.add(new Entry(name, "", "bundled"));
      } else {
        Hash hash = Hash.fromBytes(contract.getCodeHash());
        entries.add(
            new Entry(name, hash.toHex(), unusedHashes.remove(hash) ? "installed" : "missing"));
      }
    }
    unusedHashes.forEach(hash -> entries.add(new Entry("", hash.toHex(), "unused")));
    List<List<String>> rows = new ArrayList<>(List.of(List.of("CONTRACT", "STATE", "CODE HASH")));
    entries.forEach(entry -> rows.add(List.of(entry.contract(), entry.state(), entry.codeHash())));
    output.printResult(entries, Output.formatTable(rows));
  }

  private static ContractStore openStore(Path path) throws IOException {
    NodeDirectory directory = new NodeDirectory(path);
    if (directory.loadSettings().role() != NodeRole.PEER) {
      throw new IllegalArgumentException(path + " is an orderer's, and only peers run contracts");
    }
    return new ContractStore(directory);
  }
}
