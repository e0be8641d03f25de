package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/** Owns the files of a store, and replaces its set of runs atomically. Thread-safe. */
final class RunCatalog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunCatalog.class);

  private final FileSystem fileSystem;
  private final Path directory;
  private final StoreOptions options;
  private final KeyHasher hasher;
  private final AtomicLong nextTableNumber = new AtomicLong(1);

  /** Unmapping a deleted table frees its pages, which takes too long for a reader's thread. */
  private final ExecutorService unmapExecutor = BackgroundWriter.createExecutor("state-unmap");

  private final AtomicBoolean hasReportedLockFailure = new AtomicBoolean();
  private volatile long minBaseHeight;
  private volatile RunSet current;
  private volatile byte[] savepoint;

  /** Creates a catalog with an empty base and without a manifest file. */
  RunCatalog(StoreOptions options, KeyHasher hasher, byte[] savepoint, long minBaseHeight) {
    fileSystem = options.fileSystem();
    directory = options.directory();
    current = new RunSet(List.of(new Run(0, List.of())), minBaseHeight, unmapExecutor);
    this.options = options;
    this.minBaseHeight = minBaseHeight;
    this.hasher = hasher;
    this.savepoint = savepoint;
  }

  /** Maps the manifest's tables, and deletes those that a crash left unreferenced. */
  static RunCatalog open(StoreOptions options) throws IOException {
    Manifest manifest =
        Manifest.readFile(
            options.fileSystem(),
            options.directory().resolve(Manifest.FILE_NAME),
            Manifest::decode);
    var catalog =
        new RunCatalog(options, manifest.hasher(), manifest.savepoint(), manifest.minBaseHeight());
    try {
      for (Manifest.RunMetadata run : manifest.runs()) {
        List<Run> runs = new ArrayList<>(catalog.getRuns());
        runs.add(runs.size() - 1, new Run(run.tier(), catalog.openTables(run.tables())));
        catalog.publishRuns(runs);
      }
      catalog.publishRuns(catalog.getRuns().subList(0, manifest.runs().size()));
      // A process crash can leave a manifest whose rename is visible but not durable.
      options.fileSystem().syncDirectory(options.directory());
      catalog.deleteOrphans();
      return catalog;
    } catch (IOException | RuntimeException e) {
      catalog.close();
      throw e;
    }
  }

  static boolean isTableFile(String name) {
    return name.endsWith(TableFormat.KEY_FILE_SUFFIX)
        || name.endsWith(TableFormat.VALUE_FILE_SUFFIX);
  }

  KeyHasher getHasher() {
    return hasher;
  }

  StoreOptions getOptions() {
    return options;
  }

  byte[] getDurableSavepoint() {
    return savepoint;
  }

  /** Returns the runs, newest first and the base last. Only the compactor may read their tables. */
  List<Run> getRuns() {
    return current.getRuns();
  }

  RunSet acquireRuns() {
    RunSet runs = current;
    while (!runs.tryRetain()) {
      if (unmapExecutor.isShutdown()) {
        throw new IllegalStateException("the state store in " + directory + " is closed");
      }
      runs = current;
    }
    return runs;
  }

  TableWriter createTableWriter(@Nullable BloomFilter filter, SectionWriter.WriteListener listener)
      throws IOException {
    long number = nextTableNumber.getAndIncrement();
    FileHandle keyFile =
        fileSystem.openForWriting(directory.resolve(number + TableFormat.KEY_FILE_SUFFIX));
    try {
      FileHandle valueFile =
          fileSystem.openForWriting(directory.resolve(number + TableFormat.VALUE_FILE_SUFFIX));
      return new TableWriter(
          number,
          new SectionWriter(keyFile, number, TableFormat.KEY_FILE_MAGIC, listener),
          new SectionWriter(valueFile, number, TableFormat.VALUE_FILE_MAGIC, listener),
          hasher,
          filter);
    } catch (IOException e) {
      keyFile.close();
      throw e;
    }
  }

  /**
   * Brings all that a probe of {@code table} reads into memory. While the key files take at most
   * three quarters of the page cache they are locked, so that values and blocks cannot evict them.
   */
  void loadKeys(Table table) {
    table.loadIndex();
    table.getKeyFile().preload(0, table.getMetadata().keyFileBytes());
    if (Run.sumOverTables(getRuns(), TableMetadata::keyFileBytes) < options.pageCacheBytes() / 4 * 3
        && !table.getKeyFile().lockInMemory()
        && !hasReportedLockFailure.getAndSet(true)) {
      LOG.info(
          "Cannot lock the state's key files in memory. Raise RLIMIT_MEMLOCK if the state is larger than the page cache.");
    }
  }

  /** Must precede the edit that drops the deletions up to {@code height}. */
  synchronized void raiseMinBaseHeight(long height) {
    minBaseHeight = Math.max(minBaseHeight, height);
  }

  /** Durably advances the state to {@code newSavepoint}. */
  void addNewestRun(List<TableMetadata> newTables, byte[] newSavepoint) throws IOException {
    commitEdit(
        newTables,
        newSavepoint,
        (runs, tables) -> {
          if (!tables.isEmpty()) {
            runs.addFirst(new Run(0, tables));
          }
        });
  }

  /** Writes the first manifest of a new store, without mapping its tables. */
  void commitBase(List<TableMetadata> tables) throws IOException {
    fileSystem.syncDirectory(directory);
    writeManifest(
        new Manifest(
            hasher, savepoint, minBaseHeight, List.of(new Manifest.RunMetadata(0, tables))));
  }

  /**
   * Durably edits the list of runs, and deletes the tables that it no longer holds.
   *
   * @param newSavepoint null if the state's content stays the same
   * @param edit receives a mutable copy of the runs, and the mapped {@code newTables}
   */
  void commitEdit(
      List<TableMetadata> newTables,
      byte @Nullable [] newSavepoint,
      BiConsumer<List<Run>, List<Table>> edit)
      throws IOException {
    fileSystem.syncDirectory(directory);
    List<Table> tables = openTables(newTables);
    var heldTables = new RunSet(List.of(new Run(0, tables)), 0, unmapExecutor);
    Set<Table> removedTables;
    try {
      tables.forEach(this::loadKeys);
      synchronized (this) {
        removedTables = new HashSet<>(current.listTables());
        List<Run> runs = new ArrayList<>(getRuns());
        edit.accept(runs, tables);
        saveRuns(runs, newSavepoint == null ? savepoint : newSavepoint);
        runs.forEach(run -> run.getTables().forEach(removedTables::remove));
        // A snapshot can keep these mapped during a merge, doubling the locked memory.
        removedTables.forEach(table -> table.getKeyFile().unlockMemory());
        publishRuns(runs);
      }
    } finally {
      heldTables.release();
    }
    for (Table table : removedTables) {
      for (Path path : table.listPaths()) {
        fileSystem.deleteIfExists(path);
      }
    }
  }

  @Override
  public void close() {
    current.release();
    unmapExecutor.close();
  }

  private void saveRuns(List<Run> runs, byte[] newSavepoint) {
    List<Manifest.RunMetadata> metadata = new ArrayList<>();
    for (Run run : runs) {
      metadata.add(
          new Manifest.RunMetadata(
              run.getTier(), run.getTables().stream().map(Table::getMetadata).toList()));
    }
    writeManifest(new Manifest(hasher, newSavepoint, minBaseHeight, metadata));
  }

  private void writeManifest(Manifest manifest) {
    new AtomicFile(fileSystem, directory.resolve(Manifest.FILE_NAME)).write(manifest.encode());
    savepoint = manifest.savepoint();
  }

  private void publishRuns(List<Run> runs) {
    RunSet previous = current;
    current = new RunSet(runs, minBaseHeight, unmapExecutor);
    previous.release();
  }

  private List<Table> openTables(List<TableMetadata> metadata) throws IOException {
    List<Table> tables = new ArrayList<>();
    try {
      for (TableMetadata table : metadata) {
        tables.add(Table.open(fileSystem, directory, table));
        nextTableNumber.accumulateAndGet(table.number() + 1, Math::max);
      }
      return tables;
    } catch (IOException | RuntimeException e) {
      new RunSet(List.of(new Run(0, tables)), 0, unmapExecutor).release();
      throw e;
    }
  }

  private void deleteOrphans() throws IOException {
    Set<Path> files =
        current.listTables().stream()
            .flatMap(table -> table.listPaths().stream())
            .collect(Collectors.toSet());
    for (String name : fileSystem.listNames(directory)) {
      if (isTableFile(name) && !files.contains(directory.resolve(name))) {
        fileSystem.deleteIfExists(directory.resolve(name));
      }
    }
  }
}
