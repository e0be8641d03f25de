package org.wuhollow.bench.preload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.bench.workload.WorkloadParser;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.grain.Roles;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.generator.InitialStateWriter;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileReader;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;

/** Writes the initial state that a workload needs, and each organization's plan and secret. */
public final class Preloader implements InitialStateWriter {
  private static final String DEFAULT_WORKLOAD = "phases: [{duration_s: 1, rate: 0}]";
  private static final int RECEIPTS_PER_TASK = 64 * 1024;
  private static final int MAX_PENDING_TASKS = 16;

  /** The only records that depend on secrets, as a state file. They hold public keys. */
  private static final String IDENTITY_FILE_NAME = "preload-identities.bin";

  private static final Comparator<StateRecord> KEY_ORDER =
      Comparator.comparing(StateRecord::key, StateKeys::compare);

  private final Workload workload;
  private final int keyCount;
  private final Consumer<String> progress;

  public Preloader(Workload workload, int keyCount, Consumer<String> progress) {
    if (keyCount < 1 || keyCount > Workload.MAX_KEY_COUNT) {
      throw new BenchException(
          "--keys is " + keyCount + "; it must be from 1 to " + Workload.MAX_KEY_COUNT);
    }
    this.workload = workload;
    this.keyCount = keyCount;
    this.progress = progress;
  }

  /** Without a file, every field has its default. keyCount overrides the field key_count. */
  public static Preloader create(
      @Nullable Path workloadFile, @Nullable Integer keyCount, Consumer<String> progress)
      throws IOException {
    Workload workload =
        workloadFile == null
            ? WorkloadParser.parseText(DEFAULT_WORKLOAD)
            : WorkloadParser.parseFile(workloadFile);
    return new Preloader(workload, keyCount == null ? workload.keyCount() : keyCount, progress);
  }

  @Override
  public Hash writeInitialState(Configuration configuration, ClusterDirectory cluster)
      throws IOException {
    var members = new Members(configuration.getOrganizationsList());
    Population population = Population.planPopulation(workload, keyCount, members);
    PreloadPlan plan = population.getPlan();
    progress.accept(
        String.format(
            Locale.ROOT,
            "preloading %d keys: %d receipts, %d balances, %d accounts, %d identities",
            population.getKeyCount(),
            plan.receiptCount(),
            plan.balanceCount(),
            plan.accountCount() + plan.customerCount(),
            plan.clientCount()));
    Path identityFile = cluster.path().resolve(IDENTITY_FILE_NAME);
    try (var writer = new StateFileWriter(LocalFileSystem.INSTANCE, identityFile)) {
      for (int organization : sortByKeySegment(IntStream.range(0, members.getCount()), members)) {
        Path directory =
            cluster.getOrganizationPath(members.getOrganization(organization).getName());
        plan.writeFile(directory);
        int count =
            BenchIdentities.countIdentities(plan.clientCount(), organization, members.getCount());
        writeIdentities(writer, members.getOrganization(organization), directory, count);
      }
      writer.finish();
    }
    for (NodeDefinition peer : configuration.getPeersList()) {
      Path directory = cluster.getNode(peer.getName()).path();
      plan.writeFile(directory);
      Files.createLink(directory.resolve(IDENTITY_FILE_NAME), identityFile);
    }
    Hash hash =
        writeStateFile(
            new GrainRecords(population, configuration),
            identityFile,
            cluster.getInitialStateFile());
    Files.delete(identityFile);
    return hash;
  }

  /** Writes a peer's initial state again, from the small files that its directory holds. */
  public static void regenerateInitialState(NodeDirectory peer) throws IOException {
    NetworkConfiguration genesis = peer.loadGenesisConfiguration();
    var population =
        new Population(PreloadPlan.readFile(peer.path()), new Members(genesis.getOrganizations()));
    Hash hash =
        writeStateFile(
            new GrainRecords(population, genesis.getMessage()),
            peer.path().resolve(IDENTITY_FILE_NAME),
            peer.getInitialStateFile());
    if (!hash.toByteString().equals(genesis.getGenesis().getInitialStateHash())) {
      Files.delete(peer.getInitialStateFile());
      throw new BenchException(
          "the regenerated state does not have the hash in the genesis; use the release that created the network");
    }
  }

