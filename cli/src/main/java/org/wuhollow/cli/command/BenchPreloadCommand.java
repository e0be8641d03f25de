package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.preload.Preloader;
import org.wuhollow.bench.preload.ReferenceShares;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.bench.workload.WorkloadParser;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.reference.ReferencePreloader;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.storage.LocalFileSystem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "preload",
    description =
        "Prepares a stopped peer of a preloaded network: regenerates initial-state.bin if it is missing,"
            + " and adds its organization's share of the workload's preloaded_reference_count.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class BenchPreloadCommand implements Callable<Integer> {
  @Mixin private PeerDirectoryOption peerDirectory;
  @Mixin private Output output;

  @Option(names = "--workload", required = true, paramLabel = "F", description = "Workload file.")
  private Path workloadFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeDirectory node = peerDirectory.loadDirectory();
    Workload workload = WorkloadParser.parseFile(workloadFile);
    if (!Files.exists(node.getInitialStateFile())) {
      try (var _ = DirectoryLock.acquire(node.path())) {
        output.printProgress("regenerating " + node.getInitialStateFile());
        Preloader.regenerateInitialState(node);
      }
    }
    long count = preloadPeer(node, workload);
    output.printResult(Map.of("reference_count", count), "Preloaded " + count + " references");
    return ExitCodes.SUCCESS;
  }

  /** Returns the number of references, which is 0 for a node that is no peer of the genesis. */
  static long preloadPeer(NodeDirectory node, Workload workload)
      throws IOException, InterruptedException {
    NetworkConfiguration genesis = node.loadGenesisConfiguration();
    NodeDefinition peer = genesis.findPeer(node.loadSettings().nodeId());
    if (peer == null || workload.preloadedReferenceCount() == 0) {
      return 0;
    }
    long count =
        ReferenceShares.countReferences(
            workload, new Members(genesis.getOrganizations()), peer.getOrganizationId());
    try (var _ = DirectoryLock.acquire(node.path())) {
      ReferencePreloader.writeReferences(
          LocalFileSystem.INSTANCE,
          node.getDataDirectory(),
          genesis.getNetworkId(),
          peer.getOrganizationId(),
          count);
    }
    return count;
  }
}
