package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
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
            Duration.ofSeconds(1),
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
            Duration.ofSeconds(1),
            () -> {
              isNetworkRequested.set(true);
              throw new IllegalStateException("the test defines no contracts");
            });

    network.runLoad(Duration.ofSeconds(1), () -> true);

    assertThat(isNetworkRequested).isFalse();
    assertThat(path).doesNotExist();
  }
}
