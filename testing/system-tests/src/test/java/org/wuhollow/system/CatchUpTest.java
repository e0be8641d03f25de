package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.system.faulty.LyingPeer;
import org.wuhollow.transport.Transport;

/** Peers return from a pause, an empty disk, damage and a backup, under load and beside a liar. */
class CatchUpTest {
  private static final String WORKLOAD =
      """
      key_count: 60000
      account_count: 100
      client_count: 20
      duplicate_fraction: 0.05
      phases: [{duration_s: 10, rate: 150}]
      """;
  private static final String LIAR = "trader1-peer2";
  private static final String PAUSED_PEER = "warehouse1-peer2";
  private static final String WIPED_PEER = "bank1-peer2";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<String> histories = new CopyOnWriteArrayList<>();
  private volatile boolean isLoadRunning = true;
  private TestCluster cluster;
  private LocalCluster processes;
  private NetworkConfiguration genesis;
  private Transport transport;
  private Process liar;

  @AfterEach
  void stopProcesses() {
    isLoadRunning = false;
    if (liar != null) {
      liar.destroyForcibly();
    }
    if (transport != null) {
      transport.close();
    }
    cluster.close();
  }

  @Test
  void peersReturnToTheCommonCommitHash() throws Exception {
    startNetwork();
    cluster.signalNode(PAUSED_PEER, "STOP");
    FutureTask<Void> load = new FutureTask<>(this::runLoad, null);
    Thread.startVirtualThread(load);

    resumeAfterPruningAndArchiving();
    refillEmptyDiskDespiteAKill();
    repairArchivedBlock();
    restoreFromBackup();

    isLoadRunning = false;
    load.get();
    assertOrdererDiskIsBounded();
    resubmitAfterSnapshotOnTheAdminsWord();
    cluster.assertConsistent();
    cluster.runCommand("audit --history", histories.toArray(String[]::new)).assertSuccess();
  }

