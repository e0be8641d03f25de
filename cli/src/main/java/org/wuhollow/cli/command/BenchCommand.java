package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.load.BenchOptions;
import org.wuhollow.bench.load.Benchmark;
import org.wuhollow.bench.report.Report;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.bench.workload.WorkloadParser;
import org.wuhollow.cli.cluster.ExitHooks;
import org.wuhollow.cli.cluster.LocalGateways;
import org.wuhollow.cli.warmup.WarmUp;
import org.wuhollow.cli.warmup.WarmUpPlan;
import org.wuhollow.transport.OrganizationDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Picocli would demand a required option for the subcommands too, so this class checks them. */
@Command(
    name = "bench",
    description = "Sends a workload as open-loop load, and reports the result.",
    subcommands = {
      BenchMergeCommand.class,
      BenchPlotCommand.class,
      BenchPreloadCommand.class,
      BenchValidateCommand.class
    })
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class BenchCommand implements Callable<Integer> {
  private enum Route {
    SDK,
    GATEWAY
  }

  private static final long SHUTDOWN_TIMEOUT_S = 20;

  @Mixin private BenchTargetOptions target;
  @Mixin private BenchReportOptions reportOptions;
  @Mixin private Output output;

  @Option(names = "--workload", paramLabel = "F", description = "Workload file. Required.")
  private @Nullable Path workloadFile;

  @Option(names = "--rate-scale", paramLabel = "X", description = "Multiplies every rate.")
  private double rateScale = 1;

  @Option(names = "--time-scale", paramLabel = "X", description = "Multiplies every duration.")
  private double timeScale = 1;

  @Option(
      names = "--sdk-instances",
      paramLabel = "N",
      description = "Independent SDK instances (default and minimum: one per organization).")
  private int sdkInstances = 1;

  @Option(
      names = "--history",
      paramLabel = "H",
      description = "Record all that clients send and receive, for audit --history.")
  private @Nullable Path historyFile;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      converter = StartTimeConverter.class,
      description = "Start that all load hosts share: Unix seconds, or 2030-01-31T12:00:00Z.")
  private @Nullable Instant startTime;

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "Timeout of each operation and read (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 30;

  @Option(
      names = "--via",
      paramLabel = "sdk|gateway",
      description = "With gateway, start one per organization and send over HTTP (default: sdk).")
  private Route route = Route.SDK;

  @Option(
      names = "--affected",
      paramLabel = "ORG",
      split = ",",
      description = "Also report the operations that these organizations neither call nor guard.")
  private List<String> affectedOrganizations = new ArrayList<>();

  // Off by default, since a workload's ramp does the same. See journal/warm-up.md.
  @Option(
      names = "--warm-up-s",
      paramLabel = "S",
      description =
          "First warm this process's own code for S to 2S seconds on a scratch network. Use it for"
              + " a workload without a ramp (default: 0).")
  private int warmUpSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path file = workloadFile;
    if (file == null) {
      throw new UsageException("--workload is required; see wuhollow bench --help");
    }
    reportOptions.checkWritable(file, historyFile);
    Workload workload = WorkloadParser.parseFile(file);
    var _ = UsageException.callWithArguments(() -> workload.scale(rateScale, timeScale));
    var peers = target.listPeers();
    var options =
        UsageException.callWithArguments(
            () ->
                new BenchOptions(
                    target.listOrganizationDirectories(),
                    file,
                    rateScale,
                    timeScale,
                    sdkInstances,
                    startTime,
                    Duration.ofSeconds(timeoutSeconds),
                    historyFile,
                    peers,
                    affectedOrganizations));
    if (options.peers().isEmpty()) {
      output.printProgress("no node directory or --metrics-url: the peers' figures will be null");
    }
    var benchmark = new Benchmark(options, output::printProgress);
    if (warmUpSeconds > 0) {
      output.printProgress("warming up the generator on a scratch network");
      WarmUp.warmClient(
          route == Route.GATEWAY ? WarmUpPlan.HTTP_GENERATOR : WarmUpPlan.SDK_GENERATOR,
          () -> 0,
          Duration.ofSeconds(warmUpSeconds),
          BundledDefinitions::createDefinitions);
    }
    Map<String, LocalGateways> gateways = new HashMap<>();
    try {
      if (route == Route.GATEWAY) {
        startGateways(options.organizationDirectories(), gateways);
      }
      return runBenchmark(benchmark, gateways);
    } finally {
      gateways.values().forEach(LocalGateways::close);
    }
  }

  private void startGateways(List<Path> directories, Map<String, LocalGateways> gatewaysByName)
      throws IOException, InterruptedException {
    if (sdkInstances > directories.size()) {
      throw new UsageException(
          "--via gateway has one SDK instance per organization; omit --sdk-instances");
    }
    output.printProgress("starting " + directories.size() + " gateways");
    for (Path directory : new LinkedHashSet<>(directories)) {
      var gateways = new LocalGateways(directory, 1, List.of());
      gatewaysByName.put(OrganizationDirectory.load(directory).getName(), gateways);
      gateways.startProcess(0);
    }
    for (LocalGateways gateways : gatewaysByName.values()) {
      gateways.waitUntilListening(0);
      gateways.waitUntilReady(0);
    }
  }

  /** A signal ends the run early, but the report and the history are still written. */
  private int runBenchmark(Benchmark benchmark, Map<String, LocalGateways> gateways)
      throws IOException, InterruptedException {
    var finished = new CountDownLatch(1);
    var exitHook = new Thread(() -> stopRun(benchmark, finished));
    Runtime.getRuntime().addShutdownHook(exitHook);
    try {
      Report report = benchmark.runWorkload(gateways);
      reportOptions.publishReport(report, output);
      return ExitCodes.SUCCESS;
    } finally {
      finished.countDown();
      ExitHooks.removeHook(exitHook);
    }
  }

  private static void stopRun(Benchmark benchmark, CountDownLatch finished) {
    try {
      if (benchmark.requestStop()) {
        var _ = finished.await(SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  static final class StartTimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return text.matches("\\d{1,12}")
          ? Instant.ofEpochSecond(Long.parseLong(text))
          : Instant.parse(text);
    }
  }
}
