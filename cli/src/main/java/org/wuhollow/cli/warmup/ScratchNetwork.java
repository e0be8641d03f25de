package org.wuhollow.cli.warmup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.bench.load.BenchOptions;
import org.wuhollow.bench.load.Benchmark;
import org.wuhollow.bench.preload.Preloader;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.peer.PeerNode;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.storage.LocalFileSystem;

/**
 * A small network under load, inside this process and on loopback ports. It has its own keys and
 * genesis, and shares only code and event loops with the real node.
 */
final class ScratchNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchNetwork.class);
  private static final int MEMORY_BUDGET_MIB = 256;
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  /** Small bundles and blocks give the code that runs once for each of them enough calls. */
  private static final int BLOCK_TIMEOUT_MS = 5;

  private final Path path;
  private final NodeRole role;
  private final String orderingPlugin;
  private final Duration duration;
  private final Supplier<List<ContractDefinition>> contracts;
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private volatile @Nullable Benchmark benchmark;

  /** {@code role} is that of the real node, whose code is to be compiled. */
  ScratchNetwork(
      Path path,
      NodeRole role,
      String orderingPlugin,
      Duration duration,
      Supplier<List<ContractDefinition>> contracts) {
    this.contracts = contracts;
    this.path = path;
    this.role = role;
    this.orderingPlugin = orderingPlugin;
    this.duration = duration;
  }

  /** Creates the network, loads it, and deletes it. */
  void runLoad() {
    try (var resources = new ResourceStack()) {
      deleteDirectory();
      resources.push(this::deleteDirectory);
      Path workloadFile = writeWorkload();
      excludeOtherRolesFromOptimization();
      ClusterDirectory cluster = generateNetwork(workloadFile);
      for (String name : cluster.listNodeNames()) {
        if (isStopped.get()) {
          return;
        }
        var context = NodeContext.open(cluster.getNode(name), Clock.systemUTC(), this::abortLoad);
        resources.push(context);
        resources.push(
            context.getSettings().role() == NodeRole.PEER
                ? PeerNode.start(context)
                : OrdererNode.start(context));
      }
      sendLoad(cluster, workloadFile);
    } catch (IOException | InterruptedException | JMException | RuntimeException e) {
      abortLoad(e);
    }
  }

  /** Call this repeatedly until {@link #runLoad} has returned. */
  void requestStop() {
    isStopped.set(true);
    Benchmark running = benchmark;
    if (running != null) {
      var _ = running.requestStop();
    }
  }

  void abortLoad(Throwable failure) {
    if (!isStopped.getAndSet(true)) {
      LOG.warn("The warm-up failed; the node runs without it", failure);
    }
    requestStop();
  }

  private void deleteDirectory() throws IOException {
    if (Files.exists(path)) {
      LocalFileSystem.INSTANCE.deleteRecursively(path);
    }
  }

  private Path writeWorkload() throws IOException {
    return Files.writeString(
        Files.createDirectories(path).resolve("workload.yaml"),
        """
        key_count: 100000
        client_count: 100
        phases: [{duration_s: %s, rate: 100, end_rate: %s}]
        reads: {point_rate: %s}
        """
            .formatted(
                duration.toSeconds(),
                role == NodeRole.PEER ? 2_000 : 400,
                role == NodeRole.PEER ? 200 : 0));
  }

  private ClusterDirectory generateNetwork(Path workloadFile) throws IOException {
    return NetworkGenerator.generate(
        path.resolve("network"),
        new NetworkSpecification()
            .setOrganizationCount(role == NodeRole.PEER ? 3 : 4)
            .setPeersPerOrganization(1)
            .setOrdererCount(role == NodeRole.PEER ? 1 : 4)
            .setOrderingPlugin(orderingPlugin)
            .setContracts(contracts.get())
            .updateLimits(limits -> limits.setBlockTimeoutMs(BLOCK_TIMEOUT_MS))
            .setNodeSetting("memory_budget_mib", MEMORY_BUDGET_MIB)
            .setInitialStateWriter(Preloader.create(workloadFile, null, _ -> {})));
  }

  private void sendLoad(ClusterDirectory cluster, Path workloadFile)
      throws IOException, InterruptedException {
    List<Path> organizations =
        cluster.listOrganizationNames().stream().map(cluster::getOrganizationPath).toList();
    var load =
        new Benchmark(
            new BenchOptions(
                organizations,
                workloadFile,
                1,
                1,
                1,
                null,
                OPERATION_TIMEOUT,
                null,
                List.of(),
                List.of()),
            LOG::debug);
    benchmark = load;
    var _ = load.runWorkload(Map.of());
  }

  /** Leaves the optimizing compiler's time to the code that the real node runs. */
  private void excludeOtherRolesFromOptimization() throws IOException, JMException {
    String patterns =
        (role == NodeRole.PEER
                ? Stream.of("client", "bench", "orderer", "consensus")
                : Stream.of("client", "bench", "peer", "contract", "grain"))
            .map(name -> "\"org/wuhollow/" + name + "/*.*\"")
            .collect(Collectors.joining(","));
    Path file =
        Files.writeString(
            path.resolve("compiler-directives.json"),
            "[{match: [" + patterns + "], c2: {Exclude: true}}]");
    var _ =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "compilerDirectivesAdd",
                new Object[] {new String[] {"'" + file + "'"}},
                new String[] {String[].class.getName()});
  }
}
