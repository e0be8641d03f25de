package org.wuhollow.peer.benchmark;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.balance.BalanceIndex;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.LedgerSettings;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.OrganizationPeers;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogReader;
import org.wuhollow.transport.EncryptionKeyFiles;

/** Validates and commits a peer's stored blocks again, into a scratch ledger with fsync on. */
public final class ValidationBenchmark {
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ValidationOptions options;
  private final Consumer<String> progress;
  private final NodeDirectory peer;
  private final NodeSettings settings;

  private final ReadProbe probe = new ReadProbe();

  private record TimedPart(long transactionCount, UsageSample usage, List<Long> latencyNanos) {
    double getLatencyMs(double quantile) {
      return latencyNanos.get((int) Math.ceil(quantile * latencyNanos.size()) - 1) / 1e6;
    }

    Map<String, Double> divideUs(Map<String, Long> nanosByName) {
      Map<String, Double> shares = new TreeMap<>();
      nanosByName.forEach((name, nanos) -> shares.put(name, nanos / 1e3 / transactionCount));
      return shares;
    }
  }

  public ValidationBenchmark(ValidationOptions options, Consumer<String> progress)
      throws IOException {
    this.options = options;
    this.progress = progress;
    peer = new NodeDirectory(options.peerDirectory());
    settings = peer.loadSettings();
  }

  /** Throws an {@link IOException} if the resulting commit hash differs from the stored one. */
  public ValidationReport run() throws IOException, InterruptedException {
    Path scratch = options.scratchDirectory();
    if (Files.exists(scratch, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException("the scratch directory " + scratch + " exists; name a new one");
    }
    Path blockDirectory = peer.getDataDirectory().resolve("blocks");
    try (LogReader source = new LogReader(LocalFileSystem.INSTANCE, blockDirectory, 1)) {
      return measureLedger(source);
    } finally {
      LocalFileSystem.INSTANCE.deleteRecursively(scratch);
    }
  }

  private ValidationReport measureLedger(LogReader source)
      throws IOException, InterruptedException {
    progress.accept("Loading the initial state");
    LedgerEnvironment environment = createEnvironment();
    long startNanos = System.nanoTime();
    double loadSeconds;
    long liveHeapBytes;
    TimedPart timed;
    BlockFeeder feeder;
    try (Ledger ledger = Ledger.open(environment);
        var _ = openBalanceIndex(environment, ledger)) {
      loadSeconds = (System.nanoTime() - startNanos) / 1e9;
      waitUntilIdle(environment.meters());
      feeder = new BlockFeeder(source, ledger);
      ledger.addCommitListener(feeder);
      ledger.addCommitListener(probe);
      timed = feedBlocks(feeder, environment.meters());
      liveHeapBytes = measureLiveHeapBytes();
    }
    progress.accept("Restarting");
    startNanos = System.nanoTime();
    try (Ledger ledger = Ledger.open(createEnvironment())) {
      double restartSeconds = (System.nanoTime() - startNanos) / 1e9;
      feeder.checkCommitHash(ledger.getHead());
      UsageSample usage = timed.usage();
      return new ValidationReport(
          Runtime.getRuntime().availableProcessors(),
          ledger.getHeight(),
          ledger.getHead().commitHash().toHex(),
          timed.latencyNanos().size(),
          timed.transactionCount(),
          timed.transactionCount() * 1e9 / usage.timeNanos(),
          usage.processCpuNanos() / 1e3 / timed.transactionCount(),
          timed.divideUs(usage.cpuNanosByThreadName()),
          timed.divideUs(usage.nanosByStage()),
          usage.allocatedBytes() / timed.transactionCount(),
          usage.verificationCount() / timed.transactionCount(),
          timed.getLatencyMs(0.5),
          timed.getLatencyMs(0.99),
          timed.getLatencyMs(1),
          loadSeconds,
          restartSeconds,
          liveHeapBytes,
          sumStateBytes(),
          probe.measureReads(ledger));
    }
  }

  /** Returns null for a peer that the genesis lacks, whose member the first blocks do not name. */
  private @Nullable BalanceIndex openBalanceIndex(LedgerEnvironment environment, Ledger ledger)
      throws IOException {
    NetworkConfiguration genesis = environment.genesisConfiguration();
    NodeDefinition self = genesis.findPeer(settings.nodeId());
    if (self == null) {
      return null;
    }
    var factory =
        new IndexFactory(
            environment.fileSystem(),
            environment.dataDirectory(),
            genesis.getNetworkId(),
            self.getOrganizationId(),
            settings.getMemoryBudgetBytes(),
            () -> OrganizationPeers.NONE,
            environment.onFatalError());
    return new BalanceIndex(
        factory,
        ledger,
        new Keyring(self.getOrganizationId(), EncryptionKeyFiles.readKeys(peer.path())));
  }

  /** The store fills its caches in the background, once after each start. */
  private void waitUntilIdle(MeterRegistry meters) throws InterruptedException {
    progress.accept("Filling the state's caches");
    UsageSample usage;
    do {
      UsageSample start = UsageSample.take(meters);
      Thread.sleep(IDLE_CHECK_INTERVAL);
      usage = UsageSample.take(meters).subtract(start);
    } while (usage.processCpuNanos() > usage.timeNanos() / 20);
  }

  private TimedPart feedBlocks(BlockFeeder feeder, MeterRegistry meters)
      throws IOException, InterruptedException {
    progress.accept("Warming up");
    long warmupCount = feeder.commitBlocks(options.warmupTransactions(), 0);
    progress.accept("Timing");
    UsageSample start = UsageSample.take(meters);
    long count = feeder.commitBlocks(options.maxTransactions() - warmupCount, options.rate());
    UsageSample usage = UsageSample.take(meters).subtract(start);
    if (count == 0) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "nothing is left to time after a warm-up of %d transactions from %s; shorten the"
                  + " warm-up, or use a peer that holds more blocks from height 1 on",
              warmupCount,
              peer.path()));
    }
    return new TimedPart(count, usage, feeder.listLatencyNanos());
  }

  private LedgerEnvironment createEnvironment() throws IOException {
    Path scratch = options.scratchDirectory().toAbsolutePath();
    Runtime runtime = Runtime.getRuntime();
    return new LedgerEnvironment(
        LocalFileSystem.INSTANCE,
        scratch,
        peer.getInitialStateFile(),
        peer.loadGenesisConfiguration(),
        StateStores.createFactory(
            LocalFileSystem.INSTANCE,
            scratch.resolve("state"),
            Runtime.getRuntime().maxMemory(),
            settings.getOffHeapBudgetBytes()),
        LedgerSettings.forMachine(
            runtime.availableProcessors(), runtime.maxMemory(), settings.getLogSegmentBytes()),
        new SimpleMeterRegistry(),
        error -> progress.accept("The ledger has stopped: " + error));
  }

  private long sumStateBytes() throws IOException {
    try (Stream<Path> files = Files.list(options.scratchDirectory().resolve("state"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