  private void startNetwork() throws Exception {
    Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    cluster = new TestCluster(directory.resolve("cluster"));
    String options =
        "--orgs 3 --peers-per-org 2 --orderers 1 --block-timeout-ms 5 --expiry-window-blocks 400"
            + " --set log_segment_kib=128 --set retained_segments=1 --set archive_after_segments=2"
            + " --set catch_up_mode=replay --workload";
    cluster
        .startCluster(
            Stream.concat(
                    Stream.of(options.split(" ", -1)), Stream.of(directory + "/workload.yaml"))
                .toArray(String[]::new))
        .assertSuccess();
    processes = cluster.getProcesses();
    genesis = cluster.getDirectory().loadGenesisConfiguration();
    transport =
        new Transport(getNode("orderer1").getCredentialFile(), () -> genesis, Clock.systemUTC());
    processes.killNodes(List.of(LIAR));
    liar =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx300m",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                LyingPeer.class.getName(),
                "--dir",
                getNode(LIAR).path().toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("liar.log").toFile())
            .start();
    waitUntil("the liar is ready", () -> getReport(LIAR).state() == NodeReport.State.READY);
  }

  private void runLoad() {
    while (isLoadRunning) {
      String history = directory.resolve("history" + histories.size()).toString();
      cluster
          .runCommand(
              "bench --timeout-s 120 --history",
              history,
              "--workload",
              directory + "/workload.yaml")
          .assertSuccess();
      histories.add(history);
    }
  }

  private void resumeAfterPruningAndArchiving() throws Exception {
    waitUntil("the head is far ahead", () -> getHeight("orderer1") > 800);
    waitUntil("the orderer has pruned", () -> getHead("orderer1").getFirstHeight() > 400);
    waitUntil("block 1 is archived", () -> Files.exists(getFirstArchivedSegment("bank1-peer1")));

    waitUntil(
        "the initial state is archived",
        () -> Files.isSymbolicLink(getNode("bank1-peer1").getInitialStateFile()));
    cluster.signalNode(PAUSED_PEER, "CONT");
    waitUntil("the replay has begun", () -> getHeight(PAUSED_PEER) > 200);
    processes.killNodes(List.of("warehouse1-peer1"));
    waitUntilWhole(PAUSED_PEER);
    processes.startNodes(List.of("warehouse1-peer1"));
    waitUntilWhole("warehouse1-peer1");
  }

  private void refillEmptyDiskDespiteAKill() throws Exception {
    NodeDirectory node = wipePeer(WIPED_PEER);
    Files.delete(node.getInitialStateFile());
    Files.writeString(
        node.getSettingsFile(),
        Files.readString(node.getSettingsFile())
            .replaceFirst("(?m)^catch_up_mode:.*", "catch_up_mode: snapshot"));

    processes.startNodes(List.of(WIPED_PEER));
    waitUntil(
        "the download has begun",
        () ->
            Files.exists(node.getDataDirectory().resolve("snapshot/manifest"))
                || readLog(WIPED_PEER).contains("Installed the snapshot"));
    processes.killNodes(List.of(WIPED_PEER));
    processes.startNodes(List.of(WIPED_PEER));
    waitUntilWhole(WIPED_PEER);
    waitUntil("the initial state is fetched", () -> Files.exists(node.getInitialStateFile()));

    assertThat(readLog(WIPED_PEER)).contains("Installed the snapshot", "Dropping source " + LIAR);
    assertThat(node.getInitialStateFile())
        .hasSameBinaryContentAs(cluster.getDirectory().getInitialStateFile());
  }

  private void repairArchivedBlock() throws Exception {
    StoredBlock expected = readBlock(PAUSED_PEER, 1);
    try (var segment =
        new RandomAccessFile(getFirstArchivedSegment("bank1-peer1").toFile(), "rw")) {
      segment.seek(20);
      segment.write(new byte[64]);
    }

    // Only a read from the disk finds the damage. Until the load has evicted block 1 from the
    // peer's cache of recent blocks, the reads come from there.
    waitUntil(
        "the repair is logged",
        () -> {
          assertThat(readBlock("bank1-peer1", 1)).isEqualTo(expected);
          return readLog("bank1-peer1").contains("Repaired blocks 1 to");
        });

    waitUntil("block 1 is served again", () -> readBlock("bank1-peer1", 1).equals(expected));
  }

  private void restoreFromBackup() throws Exception {
    String backup = directory.resolve("backup").toString();
    String path = getNode(PAUSED_PEER).path().toString();
    CommandResult.runCommand(List.of("backup", "--dir", path, "--to", backup)).assertSuccess();
    List<String> restore = List.of("restore", "--dir", path, "--from", backup);
    processes.killNodes(List.of(PAUSED_PEER));
    CommandResult.runCommand(restore).assertFailure("is not empty");

    wipePeer(PAUSED_PEER);
    CommandResult.runCommand(restore).assertSuccess();
    processes.startNodes(List.of(PAUSED_PEER));
    waitUntilWhole(PAUSED_PEER);

    assertThat(readLog(PAUSED_PEER)).contains("Installed the snapshot");
  }

  private void assertOrdererDiskIsBounded() throws Exception {
    long height = getHeight("orderer1");
    waitUntil(
        "the orderer holds only recent blocks",
        () -> getHead("orderer1").getFirstHeight() > height / 2);
  }

  private void resubmitAfterSnapshotOnTheAdminsWord() throws Exception {
    JsonNode original =
        cluster
            .invokeGrain("bank1", "open_account owner=trader1 account=test")
            .assertSuccess()
            .parseJson();
    long height = original.path("height").asLong();
    StoredBlock block = readBlock("trader1-peer1", height);
    cluster.assertConsistent();
    processes.killNodes(List.of("bank1-peer1"));
    String path = wipePeer(WIPED_PEER).path().toString();
    String organization = cluster.getDirectory().getOrganizationPath("bank1").toString();
    CommandResult.runCommand(
            List.of("fetch-snapshot", "--dir", path, "--organization", organization))
        .assertSuccess();
    processes.startNodes(List.of(WIPED_PEER));
    processes.waitUntilReady(List.of(WIPED_PEER), TestCluster.TIMEOUT, _ -> {});

    submitBundle(Batches.decode(block.getBlock().getPayloads(0)).getFirst());

    assertThat(readBlock(WIPED_PEER, height + 1).getFlags().byteAt(0))
        .isEqualTo((byte) ValidityFlag.DUPLICATE_VALUE);
    JsonNode status =
        cluster
            .runCommand("status --json --as bank1", original.path("transaction_id").asText())
            .assertSuccess()
            .parseJson();
    assertThat(status.path("flag").asText()).isEqualTo("VALID");
    assertThat(status.path("height").asLong()).isEqualTo(height);
    processes.startNodes(List.of("bank1-peer1"));
    waitUntilWhole(WIPED_PEER);
  }

  private void submitBundle(ByteString bundle) throws Exception {
    CompletableFuture<SubmitResponse> answer = new CompletableFuture<>();
    OrderingServiceGrpc.newStub(getChannel("orderer1"))
        .submit(
            new StreamObserver<>() {
              @Override
              public void onNext(SubmitResponse response) {
                answer.complete(response);
              }

              @Override
              public void onError(Throwable error) {
                answer.completeExceptionally(error);
              }

              @Override
              public void onCompleted() {}
            })
        .onNext(SubmitRequest.newBuilder().setRequestId(1).setBundle(bundle).build());
    assertThat(answer.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).getStatus())
        .isEqualTo(SubmitResponse.Status.ACCEPTED);
  }

  private NodeDirectory wipePeer(String name) throws Exception {
    processes.killNodes(List.of(name));
    LocalFileSystem.INSTANCE.deleteRecursively(getNode(name).getDataDirectory());
    return getNode(name);
  }

  /** Waits until the peer is ready at the current head and holds every block. */
  private void waitUntilWhole(String name) throws Exception {
    long height = getHeight("orderer1");
    waitUntil(
        name + " is ready with blocks 1 to " + height,
        () -> {
          NodeReport report = getReport(name);
          return report.state() == NodeReport.State.READY
              && report.height() >= height
              && report.details().path("first_height").asLong() == 1;
        });
  }

  private long getHeight(String name) {
    HeadResponse head = getHead(name);
    return head.hasHead() ? BlockHeader.decode(head.getHead().getHeader()).height() : 0;
  }

  private HeadResponse getHead(String name) {
    return connectTo(name).getHead(HeadRequest.getDefaultInstance());
  }

  private StoredBlock readBlock(String name, long height) {
    return connectTo(name)
        .deliverCommitted(
            DeliverRequest.newBuilder().setStartHeight(height).setEndHeight(height).build())
        .next();
  }

  private DeliveryServiceGrpc.DeliveryServiceBlockingStub connectTo(String name) {
    return DeliveryServiceGrpc.newBlockingStub(getChannel(name))
        .withWaitForReady()
        .withDeadlineAfter(TestCluster.TIMEOUT);
  }

  private ManagedChannel getChannel(String name) {
    return transport.getChannel(genesis.findNode(name).getId());
  }

  private NodeReport getReport(String name) throws Exception {
    return processes.fetchStatus(List.of(name)).getFirst();
  }

  private NodeDirectory getNode(String name) {
    return cluster.getDirectory().getNode(name);
  }

  private Path getFirstArchivedSegment(String name) {
    return getNode(name).getDataDirectory().resolve("archive/00000000000000000001.log");
  }

  private String readLog(String name) throws IOException {
    return Files.readString(getNode(name).getLogDirectory().resolve("node.log"));
  }

  /** A failed call counts as false. */
  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (true) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (StatusRuntimeException e) {
        // The node is restarting or repairing.
      }
      assertThat(deadlineNanos - System.nanoTime())
          .as("time left until " + description)
          .isPositive();
      Thread.sleep(25);
    }
  }
}
