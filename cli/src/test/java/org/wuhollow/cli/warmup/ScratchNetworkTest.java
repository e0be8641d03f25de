package org.wuhollow.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.command.BundledDefinitions;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeSettings;

final class ScratchNetworkTest {
  @TempDir private Path directory;

  /** A stopped node can have any other port, so the kernel must assign those of a warm-up. */
  @Test
  void listensOnlyOnEphemeralPorts() throws IOException {
    Path rangeFile = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    assumeThat(rangeFile).exists();
    int minPort = new Scanner(Files.readAllLines(rangeFile).getFirst()).nextInt();
    Path path = directory.resolve("warm-up");
    Set<Integer> ports = ConcurrentHashMap.newKeySet();
    var network =
        new ScratchNetwork(
            path,
            new DiskReserve(0),
            WarmUpPlan.PEER,
            "raft",
            BundledDefinitions::createDefinitions);

    // The condition is tested only once all nodes listen.
    network.runLoad(
        Duration.ofSeconds(1),
        () -> {
          assertDoesNotThrow(() -> ports.addAll(listPorts(path.resolve("network"))));
          return true;
        });

    assertThat(ports).isNotEmpty().allMatch(port -> port >= minPort);
  }

  @Test
  void runsTheCollectorAndLetsAPeerOptimizeIt() {
    Path path = directory.resolve("warm-up");
    var hasCollected = new AtomicBoolean();
    Duration maxDuration = Duration.ofSeconds(60);
    var network =
        new ScratchNetwork(
            path,
            new DiskReserve(0),
            WarmUpPlan.PEER,
            "raft",
            BundledDefinitions::createDefinitions);

    network.runLoad(
        maxDuration,
        () -> {
          hasCollected.set(
              assertDoesNotThrow(() -> hasCollectedProposals(path.resolve("network"))));
          return hasCollected.get();
        });

    assertThat(hasCollected).isTrue();
    assertThat(WarmUpPlan.PEER.listUnusedMethodPatterns())
        .noneMatch(pattern -> pattern.startsWith("org/wuhollow/client"));
  }

  private static boolean hasCollectedProposals(Path clusterPath) throws IOException {
    var cluster = new ClusterDirectory(clusterPath);
    String name = cluster.loadGenesisConfiguration().getPeers().getFirst().getName();
    int port = cluster.getNode(name).loadSettings().monitoringPort();
    URL url = URI.create("http://127.0.0.1:" + port + "/metrics").toURL();
    try (InputStream input = url.openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .anyMatch(line -> line.matches("wuhollow_collector_proposals_total\\S* [1-9].*"));
    }
  }

  private static List<Integer> listPorts(Path clusterPath) throws IOException {
    var cluster = new ClusterDirectory(clusterPath);
    List<Integer> ports = new ArrayList<>();
    for (String name : cluster.listNodeNames()) {
      NodeSettings settings = cluster.getNode(name).loadSettings();
      ports.addAll(List.of(settings.listenPort(), settings.monitoringPort()));
    }
    return ports;
  }

  @Test
  void createsNoNetworkOnANearlyFullDiskAndDeletesAnEarlierOne() throws IOException {
    Path path = Files.createDirectory(directory.resolve("warm-up"));
    var isNetworkRequested = new AtomicBoolean();
    var network =
        new ScratchNetwork(
            path,
            new DiskReserve(Long.MAX_VALUE),
            WarmUpPlan.PEER,
            "raft",
            () -> {
              isNetworkRequested.set(true);
              throw new IllegalStateException("the test defines no contracts");
            });

    network.runLoad(Duration.ofSeconds(1), () -> true);

    assertThat(isNetworkRequested).isFalse();
    assertThat(path).doesNotExist();
  }
}
