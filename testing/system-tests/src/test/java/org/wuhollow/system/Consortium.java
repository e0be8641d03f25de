package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.node.generator.FreePorts;

/**
 * Members that each have a private directory and a public one, and exchange only copies of the
 * latter.
 */
final class Consortium implements AutoCloseable {

  private final Path root;
  private final Map<String, TestCluster> members = new LinkedHashMap<>();
  private final List<TestCluster> directories = new ArrayList<>();

  private int proposalCount;

  Consortium(Path root) {
    this.root = root;
  }

  String allocateAddress() {
    try {
      return "127.0.0.1:" + FreePorts.findRange(2);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the options for new nodes, each of which is an orderer if its name contains that word.
   */
  String formatNodeOptions(String... nodeNames) {
    return "--set memory_budget_mib=768"
        + Stream.of(nodeNames)
            .map(
                name ->
                    (name.contains("orderer") ? " --orderer " : " --peer ")
                        + name
                        + "="
                        + allocateAddress())
            .collect(Collectors.joining());
  }

  TestCluster getMember(String name) {
    return Objects.requireNonNull(members.get(name), name);
  }

  Path getPrivatePath(String name) {
    return getMember(name).getDirectory().path();
  }

  Path getPublicPath(String name) {
    return getPrivatePath(name).resolveSibling("public");
  }

  /** Runs {@code member init}. The nodes of an earlier directory of the same name keep running. */
  void createMember(String name, String... nodeNames) throws IOException {
    createMemberWithOptions(name, "", nodeNames);
  }

  void createMemberWithOptions(String name, String options, String... nodeNames)
      throws IOException {
    directories.add(new TestCluster(Files.createTempDirectory(root, name).resolve("private")));
    members.put(name, directories.getLast());
    runWithPublicFiles(
            name,
            "member init "
                + name
                + options
                + " --roles trader,warehouse,shipper,bank "
                + formatNodeOptions(nodeNames))
        .assertSuccess();
  }

  CommandResult runWithPublicFiles(String name, String words) {
    return getMember(name).runCommand(words, "--public", getPublicPath(name).toString());
  }

  void sendFiles(String sender, String receiver, String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(getPublicPath(sender), glob)) {
      for (Path file : files) {
        assertThat(new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1))
            .doesNotContain("PRIVATE KEY");
        Files.copy(
            file,
            getPublicPath(receiver).resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  void broadcastFiles(String glob) throws IOException {
    for (String sender : members.keySet()) {
      for (String receiver : members.keySet()) {
        sendFiles(sender, receiver, glob);
      }
    }
  }

  /** Writes the founders' agreement, and exchanges it and their bundles. */
  void agreeOnNetwork(String settings, String openingCalls) throws IOException {
    Path directory = getPublicPath(members.keySet().iterator().next());
    Files.writeString(directory.resolve("network.yaml"), settings);
    Files.writeString(directory.resolve("opening.jsonl"), openingCalls);
    broadcastFiles("*");
  }

  void signAndJoin() throws IOException {
    for (String name : members.keySet()) {
      runWithPublicFiles(name, "genesis sign").assertSuccess();
    }
    broadcastFiles("*.approval");
    for (String name : members.keySet()) {
      runWithPublicFiles(name, "member join").assertSuccess();
    }
  }

  /**
   * Starts the nodes of {@code names} that do not run, and waits until all their nodes are ready.
   */
  void startMembers(String... names) throws IOException, InterruptedException {
    for (String name : names) {
      LocalCluster processes = getMember(name).getProcesses();
      processes.startNodes(
          processes.listNodeNames(),
          List.of("-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1"));
    }
    for (String name : names) {
      getMember(name)
          .runCommand("cluster up --timeout-s " + TestCluster.TIMEOUT.toSeconds())
          .assertSuccess();
    }
  }

  /** Stops a node that has left the configuration, and moves its directory away. */
  void retireNode(String name, String nodeName) throws IOException, InterruptedException {
    getMember(name).getProcesses().killNodes(List.of(nodeName));
    Files.move(getMember(name).getDirectory().getNode(nodeName).path(), root.resolve(nodeName));
  }

  /** Returns the name of the proposal's file in the proposer's public directory. */
  String proposeChange(String proposer, String change) {
    String fileName = "change" + ++proposalCount;
    runPropose(proposer, change, fileName).assertSuccess();
    return fileName;
  }

  CommandResult runPropose(String proposer, String change, String fileName) {
    return getMember(proposer)
        .runCommand(
            "config propose " + change,
            "--out",
            getPublicPath(proposer).resolve(fileName).toString());
  }

  CommandResult signProposal(String proposer, String fileName, String signer, String options)
      throws IOException {
    sendFiles(proposer, signer, fileName);
    CommandResult result =
        getMember(signer)
            .runCommand(
                ("config sign " + options).strip(),
                getPublicPath(signer).resolve(fileName).toString());
    sendFiles(signer, proposer, fileName + "." + signer + ".approval");
    return result;
  }

  void collectSignatures(String proposer, String fileName, String... signers) throws IOException {
    for (String signer : signers) {
      signProposal(proposer, fileName, signer, "").assertSuccess();
    }
  }

  CommandResult submitProposal(String proposer, String fileName) {
    return getMember(proposer)
        .runCommand("config submit", getPublicPath(proposer).resolve(fileName).toString());
  }

  /** Proposes, signs and submits, with the first of {@code signers} as the proposer. */
  void applyChange(String change, String... signers) throws IOException {
    String fileName = proposeChange(signers[0], change);
    collectSignatures(signers[0], fileName, signers);
    submitProposal(signers[0], fileName).assertSuccess();
  }

  /** Gives {@code joiner} the public files that {@code exporter} writes, and joins with them. */
  void joinRunningNetwork(String joiner, String exporter) throws IOException {
    String networkId =
        runWithPublicFiles(exporter, "member export --json")
            .assertSuccess()
            .parseJson()
            .path("network_id")
            .asText();
    sendFiles(exporter, joiner, "*.bin");
    runWithPublicFiles(joiner, "member join").assertFailure("--network-id", networkId);
    runWithPublicFiles(joiner, "member join --network-id " + networkId).assertSuccess();
  }

  @Override
  public void close() {
    directories.forEach(TestCluster::close);
  }
}
