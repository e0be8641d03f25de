package org.wuhollow.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.core.config.Release;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

/** A cluster that the previous release creates, and whose nodes can run either release. */
record MixedCluster(PreviousRelease previous, TestCluster current) implements AutoCloseable {
  /** {@code options} are those of {@code cluster up}, separated by spaces. */
  void startWithPreviousRelease(String options, String... arguments) throws Exception {
    // With small segments, each release seals some and flushes the state before the other opens
    // them.
    runPreviousCommand(
            "cluster up --set log_segment_kib=64 --set memory_budget_mib=768 --timeout-s "
                + TestCluster.TIMEOUT.toSeconds()
                + " "
                + options,
            arguments)
        .assertSuccess();
  }

  CommandResult runPreviousCommand(String words, String... arguments) throws Exception {
    return previous.runCommand(current.getDirectory().path(), words, arguments);
  }

  List<String> listMemberNames() throws IOException {
    return current.getDirectory().listOrganizationNames();
  }

  List<String> listNodeNames(String memberName) throws Exception {
    return current.getProcesses().fetchStatus().stream()
        .filter(node -> node.organization().equals(memberName))
        .map(NodeReport::name)
        .toList();
  }

  void upgradeNodes(List<String> names) throws Exception {
    for (List<String> group : groupForRestart(names)) {
      current.runCommand("cluster stop " + String.join(" ", group)).assertSuccess();
      current.runCommand("cluster start " + String.join(" ", group)).assertSuccess();
      waitUntilReady(group, Release.CURRENT.name());
    }
  }

  void downgradeNodes(List<String> names) throws Exception {
    for (List<String> group : groupForRestart(names)) {
      current.runCommand("cluster stop " + String.join(" ", group)).assertSuccess();
      runPreviousCommand("cluster start " + String.join(" ", group)).assertSuccess();
      waitUntilReady(group, previous.version().releaseName);
    }
  }

  /** Each group has at most one orderer and one peer. */
  private static Collection<List<String>> groupForRestart(List<String> names) {
    Map<Boolean, List<String>> namesByIsPeer =
        names.stream().collect(Collectors.partitioningBy(MixedCluster::isPeer));
    return names.stream()
        .collect(Collectors.groupingBy(name -> namesByIsPeer.get(isPeer(name)).indexOf(name)))
        .values();
  }

  private static boolean isPeer(String name) {
    return name.contains("-peer");
  }

  private void waitUntilReady(List<String> names, String expectedRelease) throws Exception {
    current.getProcesses().waitUntilReady(names, TestCluster.TIMEOUT, _ -> {});
    JsonNode status = current.runCommand("cluster status --json").assertSuccess().parseJson();
    assertThat(status.path("nodes"))
        .filteredOn(node -> names.contains(node.path("name").asText()))
        .map(node -> node.path("release").asText())
        .containsOnly(expectedRelease);
  }

  void backUpWithPreviousRelease(String peerName, Path backup) throws Exception {
    previous
        .runCommand(
            current.getDirectory().getNode(peerName).path(), "backup --to", backup.toString())
        .assertSuccess();
  }

  void backUpWithCurrentRelease(String peerName, Path backup) {
    Path peer = current.getDirectory().getNode(peerName).path();
    CommandResult.runCommand(List.of("backup", "--dir=" + peer, "--to=" + backup)).assertSuccess();
  }

  /** {@code change} is the words after {@code config propose}. */
  CommandResult proposeChange(String memberName, Path file, String change) {
    return current.runCommand(
        "config propose " + change, "--as", memberName, "--out", file.toString());
  }

  void signProposal(Path file) throws IOException {
    for (String name : listMemberNames()) {
      current.runCommand("config sign --as " + name, file.toString()).assertSuccess();
    }
  }

  CommandResult submitProposal(Path file) {
    return current.runCommand("config submit --as bank1", file.toString());
  }

  @Override
  public void close() {
    current.close();
  }
}
