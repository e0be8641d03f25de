package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.FileSystem;

/** Keeps the state as sorted runs, in one directory. A marker file says that it is complete. */
public final class SortedRunStateStoreFactory implements StateStoreFactory {
  private static final Logger LOG = LoggerFactory.getLogger(SortedRunStateStoreFactory.class);

  /** Every format has a marker with this prefix. A store of an unknown format is rebuilt. */
  private static final String MARKER_PREFIX = "complete-";

  private static final String MARKER_NAME = MARKER_PREFIX + "runs-2";

  /** Bounds what a start after a crash replays, which is at most three memtables. */
  private static final int MAX_MEMTABLE_BYTES = (32 << 20) - 64;

  /** Durable tables that no manifest names yet. */
  private record Base(KeyHasher hasher, long height, List<TableMetadata> tables) {}

  private final FileSystem fileSystem;
  private final Path directory;
  private final StoreOptions options;

  /**
   * Creates a factory without touching the disk.
   *
   * @param heapBytes a memtable gets 1/64 of it, up to 32 MiB
   * @param pageCacheBytes the memory that the tables can expect
   * @param savepointHeight returns the height of a savepoint
   */
  public SortedRunStateStoreFactory(
      FileSystem fileSystem,
      Path directory,
      long heapBytes,
      long pageCacheBytes,
      ToLongFunction<byte[]> savepointHeight) {
    this.fileSystem = fileSystem;
    this.directory = directory;

    int tableBytes = Math.clamp(heapBytes / 64, 1 << 10, MAX_MEMTABLE_BYTES);
    options = new StoreOptions(fileSystem, directory, tableBytes, pageCacheBytes, savepointHeight);
  }

  @Override
  public Optional<StateStore> open() throws IOException {
    try {
      return fileSystem.exists(directory.resolve(MARKER_NAME)) || migrateLegacyStore()
          ? Optional.of(openStore())
          : Optional.empty();
    } catch (StateDamagedException e) {
      LOG.warn("The state store in {} is damaged: {}", directory, e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public StateStore create(RowSource rows, byte[] savepoint) throws IOException {
    return prepareStore(rows, options.savepointHeight().applyAsLong(savepoint))
        .completeStore(savepoint);
  }

  @Override
  public PendingStore prepareStore(RowSource rows, long height) throws IOException {
    fileSystem.createDirectories(directory);
    discard();
    deleteFiles(_ -> true);
    Base base = writeBase(rows, height);
    return savepoint -> {
      commitBase(base, savepoint);
      return openStore();
    };
  }

  @Override
  public void discard() throws IOException {
    deleteFiles(name -> name.startsWith(MARKER_PREFIX));
    fileSystem.syncDirectory(directory);
  }

  private StateStore openStore() throws IOException {
    // The marker must be durable before the files of a migrated store are deleted.
    fileSystem.syncDirectory(directory);
    deleteFiles(name -> !isOwnFile(name));
    return new SortedRunStateStore(RunCatalog.open(options));
  }

  /** Leaves the old files unchanged, so an interrupted migration starts again. */
  private boolean migrateLegacyStore() throws IOException {
    try (LegacyStore legacyStore = LegacyStore.open(fileSystem, directory)) {
      if (legacyStore == null) {
        return false;
      }
      LOG.info("Converting the state store in {} to the current format", directory);
      deleteFiles(SortedRunStateStoreFactory::isOwnFile);
      byte[] savepoint = legacyStore.readSavepoint();
      commitBase(
          writeBase(legacyStore, options.savepointHeight().applyAsLong(savepoint)), savepoint);
      return true;
    }
  }

  private Base writeBase(RowSource rows, long height) throws IOException {
    var hasher = new KeyHasher(new SecureRandom().nextLong());
    try (var catalog = new RunCatalog(options, hasher, new byte[0], height);
        var writer = new RunWriter(catalog, RunWriter.BASE, height, (_, _) -> {})) {
      rows.writeRows(writer);
      return new Base(hasher, height, writer.finish());
    }
  }

  private void commitBase(Base base, byte[] savepoint) throws IOException {
    try (var catalog = new RunCatalog(options, base.hasher(), savepoint, base.height())) {
      catalog.commitBase(base.tables());
    }
    fileSystem.openForWriting(directory.resolve(MARKER_NAME)).close();
  }

  private void deleteFiles(Predicate<String> isSelected) throws IOException {
    for (String name : fileSystem.listNames(directory)) {
      if (isSelected.test(name)) {
        fileSystem.deleteIfExists(directory.resolve(name));
      }
    }
  }

  private static boolean isOwnFile(String name) {
    return name.equals(MARKER_NAME)
        || name.equals(Manifest.FILE_NAME)
        || RunCatalog.isTableFile(name);
  }
}
