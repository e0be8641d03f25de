package org.wuhollow.peer.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.DiskErrors;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;

/** Keeps the state in RocksDB, in one directory. A marker file says that the store is complete. */
public final class RocksStateStoreFactory implements StateStoreFactory {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStateStoreFactory.class);
  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;

  /** Ends with the format version. A store of another version is rebuilt from the block log. */
  private static final String MARKER_NAME = "complete-1";

  private final Path directory;
  private final Path markerFile;
  private final long memoryBytes;

  /** {@code memoryBytes} is the memory outside the heap, for memtables and cached files. */
  public RocksStateStoreFactory(Path directory, long memoryBytes) {
    this.directory = directory;
    this.markerFile = directory.resolve(MARKER_NAME);
    this.memoryBytes = memoryBytes;
  }

  /**
   * Unpacks RocksDB's native library under a fixed name in {@code libraryDirectory}. Without this,
   * every killed process leaves a copy in the temporary directory.
   */
  public static void loadNativeLibrary(Path libraryDirectory) throws IOException {
    Files.createDirectories(libraryDirectory);
    try {
      NativeLibraryLoader.getInstance().loadLibrary(libraryDirectory.toString());
    } catch (IOException e) {
      throw new IOException("cannot unpack RocksDB", DiskErrors.attachPath(libraryDirectory, e));
    }
  }

  @Override
  public Optional<StateStore> open() {
    RocksDB.loadLibrary();
    if (!Files.exists(markerFile)) {
      return Optional.empty();
    }
    try {
      RocksStateStore store = RocksStateStore.open(directory, memoryBytes);
      store.startWarming(memoryBytes);
      return Optional.of(addCache(store));
    } catch (UncheckedIOException e) {
      // RocksDB reports a missing file as corruption or as an I/O error, depending on the file.
      if (!(e instanceof StateDamagedException)
          && !String.valueOf(e.getMessage()).contains("No such file")) {
        throw e;
      }
      LOG.warn("The state store in {} is damaged: {}", directory, e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public StateStore create(RowSource rows, byte[] savepoint) throws IOException {
    RocksDB.loadLibrary();
    FILE_SYSTEM.createDirectories(directory);
    discard();
    for (String name : FILE_SYSTEM.listNames(directory)) {
      FILE_SYSTEM.deleteIfExists(directory.resolve(name));
    }
    RocksStateStore store = RocksStateStore.open(directory, memoryBytes);
    try {
      store.load(rows, savepoint);
      FILE_SYSTEM.openForWriting(markerFile).close();
      FILE_SYSTEM.syncDirectory(directory);
      store.startWarming(memoryBytes);
      return addCache(store);
    } catch (IOException | RuntimeException e) {
      try (store) {
        throw e;
      }
    }
  }

  @Override
  public void discard() throws IOException {
    FILE_SYSTEM.deleteIfExists(markerFile);
    FILE_SYSTEM.syncDirectory(directory);
  }

  /** A slot takes about 300 bytes of heap. */
  private static StateStore addCache(StateStore store) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new CachingStateStore(store, Math.clamp(heapBytes / 16_384, 1 << 12, 1 << 16));
  }
}
