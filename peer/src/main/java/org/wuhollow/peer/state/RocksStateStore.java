package org.wuhollow.peer.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.wuhollow.storage.DiskErrors;

/**
 * A state store in RocksDB without its write-ahead log. Memtables reach the disk whole and in
 * order, so the savepoint that survives a crash matches the changes that survive.
 */
final class RocksStateStore implements StateStore {
  private final Path directory;
  private final RocksTuning tuning;
  private final RocksDB database;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private @Nullable PageCacheWarmer warmer;

  private RocksStateStore(Path directory, RocksTuning tuning, RocksDB database) {
    this.directory = directory;
    this.tuning = tuning;
    this.database = database;
  }

  static RocksStateStore open(Path directory, long memoryBytes) {
    // JNI passes modified UTF-8, in which such a character names another directory.
    if (!directory.toString().codePoints().allMatch(Character::isBmpCodePoint)) {
      String message =
          "RocksDB cannot open "
              + directory
              + ", which has a character above U+FFFF; rename the directory";
      throw new UncheckedIOException(message, new IOException(message));
    }
    RocksTuning tuning = new RocksTuning(memoryBytes);
    try {
      return new RocksStateStore(
          directory, tuning, RocksDB.open(tuning.getOptions(), directory.toString()));
    } catch (RocksDBException e) {
      tuning.close();
      throw translateException(directory, e);
    }
  }

  /** Fills the empty store with table files that it writes in its directory. */
  void load(StateStoreFactory.RowSource rows, byte[] savepoint) throws IOException {
    try (RocksTableWriter writer = new RocksTableWriter(tuning.getOptions(), directory);
        IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
      rows.writeRows(writer);
      List<String> files = writer.finish();
      if (!files.isEmpty()) {
        database.ingestExternalFile(files, ingestOptions.setMoveFiles(true));
      }
    } catch (RocksDBException e) {
      throw translateException(directory, e);
    }
    apply(List.of(), savepoint);
    flush(true);
  }

  void startWarming(long maxBytes) {
    warmer = new PageCacheWarmer(directory, maxBytes);
  }

  @Override
  public byte[] getSavepoint() {
    try {
      byte[] savepoint = database.get(RocksEncoding.SAVEPOINT_KEY);
      if (savepoint == null) {
        throw new StateDamagedException("the state store has no savepoint", null);
      }
      return savepoint;
    } catch (RocksDBException e) {
      throw translateException(directory, e);
    }
  }

  @Override
  public void apply(List<StateChange> changes, byte[] savepoint) {
    try (WriteBatch batch = new WriteBatch(RocksEncoding.encodeWriteBatch(changes, savepoint))) {
      tuning.getErrorListener().throwFirstError();
      database.write(writeOptions, batch);
    } catch (RocksDBException e) {
      throw translateException(directory, e);
    }
  }

  @Override
  public StateSnapshot createSnapshot() {
    return new RocksSnapshot(directory, database);
  }

  @Override
  public void startFlush() {
    flush(false);
  }

  @Override
  public void close() {
    if (warmer != null) {
      warmer.close();
    }
    try (tuning;
        writeOptions;
        database) {
      flush(true);
    }
  }

  private void flush(boolean shouldWait) {
    try (FlushOptions flushOptions = new FlushOptions()) {
      database.flush(flushOptions.setWaitForFlush(shouldWait).setAllowWriteStall(true));
    } catch (RocksDBException e) {
      throw translateException(directory, e);
    }
  }

  static UncheckedIOException translateException(Path directory, RocksDBException exception) {
    Status status = exception.getStatus();
    String message = "state store " + directory + ": " + exception.getMessage();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return new StateDamagedException(message, exception);
    }
    if (status != null && status.getCode() == Status.Code.IOError) {
      return new UncheckedIOException(message, DiskErrors.attachPath(directory, exception));
    }
    return new UncheckedIOException(message, new IOException(message, exception));
  }
}
