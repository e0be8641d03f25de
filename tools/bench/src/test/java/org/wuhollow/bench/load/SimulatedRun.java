package org.wuhollow.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.wuhollow.bench.preload.BenchIdentities;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.PreloadPlan;
import org.wuhollow.bench.preload.Preloader;
import org.wuhollow.bench.preload.RecordChange;
import org.wuhollow.bench.report.Outcome;
import org.wuhollow.bench.report.RunStatistics;
import org.wuhollow.bench.sampling.ArrivalSchedule;
import org.wuhollow.bench.sampling.Seeds;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.OrganizationSpecification;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileReader;

/** Runs load hosts in simulated time against the grain contract, from a preloaded state file. */
final class SimulatedRun {
  private static final int CONTRACT_ID = 1;
  private static final long LATENCY_NANOS = 50_000_000;

  private record Event(long timeNanos, long sequence, Runnable action) {}

  private record LedgerChange(long height, RecordChange.Receipt receipt) {}

  final List<Call> calls = new ArrayList<>();
  final List<String> references = new ArrayList<>();
  final BitSet affectedOrganizations = new BitSet();
  final GrainRecords records;
  long preloadedKeyCount;
  double unresolvedShare;

  /** Commits that involve none of affectedOrganizations, by the guards in the state. */
  long unaffectedCount;

  private final ContractHarness harness = new ContractHarness(new GrainContract());
  private final Map<String, List<Integer>> storedGuards = new HashMap<>();
  private final List<Caller> callers = new ArrayList<>();
  private final List<LedgerChange> ledger = new ArrayList<>();
  private final List<Dispatcher> followers = new ArrayList<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private long eventCount;
  private long height;

  SimulatedRun(Workload workload, int organizationCount, Path directory) throws IOException {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder("raft")
            .addContracts(ContractDefinition.newBuilder().setId(CONTRACT_ID).setName("grain"));
    for (var organization : OrganizationSpecification.createDefaults(organizationCount)) {
      callers.add(
          harness.addOrganization(
              organization.name(), organization.roles().toArray(String[]::new)));
      builder.addOrganizations(
          Organization.newBuilder()
              .setId(callers.size())
              .setName(organization.name())
              .addAllRoles(organization.roles()));
      Files.createDirectories(directory.resolve("organizations/" + organization.name()));
    }
    Configuration configuration = builder.build();
    var cluster = new ClusterDirectory(directory);
    new Preloader(workload, workload.keyCount(), _ -> {}).writeInitialState(configuration, cluster);
    PreloadPlan plan = PreloadPlan.readFile(cluster.getOrganizationPath("trader1"));
    var members = new Members(configuration.getOrganizationsList());
    records = new GrainRecords(new Population(plan, members), configuration);
    loadState(cluster.getInitialStateFile());
  }

  private void loadState(Path file) {
    try (var reader = StateFileReader.open(LocalFileSystem.INSTANCE, file)) {
      reader.readRecords(
          row -> {
            preloadedKeyCount++;
            String key = StateKeys.getContractKey(row.key()).toStringUtf8();
            storedGuards.put(key, row.storedGuards().toList());
            harness.putEntry(
                new StateEntry(key, row.value().toByteArray(), row.storedGuards().toList()));
          });
    }
  }

  /** Runs the workload on hostCount hosts, which divide the organizations among them. */
  RunStatistics runWorkload(Workload workload, int hostCount) {
    return runFirstHosts(workload, hostCount, hostCount);
  }

  /** Nobody acts for the organizations of the hosts from runningHostCount on. */
  RunStatistics runFirstHosts(Workload workload, int hostCount, int runningHostCount) {
    var statistics = new RunStatistics();
    nowNanos = 0;
    followers.clear();
    calls.clear();
    for (int host = 0; host < runningHostCount; host++) {
      var organizations = new BitSet();
      for (int index = host; index < callers.size(); index += hostCount) {
        organizations.set(index);
      }
      Dispatcher dispatcher = startHost(workload, organizations, statistics);
      if (hostCount > 1) {
        followers.add(dispatcher);
      }
    }
    for (Event event = events.poll(); event != null; event = events.poll()) {
      nowNanos = event.timeNanos;
      event.action.run();
    }
    return statistics;
  }

