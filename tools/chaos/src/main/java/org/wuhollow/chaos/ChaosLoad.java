package org.wuhollow.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.wuhollow.bench.load.BenchOptions;
import org.wuhollow.bench.load.Benchmark;
import org.wuhollow.bench.report.Report;
import org.wuhollow.cli.cluster.LocalGateways;
import org.wuhollow.node.ClusterDirectory;

/** The recorded benchmark load that runs from before the first fault until after the last. */
final class ChaosLoad implements AutoCloseable {
  /** Shorter than the longest fault, so that operations are cancelled and left unresolved. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(8);

  private final Benchmark benchmark;
  private final FutureTask<Report> run;

  ChaosLoad(
      ClusterDirectory directory,
      Path workloadFile,
      int sdkInstanceCount,
      Map<String, LocalGateways> gateways)
      throws IOException {
    List<Path> organizations =
        directory.listOrganizationNames().stream().map(directory::getOrganizationPath).toList();
    var options =
        new BenchOptions(
            organizations,
            workloadFile,
            1,
            1,
            sdkInstanceCount,
            null,
            OPERATION_TIMEOUT,
            getHistoryFile(directory),
            List.of(),
            List.of());
    benchmark = new Benchmark(options, _ -> {});
    run = new FutureTask<>(() -> benchmark.runWorkload(gateways));
  }

  /** Writes a workload of {@code rate} writes and as many reads per second. */
  static void writeWorkload(Path file, long seed, int rate) throws IOException {
    Files.writeString(
        file,
        String.format(
            Locale.ROOT,
            """
      seed: %d
      key_count: 20000
      phases:
        - {duration_s: 86400, rate: %d}
      hot: {fraction: 0.1, key_count: 20, read_fraction: 0.05}
      account_count: 200
      client_count: 20
      receipt_zipf: 0.5
      chain_fraction: 0.05
      race_fraction: 0.05
      duplicate_fraction: 0.05
      reads: {point_rate: %2$d, range_rate: 1}
      """,
            seed,
            rate));
  }

  static Path getHistoryFile(ClusterDirectory directory) {
    return directory.path().resolve("load.history");
  }

  /** Returns once the load is being sent. */
  void start() throws IOException, InterruptedException {
    Thread.ofPlatform().daemon().name("chaos-load").start(run);
    while (!benchmark.isRunning()) {
      waitForEnd(100);
    }
  }

  private void waitForEnd(long timeoutMs) throws IOException, InterruptedException {
    try {
      run.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      // The load still runs.
    } catch (ExecutionException e) {
      throw new IOException("the load failed: " + e.getCause(), e);
    }
  }

  /** Ends the load, and completes the history file. */
  @Override
  public void close() throws IOException {
    try {
      if (benchmark.requestStop()) {
        waitForEnd(Long.MAX_VALUE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while stopping the load", e);
    }
  }
}