  private static Hash writeStateFile(GrainRecords records, Path identityFile, Path file) {
    Population population = records.getPopulation();
    PreloadPlan plan = population.getPlan();
    Members members = population.getMembers();
    try (var identities = StateFileReader.open(LocalFileSystem.INSTANCE, identityFile);
        var writer = new StateFileWriter(LocalFileSystem.INSTANCE, file);
        // The common pool would leave one core idle.
        ExecutorService executor =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      // The sections are in the order of their keys: client, account, balance, correspondent,
      // receipt, site.
      identities.readRecords(writer::add);
      writeSorted(writer, records.createAccountRecords());
      writeSorted(writer, IntStream.range(0, plan.balanceCount()), records::createBalanceRecord);
      writeSorted(writer, records.createCorrespondentRecords());
      for (int warehouse : sortByKeySegment(Arrays.stream(members.warehouses), members)) {
        writeReceipts(writer, records, warehouse, executor);
      }
      writeSorted(writer, population.listSiteBalances(), records::createSiteRecord);
      return writer.finish();
    }
  }

  /** Checks that an existing network supports the workload, and reports another key count. */
  public void checkExisting(ClusterDirectory cluster) throws IOException {
    var members = new Members(cluster.loadGenesisConfiguration().getOrganizations());
    List<String> names = cluster.listOrganizationNames();
    if (names.isEmpty()) {
      return;
    }
    PreloadPlan plan = PreloadPlan.readFile(cluster.getOrganizationPath(names.getFirst()));
    plan.checkSupports(workload);
    long existingCount = new Population(plan, members).getKeyCount();
    if (existingCount != Population.planPopulation(workload, keyCount, members).getKeyCount()) {
      progress.accept("the existing network keeps the " + existingCount + " keys of its preload");
    }
  }

  /** Keys hold IDs as decimal text, where 10 precedes 2. */
  private static List<Integer> sortByKeySegment(IntStream organizations, Members members) {
    return organizations
        .boxed()
        .sorted(Comparator.comparing(index -> GrainKeys.buildReceiptPrefix(members.getId(index))))
        .toList();
  }

  private static void writeIdentities(
      StateFileWriter writer, Organization organization, Path directory, int count)
      throws IOException {
    BenchIdentities identities = BenchIdentities.generate(directory);
    writeSorted(
        writer,
        IntStream.range(0, count),
        number ->
            new StateRecord(
                StateKeys.createIdentityKey(organization.getId(), BenchIdentities.getName(number)),
                1,
                OrganizationSet.EMPTY,
                ClientRecord.newBuilder()
                    .setPublicKey(identities.derivePublicKey(number))
                    .addAllRoles(
                        Stream.concat(organization.getRolesList().stream(), Stream.of(Roles.TRADER))
                            .distinct()
                            .toList())
                    .build()
                    .toByteString()));
  }

  private static void writeSorted(
      StateFileWriter writer, IntStream numbers, IntFunction<StateRecord> createRecord) {
    writeSorted(writer, numbers.mapToObj(createRecord));
  }

  private static void writeSorted(StateFileWriter writer, Stream<StateRecord> records) {
    records.parallel().sorted(KEY_ORDER).toList().forEach(writer::add);
  }

  /** Encodes and hashes ranges of slots in parallel, and writes them in order. */
  private static void writeReceipts(
      StateFileWriter writer, GrainRecords records, int warehouse, Executor executor) {
    Population population = records.getPopulation();
    int slotCount = population.getPlan().receiptCount();
    int rangeSize = RECEIPTS_PER_TASK * population.getMembers().warehouses.length;
    Queue<CompletableFuture<List<StateChunk>>> pending = new ArrayDeque<>();
    for (int start = 0; start < slotCount; start += rangeSize) {
      IntStream slots =
          IntStream.range(start, Math.min(slotCount, start + rangeSize))
              .filter(slot -> population.getWarehouse(population.getBalance(slot)) == warehouse);
      pending.add(CompletableFuture.supplyAsync(() -> encodeReceipts(records, slots), executor));
      if (pending.size() == MAX_PENDING_TASKS) {
        pending.remove().join().forEach(writer::addChunk);
      }
    }
    pending.forEach(task -> task.join().forEach(writer::addChunk));
  }

  private static List<StateChunk> encodeReceipts(GrainRecords records, IntStream slots) {
    List<StateChunk> chunks = new ArrayList<>();
    var builder = new StateChunk.Builder();
    slots.forEach(
        slot -> {
          builder.add(records.createReceiptRecord(slot));
          if (builder.isFull()) {
            chunks.add(builder.build());
          }
        });
    if (!builder.isEmpty()) {
      chunks.add(builder.build());
    }
    return chunks;
  }
}
