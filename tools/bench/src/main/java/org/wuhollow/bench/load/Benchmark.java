package org.wuhollow.bench.load;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.history.HistoryWriter;
import org.wuhollow.bench.monitor.HeadTimeline;
import org.wuhollow.bench.monitor.PeerMonitor;
import org.wuhollow.bench.preload.BenchIdentities;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.PreloadPlan;
import org.wuhollow.bench.report.Outcome;
import org.wuhollow.bench.report.Report;
import org.wuhollow.bench.report.RunDescription;
import org.wuhollow.bench.report.RunStatistics;
import org.wuhollow.bench.workload.Procedure;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.bench.workload.WorkloadParser;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.transport.OrganizationDirectory;

/** One run of a workload, for the organizations whose directories this process holds. */
public final class Benchmark {
  /** How long after an operation's timeout the SDK may still be cancelling it. */
  private static final Duration CANCELLATION_TIME = Duration.ofSeconds(5);

  private static final Duration CLOSE_TIME = Duration.ofSeconds(2);
  private static final Duration MAX_START_DELAY = Duration.ofHours(1);

  private final BenchOptions options;
  private final long maxOpenCount;
  private final Consumer<String> progress;
  private final Workload workload;
  private final NetworkConfiguration genesis;
  private final Population population;
  private final GrainRecords records;
  private final SortedMap<Integer, OrganizationDirectory> organizations = new TreeMap<>();
  private final BitSet affectedOrganizations = new BitSet();
  private final HeadTimeline timeline = new HeadTimeline();
  private volatile @Nullable LoadLoop runningLoop;
  private volatile boolean isInterrupted;

  /** Reads and checks all input. It does not use the network. */
  public Benchmark(BenchOptions options, Consumer<String> progress) throws IOException {
    this(options, Long.MAX_VALUE, progress);
  }

  /**
   * Discards the arrivals while {@code maxOpenCount} calls are open, so that the load never exceeds
   * what the network carries. Its report then omits delays.
   */
  public Benchmark(BenchOptions options, long maxOpenCount, Consumer<String> progress)
      throws IOException {
    this.options = options;
    this.maxOpenCount = maxOpenCount;
    this.progress = progress;
    workload =
        WorkloadParser.parseFile(options.workloadFile())
            .scale(options.rateScale(), options.timeScale());
    Path firstDirectory = options.organizationDirectories().getFirst();
    genesis = OrganizationDirectory.load(firstDirectory).loadGenesisConfiguration();
    PreloadPlan plan = PreloadPlan.readFile(firstDirectory);
    plan.checkSupports(workload);
    GrainRecords.checkMemoBytes(workload, progress);
    population = new Population(plan, new Members(genesis.getOrganizations()));
    records = new GrainRecords(population, genesis.getMessage());
    for (Path path : options.organizationDirectories()) {
      OrganizationDirectory directory = OrganizationDirectory.load(path);
      int index = population.getMembers().findIndex(directory.getOrganizationId(genesis));
      organizations.put(index, directory);
    }
    options.affectedOrganizations().forEach(name -> affectedOrganizations.set(findIndex(name)));
  }

  private int findIndex(String organizationName) {
    Members members = population.getMembers();
    return IntStream.range(0, members.getCount())
        .filter(index -> members.getOrganization(index).getName().equals(organizationName))
        .findFirst()
        .orElseThrow(
            () ->
                new BenchException(
                    "--affected names "
                        + organizationName
                        + ", which is not an organization of the genesis"));
  }

  /** Returns whether the preparation is complete and the load has begun. */
  public boolean isRunning() {
    return runningLoop != null;
  }

  /** Ends the run early, with a report of what was sent. Returns false before the run begins. */
  public boolean requestStop() {
    LoadLoop loop = runningLoop;
    if (loop != null) {
      isInterrupted = true;
      loop.requestStop();
    }
    return loop != null;
  }

  /** An organization that {@code gateways} names sends over HTTP, and any other through the SDK. */
  public Report runWorkload(Map<String, ? extends Gateways> gateways)
      throws IOException, InterruptedException {
    progress.accept(
        String.format(
            Locale.ROOT,
            "%s: %d preloaded keys, %d of %d organizations, %d SDK instances",
            options.workloadFile().getFileName(),
            population.getKeyCount(),
            organizations.size(),
            population.getMembers().getCount(),
            getInstanceCount()));
    if (!gateways.isEmpty() && workload.mix().getWeight(Procedure.ATOMIC_PAYMENT) > 0) {
      throw new BenchException(
          "mix.atomic_payment cannot go into a gateway's batches; set it to 0, or omit --via");
    }
    var source = new PeerBlockSource(organizations.firstEntry().getValue());
    try (var follower = new LedgerFollower(source, records, progress);
        var clients = new ClientPool(timeline)) {
      openClients(clients, gateways);
      long height = fetchHeight(clients);
      var localOrganizations = new BitSet();
      organizations.keySet().forEach(localOrganizations::set);
      LoadModel model = LoadModel.createModel(workload, records, localOrganizations, height);
      follower.replayBlocks(height, model, options.timeout());
      try (HistoryWriter _ = openHistory(clients)) {
        return measureLoad(model, clients, follower);
      }
    }
  }

