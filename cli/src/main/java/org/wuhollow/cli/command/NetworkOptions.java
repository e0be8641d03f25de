package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.preload.Preloader;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.bench.workload.WorkloadParser;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkSpecification;
import picocli.CommandLine.Option;

/** The options that describe a new network. */
public final class NetworkOptions {
  private static final int MIN_ORGANIZATIONS = 3;
  private static final int MAX_NODES = 5000;

  @Option(names = "--orgs", paramLabel = "N", description = "Organizations (default: 4).")
  private @Nullable Integer organizationCount;

  @Option(names = "--peers-per-org", paramLabel = "N", description = "Peers in each (default: 1).")
  private @Nullable Integer peersPerOrganization;

  @Option(
      names = "--orderers",
      paramLabel = "N",
      description = "Orderers (default: 3 under raft; 4 under bft, or 1 with --orgs 3).")
  private @Nullable Integer ordererCount;

  @Option(
      names = "--ordering",
      paramLabel = "bft|raft",
      description = "Consensus plugin (default: bft).")
  private @Nullable String orderingPlugin;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "First port; each node takes two (default: a free range for up, 7050 for init).")
  private @Nullable Integer basePort;

  @Option(
      names = "--block-timeout-ms",
      paramLabel = "MS",
      description = "Minimum interval between two blocks that are not full.")
  private @Nullable Integer blockTimeoutMs;

  @Option(
      names = "--expiry-window-blocks",
      paramLabel = "N",
      description = "Blocks for which a transaction can stay pending.")
  private @Nullable Integer expiryWindowBlocks;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting for every node.yaml, such as monitoring_host=0.0.0.0.")
  private Map<String, String> nodeSettings = new LinkedHashMap<>();

  @Option(
      names = "--workload",
      paramLabel = "F",
      description = "Preload the state and identities that this workload file needs.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Preload this many keys instead of the workload's key_count.")
  private @Nullable Integer keyCount;

  int getBasePort(int defaultPort) {
    return Objects.requireNonNullElse(basePort, defaultPort);
  }

  NetworkSpecification createSpecification(Consumer<String> progress) throws IOException {
    String plugin = Objects.requireNonNullElse(orderingPlugin, NetworkConfiguration.BFT);

    int organizations = checkCount("--orgs", organizationCount, 4, MIN_ORGANIZATIONS, MAX_NODES);
    int defaultOrdererCount = plugin.equals(NetworkConfiguration.BFT) ? 4 : 3;
    if (ordererCount == null && organizations < defaultOrdererCount) {
      progress.accept(
          "Using 1 orderer, which tolerates no fault; for several, pass --orgs 4 or --ordering raft");
      defaultOrdererCount = 1;
    }
    var specification =
        new NetworkSpecification()
            .setOrganizationCount(organizations)
            .setPeersPerOrganization(
                checkCount(
                    "--peers-per-org", peersPerOrganization, 1, 1, MAX_NODES / organizations))
            .setOrdererCount(
                checkCount("--orderers", ordererCount, defaultOrdererCount, 1, MAX_NODES))
            .setOrderingPlugin(plugin)
            .setBasePort(getBasePort(0))
            .setContracts(BundledDefinitions.createDefinitions());
    if (blockTimeoutMs != null) {
      int timeoutMs = blockTimeoutMs;
      specification.updateLimits(limits -> limits.setBlockTimeoutMs(timeoutMs));
    }
    if (expiryWindowBlocks != null) {
      int blockCount = expiryWindowBlocks;
      specification.updateLimits(limits -> limits.setExpiryWindowBlocks(blockCount));
    }
    checkCount("--keys", keyCount, 1, 1, Workload.MAX_KEY_COUNT);
    nodeSettings.forEach(specification::setNodeSetting);
    if (workloadFile != null || keyCount != null) {
      specification.setInitialStateWriter(Preloader.create(workloadFile, keyCount, progress));
    }
    return specification;
  }

  void preloadReferences(ClusterDirectory directory) throws IOException, InterruptedException {
    if (workloadFile != null) {
      Workload workload = WorkloadParser.parseFile(workloadFile);
      for (String name : directory.listNodeNames()) {
        BenchPreloadCommand.preloadPeer(directory.getNode(name), workload);
      }
    }
  }

  /** Refuses options that contradict the network that the directory already holds. */
  void checkMatches(NetworkConfiguration genesis) {
    int organizations = genesis.getOrganizations().size();
    checkEqual("--orgs", organizationCount, organizations);
    checkEqual("--peers-per-org", peersPerOrganization, genesis.getPeers().size() / organizations);
    checkEqual("--orderers", ordererCount, genesis.getOrderers().size());
    checkEqual("--ordering", orderingPlugin, genesis.getMessage().getOrderingPlugin());
    checkEqual("--base-port", basePort, genesis.getOrderers().getFirst().getPort());
    checkEqual(
        "--expiry-window-blocks", expiryWindowBlocks, genesis.getLimits().getExpiryWindowBlocks());
    checkEqual("--block-timeout-ms", blockTimeoutMs, genesis.getLimits().getBlockTimeoutMs());
  }

  /** Refuses a preload that the directory's network was not created with. */
  void checkPreload(ClusterDirectory directory, Consumer<String> progress) throws IOException {
    if (workloadFile != null || keyCount != null) {
      Preloader.create(workloadFile, keyCount, progress).checkExisting(directory);
    }
  }

  private static void checkEqual(String option, @Nullable Object requested, Object actual) {
    if (requested != null && !requested.equals(actual)) {
      throw new IllegalArgumentException(
          "the directory holds a network with %s %s, not %s; omit the option or choose a new directory"
              .formatted(option, actual, requested));
    }
  }

  public static int checkCount(
      String option, @Nullable Integer value, int defaultValue, int minimum, int maximum) {
    int count = Objects.requireNonNullElse(value, defaultValue);
    if (count < minimum || count > maximum) {
      throw new UsageException(
          String.format(
              Locale.ROOT, "%s is %d, but must be from %d to %d", option, count, minimum, maximum));
    }
    return count;
  }
}
