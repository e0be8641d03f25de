package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.protocol.NodeDefinition;

/** A cluster of real processes, driven through the commands. Closing it kills every node. */
public final class TestCluster implements AutoCloseable {
  /** Generous, because a loaded machine with 2 cores must pass. */
  public static final Duration TIMEOUT = Duration.ofMinutes(4);

  private final ClusterDirectory directory;
  private final Thread exitHook = new Thread(this::killAllNodes);

  public TestCluster(Path path) {
    this.directory = new ClusterDirectory(path);
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public LocalCluster getProcesses() throws IOException {
    return new LocalCluster(directory);
  }

  /** Runs {@code cluster up}, with a small memory budget for each node. */
  public CommandResult startCluster(String... options) {
    return runCommand(
        "cluster up --set memory_budget_mib=768 --timeout-s " + TIMEOUT.toSeconds(), options);
  }

  /** Runs the space-separated {@code words}, then {@code arguments}, with {@code --dir} added. */
  public CommandResult runCommand(String words, String... arguments) {
    List<String> all = new ArrayList<>(List.of(words.split(" ", -1)));
    all.addAll(List.of(arguments));
    all.addAll(List.of("--dir", directory.path().toString()));
    return CommandResult.runCommand(all);
  }

  public CommandResult invokeGrain(String organization, String call, String... arguments) {
    return runCommand(createCall("invoke", organization, call), arguments);
  }

  public CommandResult queryGrain(String organization, String call, String... arguments) {
    return runCommand(createCall("query", organization, call), arguments);
  }

  /** Proposes {@code change}, has the members approve it, and waits until all nodes have it. */
  public void updateConfiguration(String change, Path proposalFile, List<String> approvers)
      throws IOException, InterruptedException {
    String file = proposalFile.toString();
    runCommand("config propose " + change + " --as " + approvers.getFirst() + " --out", file)
        .assertSuccess();
    approvers.forEach(name -> runCommand("config sign --as " + name, file).assertSuccess());
    runCommand("config submit --as " + approvers.getFirst(), file).assertSuccess();
    getProcesses().waitUntilCaughtUp(directory.listNodeNames(), TIMEOUT);
  }

  public String findLeader() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Optional<NodeReport> leader =
          getProcesses().fetchStatus().stream().filter(NodeReport::leader).findFirst();
      if (leader.isPresent()) {
        return leader.get().name();
      }
      Thread.sleep(200);
    }
    throw new AssertionError("no orderer is the leader: " + getProcesses().fetchStatus());
  }

  /** Once each orderer waits for {@code waitReason}, gives up the blocks of the absent nodes. */
  void continueFromPeers(String waitReason) throws Exception {
    List<String> orderers =
        directory.loadGenesisConfiguration().getOrderers().stream()
            .map(NodeDefinition::getName)
            .toList();
    CatchUpTest.waitUntil(
        "all orderers wait with " + waitReason,
        () ->
            getProcesses().fetchStatus(orderers).stream()
                .allMatch(
                    report -> report.details().path("wait_reason").asText().equals(waitReason)));
    for (String name : orderers) {
      String path = directory.getNode(name).path().toString();
      CommandResult.runCommand(List.of("vouch", "--continue-from-peers", "--dir", path))
          .assertSuccess();
    }
  }

  /** Sends a signal such as STOP or CONT to a node. */
  public void signalNode(String name, String signal) throws IOException, InterruptedException {
    long pid = getProcesses().findPid(name).orElseThrow();
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  /**
   * Once submissions have ended, asserts that all peers reach one commit hash and pass an audit.
   */
  public void assertConsistent() throws IOException, InterruptedException {
    LocalCluster processes = getProcesses();
    processes.waitUntilCaughtUp(processes.listNodeNames(), TIMEOUT);
    Map<Long, String> hashesByHeight = new HashMap<>();
    for (NodeReport report : processes.fetchStatus()) {
      if (report.role() == NodeRole.PEER && report.height() != null) {
        assertThat(report.commitHash())
            .isNotNull()
            .isEqualTo(hashesByHeight.computeIfAbsent(report.height(), _ -> report.commitHash()));
      }
    }
    assertThat(hashesByHeight).isNotEmpty();
    runCommand("audit").assertSuccess();
  }

  @Override
  public void close() {
    killAllNodes();
    Runtime.getRuntime().removeShutdownHook(exitHook);
  }

  private static String createCall(String command, String organization, String call) {
    return String.format(
        Locale.ROOT,
        "%s --json --timeout-s %d --as %s grain %s",
        command,
        TIMEOUT.toSeconds() / 2,
        organization,
        call);
  }

  private void killAllNodes() {
    try {
      if (directory.hasGenesis()) {
        getProcesses().killNodes(directory.listNodeNames());
      }
    } catch (IOException | InterruptedException e) {
      throw new AssertionError("cannot stop the nodes of " + directory.path(), e);
    }
  }
}
