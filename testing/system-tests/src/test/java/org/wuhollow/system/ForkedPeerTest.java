package org.wuhollow.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.TransactionHandle;
import org.wuhollow.storage.LocalFileSystem;

/**
 * All nodes but one peer return to older disks, so that this peer holds blocks of another chain. A
 * snapshot above those blocks must not let it serve them again.
 */
class ForkedPeerTest {
  private static final String CURRENT_PEER = "trader1-peer1";
  private static final String FORKED_PEER = "trader1-peer2";

  /** Exceeds the expiry window, and the gap that a peer replays instead of taking a snapshot. */
  private static final int LATER_BLOCK_COUNT = 270;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private TestCluster cluster;
  private LocalCluster processes;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void peerWithBlocksOfAnotherChainHaltsWithOrWithoutItsState() throws Exception {
    forkChain();
    Outcome.Committed confirmed = commitDeposits(LATER_BLOCK_COUNT);
    Path data = getDataDirectory(FORKED_PEER);
    OrdererFaultTest.copyTree(data, root.resolve(FORKED_PEER));

    // Without a state it asks for a snapshot first, before any stream can show it the fork.
    LocalFileSystem.INSTANCE.deleteRecursively(data.resolve("state"));
    assertForkedPeerHalts();
    processes.killNodes(List.of(FORKED_PEER));

    String statusCommand =
        "status --as trader1 --json "
            + TransactionHandle.fromSubmission(confirmed.transactionId(), confirmed.height() + 40);
    assertThat(cluster.runCommand(statusCommand).assertSuccess().output())
        .doesNotContain("expired");

    // With that file, the peer would take the other chain for one that the members have discarded.
    // It is written after the halt, so the kill can have preceded it.
    Files.deleteIfExists(data.resolveSibling("halt-resolution"));
    restoreDisk(FORKED_PEER);
    assertForkedPeerHalts();
    processes.stopNodes(List.of(CURRENT_PEER));
    assertThat(cluster.runCommand(statusCommand).output()).doesNotContain("expired");
  }

  private void forkChain() throws Exception {
    cluster = new TestCluster(root.resolve("cluster"));
    String options =
        "--orgs 3 --peers-per-org 2 --orderers 1 --block-timeout-ms 5 --expiry-window-blocks 50"
            + " --set log_segment_kib=16 --set catch_up_mode=snapshot";
    cluster.startCluster(options.split(" ", -1)).assertSuccess();
    processes = cluster.getProcesses();
    cluster.invokeGrain("bank1", "open_account owner=bank1 account=main").assertSuccess();
    List<String> allNodes = processes.listNodeNames();
    List<String> restoredNodes =
        allNodes.stream().filter(name -> !name.equals(FORKED_PEER)).toList();
    processes.waitUntilCaughtUp(allNodes, TestCluster.TIMEOUT);
    processes.stopNodes(allNodes);
    for (String name : restoredNodes) {
      OrdererFaultTest.copyTree(getDataDirectory(name), root.resolve(name));
    }
    startNodes(allNodes);
    commitDeposits(5);
    processes.waitUntilCaughtUp(allNodes, TestCluster.TIMEOUT);
    processes.stopNodes(allNodes);
    for (String name : restoredNodes) {
      restoreDisk(name);
    }
    processes.startNodes(restoredNodes);
    cluster.continueFromPeers("marker_peers");
    processes.waitUntilReady(restoredNodes, TestCluster.TIMEOUT, _ -> {});
  }

  private void assertForkedPeerHalts() throws Exception {
    Path haltFile = getDataDirectory(FORKED_PEER).resolve("halt");
    processes.startNodes(List.of(FORKED_PEER));
    CatchUpTest.waitUntil(
        "the peer halts or is ready", () -> Files.exists(haltFile) || isForkedPeerReady());
    assertThat(isForkedPeerReady()).isFalse();
    assertThat(haltFile)
        .content(ISO_8859_1)
        .containsAnyOf("are of different chains", "the chain has forked");
  }

  private boolean isForkedPeerReady() throws Exception {
    return processes.fetchStatus(List.of(FORKED_PEER)).getFirst().state() == NodeReport.State.READY;
  }

  /** Commits one deposit per block, and returns the first. */
  private Outcome.Committed commitDeposits(int count) throws IOException {
    Path bank = cluster.getDirectory().loadOrganization("bank1").getPath();
    Operation deposit =
        Operation.of(
                ClientIdentity.load(bank, ClientIdentity.ADMIN_NAME),
                "grain",
                "deposit_cash",
                Map.of("owner", "bank1", "account", "main", "amount", "1.00"))
            .withTimeout(TestCluster.TIMEOUT.dividedBy(2));
    try (LedgerClient client = LedgerClient.open(bank)) {
      List<Outcome> outcomes =
          Stream.generate(() -> client.submit(deposit).join()).limit(count).toList();
      assertThat(outcomes).hasOnlyElementsOfType(Outcome.Committed.class);
      return (Outcome.Committed) outcomes.getFirst();
    }
  }

  private void startNodes(List<String> names) throws Exception {
    processes.startNodes(names);
    processes.waitUntilReady(names, TestCluster.TIMEOUT, _ -> {});
  }

  private void restoreDisk(String name) throws IOException {
    LocalFileSystem.INSTANCE.deleteRecursively(getDataDirectory(name));
    Files.move(root.resolve(name), getDataDirectory(name));
  }

  private Path getDataDirectory(String name) {
    return cluster.getDirectory().getNode(name).getDataDirectory();
  }
}
