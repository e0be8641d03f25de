package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.storage.LocalFileSystem;

/** A reference of the first block stays used, however its organization's peer recovers. */
class ReferenceRecoveryTest {
  private static final String WORKLOAD =
      """
      key_count: 5000
      account_count: 100
      client_count: 20
      preloaded_reference_count: 500000
      phases: [{duration_s: 8, rate: 200}]
      """;
  private static final String OPERATION = "open_account owner=trader1 account=first";
  private static final String SOURCE = "bank1-peer1";
  private static final String PEER = "bank1-peer2";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private LocalCluster processes;
  private NodeDirectory node;
  private JsonNode original;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void referenceSurvivesACrashDamageASnapshotAndARestore() throws Exception {
    createLedger();
    Path index = node.getDataDirectory().resolve("reference-index");
    processes.killNodes(List.of(SOURCE, PEER));
    Files.delete(node.getInitialStateFile());
    CommandResult.runCommand(
            List.of(
                "bench",
                "preload",
                "--dir",
                node.path().toString(),
                "--workload",
                directory.resolve("workload.yaml").toString()))
        .assertSuccess();
    assertThat(node.getInitialStateFile())
        .hasSameBinaryContentAs(cluster.getDirectory().getInitialStateFile());
    startAndAssertReferenceUsed();

    processes.killNodes(List.of(PEER));
    overwriteFiles(index, StandardOpenOption.WRITE);
    startAndAssertReferenceUsed();

    processes.killNodes(List.of(PEER));
    overwriteFiles(index, StandardOpenOption.TRUNCATE_EXISTING);
    startAndAssertReferenceUsed();

    String backup = directory.resolve("backup").toString();
    CommandResult.runCommand(List.of("backup", "--dir", node.path().toString(), "--to", backup))
        .assertSuccess();
    wipePeer();
    CommandResult.runCommand(List.of("restore", "--dir", node.path().toString(), "--from", backup))
        .assertSuccess();
    startAndAssertReferenceUsed();

    wipePeer();
    startPeer(SOURCE);
    takeFirstSegmentOffline();
    String organization = cluster.getDirectory().getOrganizationPath("bank1").toString();
    CommandResult.runCommand(
            List.of(
                "fetch-snapshot", "--dir", node.path().toString(), "--organization", organization))
        .assertSuccess();
    startPeer(PEER);
    processes.killNodes(List.of(SOURCE));
    assertReferenceUsed();
    assertPreloadedReferenceUsed();

    wipePeer();
    startPeer(SOURCE);
    Path settings = node.path().resolve("node.yaml");
    Files.writeString(
        settings,
        Files.readString(settings).replaceFirst("catch_up_mode: .*", "catch_up_mode: snapshot"));
    startPeer(PEER);
    processes.killNodes(List.of(SOURCE));
    assertThat(processes.fetchStatus(List.of(PEER)).getFirst().details().get("first_height"))
        .asString()
        .as("block 1 is offline at every peer")
        .isNotEqualTo("1");
    assertReferenceUsed();
    assertPreloadedReferenceUsed();
  }

  private void createLedger() throws Exception {
    String workload = Files.writeString(directory.resolve("workload.yaml"), WORKLOAD).toString();
    cluster = new TestCluster(directory.resolve("cluster"));
    String options =
        "--orgs 3 --peers-per-org 2 --orderers 1 --block-timeout-ms 5 --expiry-window-blocks 200"
            + " --set log_segment_kib=64 --set archive_after_segments=1 --workload";
    cluster
        .startCluster(
            Stream.concat(Stream.of(options.split(" ", -1)), Stream.of(workload))
                .toArray(String[]::new))
        .assertSuccess();
    processes = cluster.getProcesses();
    node = cluster.getDirectory().getNode(PEER);
    original =
        cluster.invokeGrain("bank1", OPERATION, "--reference", "r1").assertSuccess().parseJson();
    while (processes.fetchStatus(List.of(PEER)).getFirst().height() < 600) {
      cluster.runCommand("bench --timeout-s 120 --workload", workload).assertSuccess();
    }
    cluster.assertConsistent();
  }

  private void takeFirstSegmentOffline() throws Exception {
    for (String name : cluster.getDirectory().listNodeNames()) {
      if (name.contains("peer") && !name.equals(PEER)) {
        processes.killNodes(List.of(name));
        Files.delete(
            cluster
                .getDirectory()
                .getNode(name)
                .getDataDirectory()
                .resolve("archive/00000000000000000001.log"));
        startPeer(name);
      }
    }
  }

  private void wipePeer() throws Exception {
    processes.killNodes(List.of(PEER));
    LocalFileSystem.INSTANCE.deleteRecursively(node.getDataDirectory());
  }

  private void startPeer(String name) throws Exception {
    processes.startNodes(List.of(name));
    processes.waitUntilReady(List.of(name), TestCluster.TIMEOUT, _ -> {});
  }

  private void startAndAssertReferenceUsed() throws Exception {
    startPeer(PEER);
    assertReferenceUsed();
  }

  private void assertReferenceUsed() throws IOException {
    JsonNode repeat =
        cluster.invokeGrain("bank1", OPERATION, "--reference", "r1").assertSuccess().parseJson();
    assertThat(repeat.required("transaction_id")).isEqualTo(original.required("transaction_id"));
    assertThat(repeat.required("height").asLong()).isEqualTo(1);
    cluster
        .invokeGrain("bank1", OPERATION + "2", "--reference", "r1")
        .assertInvalidRequest("reference");
  }

  /** A preloaded reference is in no block, so it survives only in a copy of its run. */
  private void assertPreloadedReferenceUsed() {
    cluster.runCommand("status --as bank1 --reference preloaded-999").assertSuccess();
    cluster
        .invokeGrain("bank1", OPERATION + "2", "--reference", "preloaded-0")
        .assertInvalidRequest("reference");
  }

  /** Zeroes 8 bytes of each file, also in the staging directory of an interrupted rebuild. */
  private static void overwriteFiles(Path index, StandardOpenOption option) throws IOException {
    try (Stream<Path> paths = Files.walk(index)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.write(file, new byte[8], option);
      }
    }
  }
}
