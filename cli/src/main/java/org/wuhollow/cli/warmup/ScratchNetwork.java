package org.wuhollow.cli.warmup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.peer.PeerNode;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.storage.LocalFileSystem;

/**
 * A small network under load, inside this process and on loopback ports. It has its own keys and
 * genesis, and shares only code and event loops with the real node.
 */
final class ScratchNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchNetwork.class);
  private static final int MEMORY_BUDGET_MIB = 256;
  private static final int KEYS_PER_SECOND = 5_000;
  private static final int MAX_KEY_COUNT = 20_000;
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  /**
   * With a fixed rate, a slow machine would queue the excess on the event loops that the real node
   * shares, and the real node could neither answer nor receive the load that ends the warm-up.
   */
  private static final int MAX_OPEN_CALLS_PER_CORE = 32;

  /** Small bundles and blocks give the code that runs once for each of them enough calls. */
  private static final int BLOCK_TIMEOUT_MS = 5;

  private final Path path;
  private final DiskReserve diskReserve;
  private final WarmUpPlan plan;
  private final String orderingPlugin;
  private final Supplier<List<ContractDefinition>> contracts;
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private volatile boolean hasFailed;
  private volatile @Nullable Benchmark benchmark;
  private volatile @Nullable Thread uncommonTrafficThread;

  ScratchNetwork(
      Path path,
      DiskReserve diskReserve,
      WarmUpPlan plan,
      String orderingPlugin,
      Supplier<List<ContractDefinition>> contracts) {
    this.contracts = contracts;
    this.path = path;
    this.diskReserve = diskReserve;
    this.plan = plan;
    this.orderingPlugin = orderingPlugin;
  }

  /** Creates a network, loads it, and deletes it. */
  void runLoad(Duration maxDuration, BooleanSupplier isComplete) {
    if (isStopped.get()) {
      return;
    }
    try (var resources = new ResourceStack()) {
      deleteDirectory();
      resources.push(this::deleteDirectory);
      diskReserve.checkFreeSpace(Files.createDirectories(path));
      Path workloadFile = writeWorkload(Math.max(1, maxDuration.toSeconds()));
      excludeOtherRolesFromOptimization();
      var ports = new ScratchPorts();
      resources.push(ports);
      ClusterDirectory cluster = generateNetwork(workloadFile, ports);
      List<ResourceStack> nodes = new ArrayList<>();
      resources.push(() -> closeConcurrently(nodes));
      for (String name : cluster.listNodeNames()) {
        if (isStopped.get()) {
          return;
        }
        nodes.add(new ResourceStack());
        startNode(cluster.getNode(name), nodes.getLast());
      }
      if (isStopped.get()) {
        return;
      }
      Map<String, ScratchGateway> gateways = new HashMap<>();
      if (plan.hasGateways()) {
        for (String name : cluster.listOrganizationNames()) {
          var gateway = new ScratchGateway(cluster.loadOrganization(name));
          resources.push(gateway);
          gateways.put(name, gateway);
        }
      }
      resources.push(startUncommonTraffic(cluster, isComplete));
      sendLoad(cluster, workloadFile, gateways);
    } catch (IOException | InterruptedException | JMException | RuntimeException e) {
      abortLoad(e);
    }
  }

  private void startNode(NodeDirectory directory, ResourceStack resources) throws IOException {
    var context = NodeContext.open(directory, Clock.systemUTC(), this::abortLoad);
    resources.push(context);
    resources.push(
        context.getSettings().role() == NodeRole.PEER
            ? PeerNode.start(context)
            : OrdererNode.start(context, OrdererNode.Wiring.SCRATCH));
    // It closes first, which frees the event loops for the real node.
    resources.push(context.getTransport());
  }

  /** In sequence, each node would keep reconnecting to those that have closed before it. */
  private static void closeConcurrently(List<ResourceStack> nodes) {
    try (var executor = Executors.newThreadPerTaskExecutor(Threads.createFactory("scratch"))) {
      nodes.forEach(node -> executor.execute(node::close));
    }
  }

  /** Call this repeatedly until {@link #runLoad} has returned. */
  void requestStop() {
    isStopped.set(true);
    stopBenchmark();
    Thread thread = uncommonTrafficThread;
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void stopBenchmark() {
    Benchmark running = benchmark;
    if (running != null) {
      var _ = running.requestStop();
    }
  }

  void abortLoad(Throwable failure) {
    if (!isStopped.getAndSet(true)) {
      hasFailed = true;
      LOG.warn("The warm-up failed; the process runs without it", failure);
    }
    requestStop();
  }

  boolean hasFailed() {
    return hasFailed;
  }

  private void deleteDirectory() throws IOException {
    if (Files.exists(path)) {
      LocalFileSystem.INSTANCE.deleteRecursively(path);
    }
  }

  private Path writeWorkload(long durationSeconds) throws IOException {
    // With one core, the full rate would leave the compiler no time.
    int writeRate = plan.writeRate / (Runtime.getRuntime().availableProcessors() == 1 ? 3 : 1);
    return Files.writeString(
        Files.createDirectories(path).resolve("workload.yaml"),
        """
        key_count: %s
        client_count: 100
        account_count: 1000
        phases: [{duration_s: %s, rate: %s}]
        reads: {point_rate: %s, range_rate: %s}
        hot: {key_count: 3, read_fraction: 0.05}
        race_fraction: 0.005
        duplicate_fraction: 0.005
        reference_fraction: 0.98
        """
            .formatted(
                Math.min(MAX_KEY_COUNT, KEYS_PER_SECOND * durationSeconds),
                durationSeconds,
                writeRate,
                plan.pointReadRate,
                Math.min(1, plan.pointReadRate)));
  }

  private ClusterDirectory generateNetwork(Path workloadFile, ScratchPorts ports)
      throws IOException {
    NetworkSpecification specification =
        new NetworkSpecification()
            .setOrganizationCount(plan.organizationCount)
            .setPeersPerOrganization(1)
            .setOrdererCount(plan.ordererCount)
            .setOrderingPlugin(orderingPlugin)
            .setContracts(contracts.get())
            .updateLimits(limits -> limits.setBlockTimeoutMs(BLOCK_TIMEOUT_MS))
            .setNodeSetting("memory_budget_mib", MEMORY_BUDGET_MIB)
            .setInitialStateWriter(Preloader.create(workloadFile, null, _ -> {}));
    return NetworkGenerator.generate(
        path.resolve("network"),
        specification.setAddresses(ports.reserveAddresses(specification.getNodeNames())));
  }

  private AutoCloseable startUncommonTraffic(ClusterDirectory cluster, BooleanSupplier isComplete) {
    var isClosed = new AtomicBoolean();
    Runnable sender =
        () -> {
          try {
            new UncommonTraffic(cluster)
                .sendUntil(() -> isStopped.get() || isClosed.get() || isComplete.getAsBoolean());
            stopBenchmark();
          } catch (IOException | InterruptedException | ExecutionException e) {
            abortLoad(e);
          }
        };
    Thread thread = Thread.ofPlatform().daemon().name("uncommon-traffic").start(sender);
    uncommonTrafficThread = thread;
    return () -> {
      isClosed.set(true);
      thread.join();
    };
  }

  private void sendLoad(
      ClusterDirectory cluster, Path workloadFile, Map<String, ScratchGateway> gateways)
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
            (long) MAX_OPEN_CALLS_PER_CORE * Runtime.getRuntime().availableProcessors(),
            LOG::debug);
    benchmark = load;
    var _ = load.runWorkload(gateways);
  }

  /** Leaves the optimizing compiler's time to the code that the real node runs. */
  private void excludeOtherRolesFromOptimization() throws IOException, JMException {
    String patterns =
        plan.listUnusedMethodPatterns().stream()
            .map(pattern -> '"' + pattern + '"')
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
