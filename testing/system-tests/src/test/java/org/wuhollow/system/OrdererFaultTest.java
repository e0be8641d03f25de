package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.marker.MarkerService;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.storage.LocalFileSystem;

/** Orderers that fail for long, or return with an old or empty disk, as real processes. */
final class OrdererFaultTest {
  private static final String STALL_TIMEOUT_S = "6";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestCluster cluster;
  private List<String> orderers;
  private final Set<String> depositReferences = new HashSet<>();

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"raft, 4", "bft, 5"})
  void commitsResumeAfterLeaderChangesAndALongLossOfTheQuorum(String plugin, int quorumSize)
      throws Exception {
    startCluster(plugin, 7);
    for (int round = 0; round < 3; round++) {
      String leader = cluster.findLeader();
      cluster.signalNode(leader, "STOP");
      depositCash("isolated-" + round);
      cluster.signalNode(leader, "CONT");
      cluster.getProcesses().waitUntilCaughtUp(orderers, TestCluster.TIMEOUT);
    }

    int leaderIndex = orderers.indexOf(cluster.findLeader());
    List<String> stopped =
        IntStream.range(0, 7 - quorumSize + 1)
            .mapToObj(offset -> orderers.get((leaderIndex + offset) % 7))
            .toList();
    cluster.getProcesses().killNodes(stopped.subList(0, stopped.size() - 1));
    depositCash("exact-quorum");
    cluster.getProcesses().killNodes(List.of(stopped.getLast()));
    assertDepositStalls("no-quorum");

    for (String name : stopped) {
      cluster.getProcesses().startNodes(List.of(name));
      waitForReport(name, "a status", report -> report.details().has("consensus_role"));
    }
    depositCash("no-quorum");
    assertEveryDepositAppliedOnce();
  }

  @ParameterizedTest
  @CsvSource({"raft, 3, 1", "raft, 3, 2", "bft, 4, 1"})
  void oldOrEmptyDiskNeverYieldsAnotherBlock(
      String plugin, int ordererCount, int peersPerOrganization) throws Exception {
    startCluster(plugin, ordererCount, peersPerOrganization);
    String restored = orderers.getFirst();
    String uninformed = orderers.getLast();
    List<String> responders = orderers.subList(1, ordererCount - 1);
    Path oldCopy = directory.resolve("old-data");
    cluster.getProcesses().killNodes(List.of(restored));
    copyTree(getDataDirectory(restored), oldCopy);
    startAndWaitUntilReady(List.of(restored));

    cluster.getProcesses().killNodes(List.of(uninformed));
    long decidedHeight = depositCash("exact-quorum").path("height").asLong();
    cluster.getProcesses().killNodes(orderers);
    Files.move(getDataDirectory(restored), directory.resolve("lost-data"));
    Files.move(oldCopy, getDataDirectory(restored));
    cluster.getProcesses().startNodes(List.of(restored, uninformed));
    waitUntilWaitingFor(restored, responders);
    assertDepositStalls("after-restore");
    assertThat(cluster.getProcesses().fetchStatus(List.of(restored, uninformed)))
        .allSatisfy(report -> assertThat(report.height()).isLessThan(decidedHeight));

    startAndWaitUntilReady(orderers);
    depositCash("after-restore");

    String leader = cluster.findLeader();
    String wiped = orderers.stream().filter(name -> !name.equals(leader)).findFirst().orElseThrow();
    cluster.getProcesses().killNodes(List.of(wiped));
    Files.move(getDataDirectory(wiped), directory.resolve("wiped-data"));
    depositCash("while-wiped");
    startAndWaitUntilReady(List.of(wiped));
    // The quorum now needs the wiped orderer.
    cluster.getProcesses().killNodes(List.of(leader));
    depositCash("after-wipe");
    startAndWaitUntilReady(orderers);
    assertEveryDepositAppliedOnce();
  }

  @Test
  void raftOrdererRestoredWithItsPeersYieldsNoOtherBlock() throws Exception {
    startCluster("raft", 3, 2);
    String restored = orderers.getFirst();
    String uninformed = orderers.getLast();
    NetworkConfiguration genesis = cluster.getDirectory().loadGenesisConfiguration();
    List<String> restoredNodes =
        Stream.concat(
                Stream.of(restored),
                genesis.getPeers(genesis.getOrderers().getFirst().getOrganizationId()).stream()
                    .map(NodeDefinition::getName))
            .toList();
    waitUntilMarkersAreActive(orderers);
    cluster.getProcesses().killNodes(restoredNodes);
    for (String name : restoredNodes) {
      copyTree(getDataDirectory(name), directory.resolve("old-" + name));
    }
    startAndWaitUntilReady(restoredNodes);
    waitUntilMarkersAreActive(orderers);
    cluster.getProcesses().killNodes(List.of(uninformed));
    long decidedHeight = depositCash("exact-quorum").path("height").asLong();

    List<String> peers = killAllNodes();
    for (String name : restoredNodes) {
      Files.move(getDataDirectory(name), directory.resolve("lost-" + name));
      Files.move(directory.resolve("old-" + name), getDataDirectory(name));
    }
    cluster.getProcesses().startNodes(peers);
    cluster.getProcesses().startNodes(List.of(restored, uninformed));
    for (String peer : peers) {
      waitForReport(peer, "a status", report -> report.details().has("waiting_for"));
    }
    waitUntilWaitingFor(restored, List.of(orderers.get(1)));
    assertDepositStalls("after-restore");

    NodeReport report = cluster.getProcesses().fetchStatus(List.of(restored)).getFirst();
    assertThat(report.details().path("consensus_role").asText()).isEqualTo("rejoining");
    assertThat(report.height()).isLessThan(decidedHeight);
    startAndWaitUntilReady(Stream.concat(orderers.stream(), peers.stream()).toList());
    depositCash("after-restore");
    assertEveryDepositAppliedOnce();
  }

  /** Only the peers keep the blocks: first all of them, and then all but one. */
  @ParameterizedTest
  @CsvSource({"raft, 3", "raft, 1"})
  void orderersContinueFromThePeersBlocks(String plugin, int ordererCount) throws Exception {
    startCluster(plugin, ordererCount);
    cluster.getProcesses().killNodes(orderers);
    for (String name : orderers) {
      copyTree(getDataDirectory(name), directory.resolve("old-" + name));
    }
    startAndWaitUntilReady(orderers);
    long height = depositCash("after-backup").path("height").asLong();
    cluster.getProcesses().killNodes(orderers);
    for (String name : orderers) {
      LocalFileSystem.INSTANCE.deleteRecursively(getDataDirectory(name));
      Files.move(directory.resolve("old-" + name), getDataDirectory(name));
    }
    startAndWaitUntilReady(orderers);
    assertThat(cluster.getProcesses().fetchStatus(orderers))
        .allSatisfy(report -> assertThat(report.height()).isGreaterThanOrEqualTo(height));
    depositCash("after-restore");

    List<String> absentPeers = List.of("shipper1-peer1");
    cluster.getProcesses().killNodes(absentPeers);
    cluster.getProcesses().killNodes(orderers);
    for (String name : orderers) {
      LocalFileSystem.INSTANCE.deleteRecursively(getDataDirectory(name));
    }
    cluster.getProcesses().startNodes(orderers);
    for (String name : orderers) {
      waitForReport(
          name,
          "an old disk",
          report -> report.details().path("wait_reason").asText().equals("old_disk"));
      runVouch(name).assertFailure("refused the vouch", "--continue-from-peers");
    }
    orderers.forEach(name -> runVouch(name, "--continue-from-peers").assertSuccess());
    cluster.getProcesses().waitUntilReady(orderers, TestCluster.TIMEOUT, _ -> {});
    depositCash("after-loss");
    startAndWaitUntilReady(absentPeers);
    assertEveryDepositAppliedOnce();
  }

  @Test
  void peerThatKnowsOfAbsentBlocksNamesThemUntilAVouchGivesThemUp() throws Exception {
    String peer = loseBlocksThatAPeerKnowsOf();
    waitForReport(
        peer,
        "a wait for absent blocks",
        report ->
            report.state() == NodeReport.State.RECOVERING
                && report.details().path("wait_reason").asText().equals("absent_blocks")
                && report.details().path("wait_description").asText().contains("restart"));

    giveUpBlocks();

    cluster.getProcesses().waitUntilReady(List.of(peer), TestCluster.TIMEOUT, _ -> {});
  }

  @Test
  void peerThatKnowsOfGivenUpBlocksCommitsTheirReplacement() throws Exception {
    String peer = loseBlocksThatAPeerKnowsOf();
    long knownHeight =
        waitForReport(peer, "a known head", report -> report.details().has("known_height"))
            .details()
            .path("known_height")
            .asLong();

    giveUpBlocks();
    for (long height = 1; height <= knownHeight; height++) {
      cluster.invokeGrain("bank1", "open_account owner=bank1 account=a" + height).assertSuccess();
    }

    NodeReport report =
        waitForReport(
            peer,
            "the new blocks",
            each -> each.state() == NodeReport.State.READY && each.height() >= knownHeight);
    assertThat(report.details().path("forks")).isEmpty();
  }

  private void giveUpBlocks() throws Exception {
    List<String> emptied = orderers.subList(0, 3);
    emptied.forEach(name -> runVouch(name, "--continue-from-peers").assertSuccess());
    cluster.getProcesses().waitUntilReady(emptied, TestCluster.TIMEOUT, _ -> {});
  }

  /** The only holder of the blocks shows its head, but cannot serve block 1. Returns the peer. */
  private String loseBlocksThatAPeerKnowsOf() throws Exception {
    startCluster("bft", 4);
    List<String> holder = List.of(orderers.getLast());
    List<String> emptied = orderers.subList(0, 3);
    cluster.getProcesses().waitUntilCaughtUp(orderers, TestCluster.TIMEOUT);
    Path data = getDataDirectory(holder.getFirst());
    waitForReport(
        holder.getFirst(),
        "a stored header",
        _ -> data.resolve("headers/00000000000000000001.log").toFile().length() > 100);
    List<String> peers = killAllNodes();
    for (String name : Stream.concat(emptied.stream(), peers.stream()).toList()) {
      LocalFileSystem.INSTANCE.deleteRecursively(getDataDirectory(name));
    }
    Path segment = data.resolve("payloads/00000000000000000000.log");
    byte[] content = Files.readAllBytes(segment);
    content[100] ^= 1;
    Files.write(segment, content);
    cluster.getProcesses().startNodes(holder);
    cluster.getProcesses().startNodes(peers);
    waitForReport(
        peers.getFirst(),
        "a known head",
        report -> report.details().path("known_height").asLong() > 0);
    cluster.getProcesses().killNodes(holder);
    cluster.getProcesses().startNodes(emptied);
    for (String name : emptied) {
      waitForReport(name, "a wait", report -> report.details().has("wait_reason"));
    }
    return peers.getFirst();
  }

  @ParameterizedTest
  @CsvSource({"raft, 3", "bft, 4"})
  void vouchEndsTheWaitForAnAbsentOrderer(String plugin, int ordererCount) throws Exception {
    startCluster(plugin, ordererCount);
    String absent = orderers.getLast();
    List<String> present = orderers.subList(0, ordererCount - 1);
    List<String> peers = killAllNodes();
    for (String peer : peers) {
      LocalFileSystem.INSTANCE.deleteRecursively(
          getDataDirectory(peer).resolve(MarkerService.DIRECTORY_NAME));
    }
    cluster.getProcesses().startNodes(peers);
    cluster.getProcesses().startNodes(present);
    for (String name : present) {
      waitUntilWaitingFor(name, List.of(absent));
    }
    runVouch(absent).assertFailure(absent, "check that it is running");
    runVouch("bank1-peer1").assertFailure("only an orderer");
    assertDepositStalls("vouched");

    present.forEach(name -> runVouch(name).assertSuccess());
    cluster.getProcesses().waitUntilReady(peers, TestCluster.TIMEOUT, _ -> {});
    depositCash("vouched");
    startAndWaitUntilReady(orderers);
    assertEveryDepositAppliedOnce();
  }

  @ParameterizedTest
  @CsvSource({"raft, 3", "bft, 4"})
  void quorumResumesUnattendedAfterAllNodesAreKilled(String plugin, int ordererCount)
      throws Exception {
    startCluster(plugin, ordererCount, 2);
    List<String> present = orderers.subList(0, ordererCount - 1);
    waitUntilMarkersAreActive(present);
    List<String> peers = killAllNodes();
    startAndWaitUntilReady(Stream.concat(present.stream(), peers.stream()).toList());
    depositCash("unattended");
    startAndWaitUntilReady(orderers);
    assertEveryDepositAppliedOnce();
  }

  @Test
  void restartBesideOneOfThreeRaftMembersWaitsForAPeerOfTheAbsentOne() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster
        .startCluster(
            "--ordering", "raft", "--orgs", "3", "--orderers", "3", "--peers-per-org", "1")
        .assertSuccess();
    waitUntilMarkersAreActive(List.of("orderer1"));
    cluster.getProcesses().killNodes(List.of("orderer1", "orderer3", "bank1-peer1"));

    cluster.getProcesses().startNodes(List.of("orderer1"));

    waitUntilWaitingFor("orderer1", List.of("orderer3"));
    waitForReport(
        "orderer1",
        "a wait for the markers of bank1-peer1",
        report ->
            report.details().path("wait_reason").asText().equals("marker_peers")
                && report
                    .details()
                    .path("waiting_for_peers")
                    .toString()
                    .equals("[\"bank1-peer1\"]"));
    startAndWaitUntilReady(List.of("bank1-peer1", "orderer1"));
    cluster.invokeGrain("bank1", "open_account owner=trader1 account=test").assertSuccess();
  }

  private void waitUntilMarkersAreActive(List<String> names) throws Exception {
    for (String name : names) {
      waitForReport(
          name,
          "active markers",
          report -> report.details().path("markers").asText().equals("active"));
    }
  }

  /** Returns the names of the peers. */
  private List<String> killAllNodes() throws Exception {
    List<String> peers =
        cluster.getDirectory().loadGenesisConfiguration().getPeers().stream()
            .map(NodeDefinition::getName)
            .toList();
    cluster.getProcesses().killNodes(Stream.concat(orderers.stream(), peers.stream()).toList());
    return peers;
  }

  private void startCluster(String plugin, int ordererCount) throws IOException {
    startCluster(plugin, ordererCount, 1);
  }

  private void startCluster(String plugin, int ordererCount, int peersPerOrganization)
      throws IOException {
    cluster = new TestCluster(directory.resolve("cluster"));
    orderers =
        IntStream.rangeClosed(1, ordererCount).mapToObj(number -> "orderer" + number).toList();
    cluster
        .startCluster(
            "--ordering",
            plugin,
            "--orderers",
            Integer.toString(ordererCount),
            "--peers-per-org",
            Integer.toString(peersPerOrganization))
        .assertSuccess();
    cluster.invokeGrain("bank1", "open_account owner=trader1 account=test").assertSuccess();
    depositCash("first");
  }

  private void startAndWaitUntilReady(List<String> names) throws Exception {
    cluster.getProcesses().startNodes(names);
    cluster.getProcesses().waitUntilReady(names, TestCluster.TIMEOUT, _ -> {});
  }

  private JsonNode depositCash(String reference) throws IOException {
    depositReferences.add(reference);
    return cluster
        .invokeGrain(
            "bank1", "deposit_cash owner=trader1 account=test amount=1", "--reference", reference)
        .assertSuccess()
        .parseJson();
  }

  /** The deposit can still commit later, so the caller repeats it under the same reference. */
  private void assertDepositStalls(String reference) {
    CommandResult result =
        cluster.runCommand(
            "invoke --as bank1 grain deposit_cash owner=trader1 account=test amount=1",
            "--timeout-s",
            STALL_TIMEOUT_S,
            "--reference",
            reference);
    result.assertUnsettled("repeat with the same reference", reference);
  }

  private void assertEveryDepositAppliedOnce() throws Exception {
    String height = depositCash("last").path("height").asText();
    CommandResult account =
        cluster.queryGrain(
            "bank1", "get_account bank=bank1 owner=trader1 account=test", "--min-height", height);
    assertThat(account.assertSuccess().output())
        .contains("\"" + depositReferences.size() + ".00\"");
    cluster.assertConsistent();
  }

  private CommandResult runVouch(String name, String... options) {
    String path = cluster.getDirectory().getNode(name).path().toString();
    return CommandResult.runCommand(
        Stream.concat(Stream.of("vouch", "--dir", path), Stream.of(options)).toList());
  }

  private void waitUntilWaitingFor(String name, List<String> expectedNames) throws Exception {
    waitForReport(
        name,
        "waiting_for " + expectedNames,
        report ->
            report.state() == NodeReport.State.RECOVERING
                && report
                    .details()
                    .path("waiting_for")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList()
                    .equals(expectedNames));
  }

  private NodeReport waitForReport(String name, String description, Predicate<NodeReport> condition)
      throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    NodeReport report = cluster.getProcesses().fetchStatus(List.of(name)).getFirst();
    while (!condition.test(report)) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout: expected %s in %s", description, report)
          .isNegative();
      Thread.sleep(200);
      report = cluster.getProcesses().fetchStatus(List.of(name)).getFirst();
    }
    return report;
  }

  private Path getDataDirectory(String name) {
    return cluster.getDirectory().getNode(name).getDataDirectory();
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