  private int getInstanceCount() {
    return Math.max(options.sdkInstances(), organizations.size());
  }

  private void openClients(ClientPool clients, Map<String, ? extends Gateways> gatewaysByName)
      throws IOException {
    int memberCount = population.getMembers().getCount();
    int position = 0;
    var random = new SplittableRandom(workload.seed());
    for (var entry : organizations.entrySet()) {
      int organization = entry.getKey();
      Path directory = entry.getValue().getPath();
      int identityCount =
          BenchIdentities.countIdentities(workload.clientCount(), organization, memberCount);
      Gateways gateways = gatewaysByName.get(entry.getValue().getName());
      if (gateways != null) {
        int id = population.getMembers().getId(organization);
        clients.addClient(
            organization,
            new GatewayClient(gateways, entry.getValue(), id, identityCount, options.timeout()));
        continue;
      }
      var client = new SdkClient(directory, identityCount, random, options.timeout());
      clients.addClient(organization, client);
      for (int i = position++; i < getInstanceCount(); i += organizations.size()) {
        client.openInstance(i);
      }
    }
  }

  /** Returns the highest height that the instances see. A run may start with some peers down. */
  private long fetchHeight(ClientPool clients) {
    long height = -1;
    String problem = "";
    Call probe =
        Call.createRead(CallKind.GET_BALANCE, 0, CallFactory.nameBalance(population, 0), 0);
    for (var answer : clients.probeInstances(probe)) {
      CallResult result = answer.join();
      if (result.outcome() == Outcome.COMMITTED) {
        height = Math.max(height, result.height());
      } else {
        problem = result.message();
      }
    }
    if (height < 0) {
      throw new BenchException(
          "no peer answers a query (" + problem + "); start the network with wuhollow cluster up");
    }
    if (!problem.isEmpty()) {
      progress.accept("warning: an SDK instance got no answer: " + problem);
    }
    return height;
  }

  private @Nullable HistoryWriter openHistory(ClientPool clients) throws IOException {
    if (options.historyFile() == null) {
      return null;
    }
    var history =
        new HistoryWriter(options.historyFile(), genesis.getNetworkId(), records.getContract());
    clients.setHistory(history);
    return history;
  }

  private Report measureLoad(LoadModel model, ClientPool clients, LedgerFollower follower) {
    // Moves the model out of the young generation now, not in a pause during the run.
    System.gc();
    Instant now = Instant.now();
    Instant startTime = options.startTime() == null ? now : options.startTime();
    long startNanos = System.nanoTime() + computeStartDelay(now, startTime).toNanos();
    var statistics = new RunStatistics();
    var loop =
        new LoadLoop(
            model, clients, startNanos, statistics, affectedOrganizations, maxOpenCount, progress);
    loop.skipArrivals(Duration.between(startTime, now).toNanos());
    runningLoop = loop;
    if (organizations.size() < population.getMembers().getCount()
        && organizations.keySet().stream().anyMatch(population.getMembers()::receivesReceipts)) {
      follower.startFollowing(loop);
    }
    double coveredS;
    try (var monitor =
        new PeerMonitor(
            timeline, () -> workload.isMeasuredAt((System.nanoTime() - startNanos) / 1e9))) {
      monitor.startSampling(options.peers());
      coveredS = loop.sendArrivals();
      monitor.getUsages().forEach(statistics::recordPeerUsage);
    }
    loop.waitForResults(isInterrupted ? CLOSE_TIME : options.timeout().plus(CANCELLATION_TIME));
    clients.close();
    loop.waitForResults(CLOSE_TIME);
    return new Report(describeRun(startTime, workload.getMeasuredDurationS(coveredS)), statistics);
  }

  private Duration computeStartDelay(Instant now, Instant startTime) {
    Duration delay = Duration.between(now, startTime);
    double lateS = delay.negated().toMillis() / 1e3;
    if (workload.getMeasuredDurationS(lateS) > 0 || delay.compareTo(MAX_START_DELAY) > 0) {
      throw new BenchException(
          "--start-at is %s, and this process was ready at %s; choose a time within the next hour"
              .formatted(startTime, now));
    }
    if (delay.isPositive()) {
      progress.accept("ready; starting in " + delay.toSeconds() + " s");
    } else if (delay.isNegative()) {
      progress.accept(
          String.format(
              Locale.ROOT, "ready after --start-at; skipping %.1f s of the warm-up", lateS));
    }
    return delay;
  }

  private RunDescription describeRun(Instant startTime, double measuredS) {
    List<String> names =
        organizations.values().stream().map(OrganizationDirectory::getName).toList();
    Hash digest = Hash.compute(HashDomain.PAYLOAD, ByteString.copyFromUtf8(workload.toString()));
    return new RunDescription(
        genesis.getNetworkId().toHex(),
        String.valueOf(options.workloadFile().getFileName()),
        digest.toHex(),
        options.rateScale(),
        options.timeScale(),
        population.getKeyCount(),
        startTime.toEpochMilli(),
        measuredS,
        getInstanceCount(),
        isInterrupted,
        population.getMembers().getCount(),
        names);
  }
}
