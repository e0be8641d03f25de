package org.wuhollow.system.contracts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

/** Builds, installs and approves contracts as the members of a cluster would. */
public final class ContractDeployment {
  private ContractDeployment() {}

  /** Returns the JAR of the project {@code examples/name}, which it writes to {@code directory}. */
  public static Path buildExample(String name, Path directory) throws IOException {
    Path sources = Path.of("../../examples", name, "src/main");
    String classes = Files.createDirectory(directory.resolve(name + "-classes")).toString();
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", classes));
    try (Stream<Path> files = Files.walk(sources.resolve("java"))) {
      files.filter(Files::isRegularFile).map(Path::toString).forEach(arguments::add);
    }
    runTool("javac", arguments);
    Path jarFile = directory.resolve(name + ".jar");
    String resources = sources.resolve("resources").toString();
    runTool("jar", List.of("cf", jarFile.toString(), "-C", classes, ".", "-C", resources, "."));
    return jarFile;
  }

  public static void installJar(TestCluster cluster, Path jarFile) throws IOException {
    for (String name : cluster.getDirectory().listNodeNames()) {
      NodeDirectory node = cluster.getDirectory().getNode(name);
      if (node.loadSettings().role() == NodeRole.PEER) {
        installJar(node, jarFile);
      }
    }
  }

  static void installJar(NodeDirectory peer, Path jarFile) {
    CommandResult.runCommand(
            List.of("contract", "install", jarFile.toString(), "--dir", peer.path().toString()))
        .assertSuccess();
  }

  /** The first of {@code signers} proposes and submits the update. */
  public static void approveJar(TestCluster cluster, Path jarFile, Collection<String> signers) {
    String proposer = signers.iterator().next();
    String proposal = jarFile + ".proposal";
    cluster
        .runCommand(
            "config propose contract --as " + proposer, jarFile.toString(), "--out", proposal)
        .assertSuccess();
    for (String organization : signers) {
      cluster.runCommand("config sign --as " + organization, proposal).assertSuccess();
    }
    cluster.runCommand("config submit --as " + proposer, proposal).assertSuccess();
  }

  private static void runTool(String name, List<String> arguments) {
    ToolProvider tool = ToolProvider.findFirst(name).orElseThrow();
    assertThat(tool.run(System.out, System.err, arguments.toArray(String[]::new))).isZero();
  }
}
