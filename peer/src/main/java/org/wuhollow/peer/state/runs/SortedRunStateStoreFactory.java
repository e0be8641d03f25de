package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.FileSystem;

/** Keeps the state as sorted runs, in one directory. A marker file says that it is complete. */
public final class SortedRunStateStoreFactory implements StateStoreFactory {
  private static final Logger LOG = LoggerFactory.getLogger(SortedRunStateStoreFactory.class);

  /** Ends with the format version. A store of another version is rebuilt from the block log. */
  private static final String MARKER_NAME = "complete-runs-1";

  /** A table's index entries address this much, and a restart replays at most three memtables. */
  private static final int MAX_TABLE_BYTES = 16 << 20;

  private final FileSystem fileSystem;
  private final Path directory;
  private final int tableBytes;
  private final long pageCacheBytes;

  /**
   * Creates a factory without touching the disk.
   *
   * @param heapBytes memtables and tables get 1/64 of it each, up to 16 MiB
   * @param pageCacheBytes how much of the tables to read ahead after a start
   */
  public SortedRunStateStoreFactory(
      FileSystem fileSystem, Path directory, long heapBytes, long pageCacheBytes) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.tableBytes = Math.clamp(heapBytes / 64, 1 << 10, MAX_TABLE_BYTES);
    this.pageCacheBytes = pageCacheBytes;
  }

  @Override
  public Optional<StateStore> open() throws IOException {
    if (!fileSystem.exists(directory.resolve(MARKER_NAME))) {
      return Optional.empty();
    }
    try {
      RunCatalog catalog = RunCatalog.open(fileSystem, directory, tableBytes);
      return Optional.of(new SortedRunStateStore(catalog, tableBytes, pageCacheBytes));
    } catch (StateDamagedException e) {
      LOG.warn("The state store in {} is damaged: {}", directory, e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public StateStore create(RowSource rows, byte[] savepoint) throws IOException {
    fileSystem.createDirectories(directory);
    discard();
    for (String name : fileSystem.listNames(directory)) {
      fileSystem.deleteIfExists(directory.resolve(name));
    }
    var hasher = new KeyHasher(new SecureRandom().nextLong());
    try (var catalog = new RunCatalog(fileSystem, directory, tableBytes, hasher, savepoint)) {
      catalog.commitBase(writeRows(catalog, rows));
    }
    fileSystem.openForWriting(directory.resolve(MARKER_NAME)).close();
    fileSystem.syncDirectory(directory);
    return new SortedRunStateStore(
        RunCatalog.open(fileSystem, directory, tableBytes), tableBytes, pageCacheBytes);
  }

  @Override
  public void discard() throws IOException {
    fileSystem.deleteIfExists(directory.resolve(MARKER_NAME));
    fileSystem.syncDirectory(directory);
  }

  private static List<TableMetadata> writeRows(RunCatalog catalog, RowSource rows)
      throws IOException {
    ByteWriter value = new ByteWriter();
    try (RunWriter writer = new RunWriter(catalog, _ -> {})) {
      rows.writeRows(
          (key, entry) -> {
            value.clear();
            entry.encode(value);
            try {
              writer.addRecord(key.toByteArray(), key.size(), value.toByteArray(), 0, value.size());
            } catch (IOException e) {
              throw new UncheckedIOException("cannot write the state store: " + e.getMessage(), e);
            }
          });
      return writer.finish();
    }
  }
}
