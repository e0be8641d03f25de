package org.wuhollow.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.wuhollow.bench.preload.Preloader;
import org.wuhollow.cli.command.BundledDefinitions;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.NodeDefinition;

/** A new preloaded network and its workload, scaled so that a short run reaches every rollover. */
public record ChaosNetwork(ClusterDirectory directory, Path workloadFile) {
  private static final int LOG_SEGMENT_KIB = 64;
  private static final int EXPIRY_WINDOW_BLOCKS = 400;
  private static final int MEMORY_BUDGET_MIB = 768;

  public static ChaosNetwork create(
      Path path, NetworkSpecification specification, long seed, int rate) throws IOException {
    // The generator needs an empty directory.
    Path draft = Files.createTempFile("wuhollow-chaos", ".yaml");
    try {
      ChaosLoad.writeWorkload(draft, seed, rate);
      specification
          .setContracts(BundledDefinitions.createDefinitions())
          .setInitialStateWriter(Preloader.create(draft, null, _ -> {}))
          .setNodeSetting("log_segment_kib", LOG_SEGMENT_KIB)
          .setNodeSetting("memory_budget_mib", MEMORY_BUDGET_MIB)
          .updateLimits(limits -> limits.setExpiryWindowBlocks(EXPIRY_WINDOW_BLOCKS));
      ClusterDirectory directory = NetworkGenerator.generate(path, specification);
      return new ChaosNetwork(directory, Files.copy(draft, path.resolve("workload.yaml")));
    } finally {
      Files.delete(draft);
    }
  }

  public ScheduleGenerator createGenerator(long seed, List<FaultKind> kinds) throws IOException {
    NetworkConfiguration genesis = directory.loadGenesisConfiguration();
    int ordererCount = genesis.getOrderers().size();
    boolean isByzantine = genesis.getMessage().getOrderingPlugin().equals(NetworkConfiguration.BFT);
    return new ScheduleGenerator(
        seed,
        kinds,
        ordererCount,
        (ordererCount - 1) / (isByzantine ? 3 : 2),
        genesis.getPeers().stream().map(NodeDefinition::getName).toList());
  }
}