  private Dispatcher startHost(Workload workload, BitSet organizations, RunStatistics statistics) {
    LoadModel model = LoadModel.createModel(workload, records, organizations, height);
    ledger.forEach(c -> model.table().applyChange(c.receipt.slot(), c.receipt.state(), c.height));
    var writes = new ArrivalSchedule(workload.phases(), Seeds.createRandom(model.hostSeed(), -1));
    var dispatcher =
        new Dispatcher(
            model,
            writes,
            new ContractSender(),
            new Dispatcher.Timing(() -> nowNanos, 0, Runnable::run),
            statistics,
            new RunRecorder(
                statistics, model.population().getMembers(), workload, affectedOrganizations));
    scheduleArrival(writes, dispatcher::dispatchWrite);
    double readRate = workload.reads().pointRate();
    var readPhase = new Workload.Phase(workload.getDurationS(), readRate, readRate, false);
    var reads = new ArrivalSchedule(List.of(readPhase), random.split());
    scheduleArrival(reads, () -> dispatcher.dispatchRead(random.nextInt(100) == 0, reads));
    return dispatcher;
  }

  private void scheduleArrival(ArrivalSchedule schedule, Runnable dispatch) {
    if (schedule.getArrivalNanos() != ArrivalSchedule.END) {
      scheduleEvent(
          schedule.getArrivalNanos() - nowNanos,
          () -> {
            dispatch.run();
            schedule.advanceArrival();
            scheduleArrival(schedule, dispatch);
          });
    }
  }

  private void scheduleEvent(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  private void commitCall(Call call) {
    var partyIds = new BitSet();
    partyIds.set(call.organization() + 1);
    var outcome =
        harness.invoke(
            callers.get(call.organization()), call.kind().getFunctionName(), formatArguments(call));
    long blockHeight = ++height;
    for (var access : outcome.result().keys()) {
      String key = new String(access.key(), UTF_8);
      if (access.change() != null) {
        addGuards(key, partyIds);
      }
      if (access.change() != null && key.startsWith("receipt/")) {

        records
            .decodeReceipt(
                key, harness.findEntry(key).orElseThrow().value(), BenchIdentities.getName(0))
            .ifPresent(change -> publishChange((RecordChange.Receipt) change, blockHeight));
      }
    }
    unaffectedCount += partyIds.get(1, partyIds.length()).intersects(affectedOrganizations) ? 0 : 1;
  }

  /** Adds the guards that the key names, and its stored guards before and after the change. */
  private void addGuards(String key, BitSet guardIds) {
    String[] parts = key.split("/", 4);
    guardIds.set(Integer.parseInt(parts[1]));
    if (parts[0].equals("account")) {
      guardIds.set(Integer.parseInt(parts[2]));
    }
    storedGuards.getOrDefault(key, List.of()).forEach(guardIds::set);
    storedGuards.put(
        key,
        harness.findEntry(key).map(StateEntry::guards).orElse(List.of()).stream()
            .filter(id -> id != GuardRule.MAJORITY_ID)
            .toList());
    storedGuards.get(key).forEach(guardIds::set);
  }

  /** A host can see a block before or after the result of its own operation in it. */
  private void publishChange(RecordChange.Receipt receipt, long blockHeight) {
    ledger.add(new LedgerChange(blockHeight, receipt));
    for (Dispatcher follower : followers) {
      scheduleEvent(
          LATENCY_NANOS / 2,
          () -> follower.applyLedgerChange(receipt.slot(), receipt.state(), blockHeight, nowNanos));
    }
  }

  private static String[] formatArguments(Call call) {
    return call.arguments().entrySet().stream().map(Object::toString).toArray(String[]::new);
  }

  private final class ContractSender implements CallSender {
    @Override
    public void sendWrite(
        Call call, String reference, boolean isDuplicated, Consumer<CallResult> callback) {
      calls.add(call);
      references.add(reference);
      boolean isUnresolved = random.nextDouble() < unresolvedShare;
      boolean isLost = isUnresolved && random.nextBoolean();
      runLater(
          isLost ? () -> {} : () -> commitCall(call),
          isUnresolved ? Outcome.UNRESOLVED : Outcome.COMMITTED,
          callback);
    }

    @Override
    public void sendRead(Call call, Consumer<CallResult> callback) {
      Caller caller = callers.get(call.organization());
      runLater(
          () -> harness.query(caller, call.kind().getFunctionName(), formatArguments(call)),
          Outcome.COMMITTED,
          callback);
    }

    private void runLater(Runnable action, Outcome success, Consumer<CallResult> callback) {
      scheduleEvent(
          random.nextLong(LATENCY_NANOS),
          () -> {
            long delayNanos = random.nextLong(LATENCY_NANOS);
            CallResult result = runAction(action, success, nowNanos + delayNanos);
            scheduleEvent(delayNanos, () -> callback.accept(result));
          });
    }

    private CallResult runAction(Runnable action, Outcome success, long completedNanos) {
      try {
        action.run();
        return new CallResult(success, height, 1, "", completedNanos);
      } catch (ContractRejection e) {
        return new CallResult(Outcome.REJECTED, 0, 0, e.getMessage(), completedNanos);
      }
    }
  }
}
