package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/** Owns the files of a store, and replaces its set of runs atomically. Thread-safe. */
final class RunCatalog implements AutoCloseable {
  private static final String MANIFEST_NAME = "manifest";

  private final FileSystem fileSystem;
  private final Path directory;
  private final int tableBytes;
  private final KeyHasher hasher;
  private final AtomicLong nextTableNumber = new AtomicLong(1);

  /** Unmapping a deleted table frees its pages, which takes too long for a reader's thread. */
  private final ExecutorService unmapExecutor = Threads.createPool("state-unmap", 1);

  private volatile RunSet current = new RunSet(List.of(new Run(0, List.of())), unmapExecutor);
  private volatile byte[] savepoint;

  /** Creates a catalog with an empty base and without a manifest file. */
  RunCatalog(
      FileSystem fileSystem, Path directory, int tableBytes, KeyHasher hasher, byte[] savepoint) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.tableBytes = tableBytes;
    this.hasher = hasher;
    this.savepoint = savepoint;
  }

  /** Maps the manifest's tables, and deletes those that a crash left unreferenced. */
  static RunCatalog open(FileSystem fileSystem, Path directory, int tableBytes) throws IOException {
    Manifest manifest = readManifest(fileSystem, directory.resolve(MANIFEST_NAME));
    var catalog =
        new RunCatalog(fileSystem, directory, tableBytes, manifest.hasher(), manifest.savepoint());
    try {
      for (Manifest.RunMetadata run : manifest.runs()) {
        List<Run> runs = new ArrayList<>(catalog.getRuns());
        runs.add(runs.size() - 1, new Run(run.tier(), catalog.openTables(run.tables())));
        catalog.publishRuns(runs);
      }
      catalog.publishRuns(catalog.getRuns().subList(0, manifest.runs().size()));
      // A process crash can leave a manifest whose rename is visible but not durable.
      fileSystem.syncDirectory(directory);
      catalog.deleteOrphans();
      return catalog;
    } catch (IOException | RuntimeException e) {
      catalog.close();
      throw e;
    }
  }

  KeyHasher getHasher() {
    return hasher;
  }

  int getTableBytes() {
    return tableBytes;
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

  TableWriter createTableWriter(TableWriter.WriteListener listener) throws IOException {
    long number = nextTableNumber.getAndIncrement();
    FileHandle file = fileSystem.openForWriting(directory.resolve(TableFormat.getFileName(number)));
    return new TableWriter(file, number, hasher, listener);
  }

  /** Writes the first manifest of a new store, without mapping its tables. */
  void commitBase(List<TableMetadata> tables) throws IOException {
    fileSystem.syncDirectory(directory);
    writeManifest(new Manifest(hasher, savepoint, List.of(new Manifest.RunMetadata(0, tables))));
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
    var heldTables = new RunSet(List.of(new Run(0, tables)), unmapExecutor);
    Set<Table> removedTables;
    try {
      tables.forEach(Table::preload);
      synchronized (this) {
        removedTables = new HashSet<>(current.listTables());
        List<Run> runs = new ArrayList<>(getRuns());
        edit.accept(runs, tables);
        saveRuns(runs, newSavepoint == null ? savepoint : newSavepoint);
        publishRuns(runs);
        current.listTables().forEach(removedTables::remove);
      }
    } finally {
      heldTables.release();
    }
    for (Table table : removedTables) {
      fileSystem.deleteIfExists(table.getFile());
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
              run.tier(), run.tables().stream().map(Table::getMetadata).toList()));
    }
    writeManifest(new Manifest(hasher, newSavepoint, metadata));
  }

  private void writeManifest(Manifest manifest) {
    new AtomicFile(fileSystem, directory.resolve(MANIFEST_NAME)).write(manifest.encode());
    savepoint = manifest.savepoint();
  }

  private void publishRuns(List<Run> runs) {
    RunSet previous = current;
    current = new RunSet(runs, unmapExecutor);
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
      new RunSet(List.of(new Run(0, tables)), unmapExecutor).release();
      throw e;
    }
  }

  private void deleteOrphans() throws IOException {
    Set<Path> files = current.listTables().stream().map(Table::getFile).collect(Collectors.toSet());
    for (String name : fileSystem.listNames(directory)) {
      if (name.endsWith(TableFormat.FILE_SUFFIX) && !files.contains(directory.resolve(name))) {
        fileSystem.deleteIfExists(directory.resolve(name));
      }
    }
  }

  private static Manifest readManifest(FileSystem fileSystem, Path file) {
    try {
      return Manifest.decode(
          new AtomicFile(fileSystem, file)
              .read()
              .orElseThrow(() -> new StateDamagedException(file + " is missing", null)));
    } catch (DamagedFileException | MalformedDataException e) {
      throw new StateDamagedException(file + " is damaged: " + e.getMessage(), e);
    }
  }
}
