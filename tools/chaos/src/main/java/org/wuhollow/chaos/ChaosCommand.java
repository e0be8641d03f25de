package org.wuhollow.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.load.BenchOptions;
import org.wuhollow.cli.command.ExitCodes;
import org.wuhollow.cli.command.ExtensionCommand;
import org.wuhollow.cli.command.NetworkOptions;
import org.wuhollow.cli.command.Output;
import org.wuhollow.cli.command.UsageException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.storage.LocalFileSystem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "chaos",
    description = "Runs seeded faults on a new local cluster under load, and checks the promises.",
    showDefaultValues = true)
public final class ChaosCommand implements ExtensionCommand {
  /** Each pair of nodes has a listening proxy. */
  private static final int MAX_NODES = 64;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A new directory to keep. Without it, a temporary one is kept after a failure.")
  private @Nullable Path path;

  @Option(names = "--seed", paramLabel = "S", description = "Seeds the schedule and the load.")
  private @Nullable Long requestedSeed;

  @Option(names = "--rounds", paramLabel = "N", description = "Rounds of concurrent faults.")
  private int roundCount = FaultKind.values().length;

  @Option(names = "--faults", paramLabel = "KIND", split = ",", description = "Kinds to draw from.")
  private List<FaultKind> kinds = List.of(FaultKind.values());

  @Option(names = "--ordering", paramLabel = "raft|bft", description = "Consensus plugin.")
  private String plugin = NetworkConfiguration.BFT;

  @Option(names = "--orderers", paramLabel = "N", description = "3 under raft, 4 under bft.")
  private @Nullable Integer requestedOrdererCount;

  @Option(names = "--orgs", paramLabel = "N", description = "Organizations; at least the orderers.")
  private @Nullable Integer requestedOrganizationCount;

  @Option(names = "--peers-per-org", paramLabel = "N", description = "Peers in each organization.")
  private int peersPerOrganization = 2;

  @Option(names = "--rate", paramLabel = "N", description = "Writes, and reads, per second.")
  private int rate = 100;

  @Option(names = "--sdk-instances", paramLabel = "N", description = "SDK instances of the load.")
  private int sdkInstanceCount = 1;

  @Option(names = "--base-port", paramLabel = "P", description = "First port; 0 finds free ones.")
  private int basePort;

  @Option(names = "--timeout-s", paramLabel = "S", description = "Limit of each recovery.")
  private int timeoutSeconds = 120;

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    NetworkSpecification specification = createSpecification();
    long seed =
        Objects.requireNonNullElse(requestedSeed, ThreadLocalRandom.current().nextLong(1_000_000));
    Path directory = path == null ? Files.createTempDirectory("wuhollow-chaos") : path;
    ChaosNetwork network =
        UsageException.callWithArguments(
            () -> ChaosNetwork.create(directory, specification, seed, rate));
    Schedule schedule =
        network.createGenerator(seed, kinds).generateScheduleWithGateways(roundCount);
    output.printProgress("Seed " + seed + ", in " + directory + "\n" + schedule.formatText());
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    ChaosReport report =
        new ChaosRun(
                network.directory(),
                network.workloadFile(),
                sdkInstanceCount,
                timeout,
                output::printProgress)
            .runSchedule(schedule);
    output.printResult(report, report.formatText());
    if (!report.isPassed()) {
      output.printProgress(
          String.format(
              Locale.ROOT,
              "error: a promise is broken; the logs are in %s, and --seed %d repeats the schedule",
              directory,
              seed));
      return ExitCodes.FAILURE;
    }
    if (path == null) {
      LocalFileSystem.INSTANCE.deleteRecursively(directory);
    }
    return ExitCodes.SUCCESS;
  }

  private NetworkSpecification createSpecification() {
    int defaultOrdererCount = plugin.equals(NetworkConfiguration.BFT) ? 4 : 3;
    int ordererCount =
        NetworkOptions.checkCount(
            "--orderers", requestedOrdererCount, defaultOrdererCount, 1, MAX_NODES / 2);
    int maxPeerCount = MAX_NODES - ordererCount;
    int organizationCount =
        NetworkOptions.checkCount(
            "--orgs", requestedOrganizationCount, Math.max(3, ordererCount), 3, maxPeerCount);
    NetworkOptions.checkCount(
        "--peers-per-org", peersPerOrganization, 0, 1, maxPeerCount / organizationCount);
    NetworkOptions.checkCount("--rounds", roundCount, 0, 1, 2_000);
    NetworkOptions.checkCount("--rate", rate, 0, 1, 100_000);
    NetworkOptions.checkCount(
        "--sdk-instances", sdkInstanceCount, 0, 1, BenchOptions.MAX_SDK_INSTANCES);
    NetworkOptions.checkCount("--timeout-s", timeoutSeconds, 0, 1, 3_600);
    return new NetworkSpecification()
        .setOrderingPlugin(plugin)
        .setOrdererCount(ordererCount)
        .setOrganizationCount(organizationCount)
        .setPeersPerOrganization(peersPerOrganization)
        .setBasePort(basePort);
  }
}
