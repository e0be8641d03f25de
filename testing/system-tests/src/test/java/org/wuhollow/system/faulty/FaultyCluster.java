package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.wuhollow.cli.Main;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.node.NodeRole;
import org.wuhollow.system.JavaProcesses;
import org.wuhollow.system.TestCluster;

/** Seven {@link FaultyOrderer} processes and their peers, under a constant load. */
final class FaultyCluster implements AutoCloseable {
  private static final List<String> ORDERERS =
      IntStream.rangeClosed(1, 7).mapToObj(number -> "orderer" + number).toList();
  private static final String WORKLOAD =
      """
      key_count: 50000
      account_count: 500
      client_count: 40
      phases: [{duration_s: 3600, rate: RATE}]
      reads: {point_rate: 5}
      """;

  private final Path directory;
  private final TestCluster cluster;
  private final Map<String, Process> processes = new LinkedHashMap<>();
  private int siteCount;

  FaultyCluster(Path directory) {
    this.directory = directory;
    this.cluster = new TestCluster(directory.resolve("cluster"));
  }

  void start(int organizationCount, int rate) throws Exception {
    String workload =
        Files.writeString(directory.resolve("w.yaml"), WORKLOAD.replace("RATE", "" + rate))
            .toString();
    cluster
        .startCluster("--orderers", "7", "--orgs", "" + organizationCount, "--workload", workload)
        .assertSuccess();
    cluster.getProcesses().killNodes(ORDERERS);
    for (String name : ORDERERS) {
      String path = cluster.getDirectory().getNode(name).path().toString();
      startProcess(name, FaultyOrderer.class, "--stdin", "--dir", path);
    }
    waitUntil(
        "all nodes to be ready",
        () ->
            cluster.getProcesses().fetchStatus().stream()
                .allMatch(report -> report.state() == NodeReport.State.READY));
    long height = getPeerHeight();
    startProcess(
        "bench",
        Main.class,
        "bench",
        "--dir",
        cluster.getDirectory().path().toString(),
        "--workload",
        workload,
        "--timeout-s",
        "120",
        "--history",
        directory.resolve("history").toString(),
        "--report",
        directory.resolve("report.json").toString());
    waitUntil("the load to start", () -> getPeerHeight() > height + 10);
  }

  private void startProcess(String name, Class<?> mainClass, String... arguments)
      throws IOException {
    List<String> command =
        JavaProcesses.createCommand(
            "-Xmx400m",
            "-XX:ActiveProcessorCount=2",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-XX:+ExitOnOutOfMemoryError",
            mainClass.getName());
    command.addAll(List.of(arguments));
    processes.put(
        name,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start());
  }

  /** Returns the current leader and its successor. */
  List<String> findLeaderAndSuccessor() throws Exception {
    int index = ORDERERS.indexOf(cluster.findLeader());
    return List.of(ORDERERS.get(index), ORDERERS.get((index + 1) % ORDERERS.size()));
  }

  /** Replaces all faults. See {@link Faults#assignBehaviors}. */
  void assignBehaviors(String assignments) throws IOException {
    for (String name : ORDERERS) {
      BufferedWriter input = getProcess(name).outputWriter(StandardCharsets.UTF_8);
      input.write(assignments + "\n");
      input.flush();
    }
  }

  /** Commits an operation through a new client, and waits for further blocks on every peer. */
  void assertCommitsContinue() throws Exception {
    long height = getPeerHeight();
    cluster
        .invokeGrain("warehouse1", "register_site location=Ames license=IA-1 site=x" + ++siteCount)
        .assertSuccess();
    waitUntil("every peer to commit 40 blocks", () -> getPeerHeight() > height + 40);
  }

  void waitUntilLeaderIsNotIn(List<String> names) throws Exception {
    waitUntil("a leader other than " + names, () -> !names.contains(cluster.findLeader()));
  }

  void waitUntilAllHoldProofAgainst(String name) throws Exception {
    List<String> others = ORDERERS.stream().filter(other -> !other.equals(name)).toList();
    waitUntil(
        "an equivocation proof against " + name,
        () ->
            cluster.getProcesses().fetchStatus(others).stream()
                .allMatch(
                    report ->
                        report
                            .details()
                            .path("equivocations")
                            .findValuesAsText("orderer")
                            .contains(name)));
  }

  void killNodes(List<String> names) throws Exception {
    cluster.getProcesses().killNodes(names);
  }

  /** Ends the load, audits its history, and returns its report. */
  JsonNode stopLoadAndAudit() throws Exception {
    getProcess("bench").destroy();
    assertThat(getProcess("bench").waitFor(TestCluster.TIMEOUT)).isTrue();
    cluster.runCommand("audit --history", directory.resolve("history").toString()).assertSuccess();
    return new ObjectMapper().readTree(directory.resolve("report.json").toFile());
  }

  /** Returns the lowest height among the peers. */
  private long getPeerHeight() throws Exception {
    return cluster.getProcesses().fetchStatus().stream()
        .filter(report -> report.role() == NodeRole.PEER)
        .mapToLong(report -> Objects.requireNonNullElse(report.height(), 0L))
        .min()
        .orElseThrow();
  }

  private Process getProcess(String name) {
    return Objects.requireNonNull(processes.get(name));
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout: expected %s", description)
          .isNegative();
      Thread.sleep(200);
    }
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
    cluster.close();
  }
}
