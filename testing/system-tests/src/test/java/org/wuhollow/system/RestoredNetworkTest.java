package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.UpdatesFile;

/** All nodes but one peer return from copies of their directories, as real processes. */
final class RestoredNetworkTest {
  private static final String ORDERER = "orderer1";
  private static final List<String> MEMBERS = List.of("bank1", "warehouse1", "trader1");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private TestCluster cluster;
  private List<String> founders;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster
        .startCluster(
            "--ordering", "raft", "--orgs", "3", "--orderers", "1", "--peers-per-org", "1")
        .assertSuccess();
    founders = cluster.getDirectory().listNodeNames();
    openAccount("first");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void copiedMarkersDoNotConfirmAnOrdererThatWasSetAside() throws Exception {
    String absentPeer = "bank1-peer1";
    List<String> restored = founders.stream().filter(name -> !name.equals(absentPeer)).toList();
    takeBackups(restored);
    // The orderer's original files stand for a snapshot, so that only the peers can tell.
    Path original = Files.move(getNode(ORDERER).getDataDirectory(), directory.resolve("original"));
    Files.move(getBackup(ORDERER), getNode(ORDERER).getDataDirectory());
    Files.move(original, getBackup(ORDERER));
    startAndWaitUntilReady(founders);
    long confirmedHeight = openAccount("second");
    cluster.getProcesses().killNodes(founders);
    restoreBackups(restored);

    cluster.getProcesses().startNodes(restored);

    waitUntilOrdererAwaitsOnly(absentPeer);
    cluster
        .runCommand(
            "invoke --as warehouse1 --timeout-s 8 grain register_site site=ames location=IA license=L1")
        .assertUnsettled("reference");
    assertThat(fetchOrdererStatus().details().path("consensus_role").asText())
        .isEqualTo("rejoining");
    startAndWaitUntilReady(founders);
    assertThat(openAccount("third")).isGreaterThan(confirmedHeight);
    cluster.assertConsistent();
  }

  @Test
  void addedPeerAnnouncesItsUpdateToARestoredOrderer() throws Exception {
    takeBackups(founders);
    startAndWaitUntilReady(founders);
    String proposal = directory.resolve("proposal").toString();
    String address = "bank1-peer2=127.0.0.1:" + FreePorts.findRange(2);
    cluster
        .runCommand("config propose add-node --as bank1 --peer " + address + " --out", proposal)
        .assertSuccess();
    MEMBERS.forEach(
        name -> cluster.runCommand("config sign --as " + name, proposal).assertSuccess());
    cluster.runCommand("config submit --as bank1", proposal).assertSuccess();
    startAndWaitUntilReady(List.of("bank1-peer2"));
    long confirmedHeight = openAccount("second");
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getDirectory().listNodeNames(), TestCluster.TIMEOUT);
    cluster.getProcesses().killNodes(founders);
    restoreBackups(List.of(ORDERER));
    Files.delete(getNode(ORDERER).path().resolve(UpdatesFile.FILE_NAME));

    // No peer that the orderer knows runs.
    cluster.getProcesses().startNodes(List.of(ORDERER));

    waitUntil(() -> Long.valueOf(confirmedHeight).equals(fetchOrdererStatus().height()));
  }

  /** Leaves all nodes stopped. */
  private void takeBackups(List<String> names) throws Exception {
    waitUntil(() -> fetchOrdererStatus().details().path("markers").asText().equals("active"));
    cluster.getProcesses().waitUntilCaughtUp(founders, TestCluster.TIMEOUT);
    cluster.getProcesses().killNodes(founders);
    for (String name : names) {
      OrdererFaultTest.copyTree(getNode(name).getDataDirectory(), getBackup(name));
    }
  }

  private void restoreBackups(List<String> names) throws IOException {
    for (String name : names) {
      LocalFileSystem.INSTANCE.deleteRecursively(getNode(name).getDataDirectory());
      Files.move(getBackup(name), getNode(name).getDataDirectory());
    }
  }

  private void waitUntilOrdererAwaitsOnly(String peer) throws Exception {
    waitUntil(
        () -> {
          var details = fetchOrdererStatus().details();
          return details.path("wait_reason").asText().equals("marker_peers")
              && details.path("waiting_for_peers").toString().equals("[\"" + peer + "\"]");
        });
  }

  private void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout at %s", fetchOrdererStatus())
          .isNegative();
      Thread.sleep(200);
    }
  }

  private NodeReport fetchOrdererStatus() throws Exception {
    return cluster.getProcesses().fetchStatus(List.of(ORDERER)).getFirst();
  }

  private void startAndWaitUntilReady(List<String> names) throws Exception {
    cluster.getProcesses().startNodes(names);
    cluster.getProcesses().waitUntilReady(names, TestCluster.TIMEOUT, _ -> {});
  }

  private long openAccount(String account) throws IOException {
    return cluster
        .invokeGrain("bank1", "open_account owner=trader1 account=" + account)
        .assertSuccess()
        .parseJson()
        .path("height")
        .asLong();
  }

  private NodeDirectory getNode(String name) {
    return cluster.getDirectory().getNode(name);
  }

  private Path getBackup(String name) {
    return directory.resolve("backup-" + name);
  }
}
