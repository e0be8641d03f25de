package org.wuhollow.peer.history;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.IndexNotReadyException;

/**
 * One RocksDB database. It has no log of its own: after a crash it stands at the end of an earlier
 * batch, and continues from the block log. One thread writes and closes it; any reads.
 */
final class Store implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);

  /** Bounds the blocks that a store needs again after a crash. */
  private static final long FLUSH_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final StoreEngine engine;
  private final Path directory;
  private final RocksDB database;
  private final ReadErrorTracker readErrors;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);

  /** Readers share it, so that the native memory outlives them. */
  private final ReadWriteLock lifetimeLock = new ReentrantReadWriteLock();

  private long flushNanos = System.nanoTime();
  private boolean isClosed;
  private volatile boolean isDamaged;
  private volatile boolean hasFailedWrite;

  private Store(StoreEngine engine, Path directory, RocksDB database, ReadErrorTracker readErrors) {
    this.readErrors = readErrors;
    this.engine = engine;
    this.directory = directory;
    this.database = database;
  }

  /** Opens a scratch store, which its user deletes after any error. */
  static Store open(StoreEngine engine, Path directory) throws IOException, RocksDBException {
    return open(engine, directory, new ReadErrorTracker(System::nanoTime, () -> false));
  }

  /** Replaces a damaged store by an empty one. */
  static Store open(StoreEngine engine, Path directory, ReadErrorTracker readErrors)
      throws IOException, RocksDBException {
    try {
      return new Store(engine, directory, engine.openDatabase(directory), readErrors);
    } catch (RocksDBException e) {
      if (!provesDamage(e) && !readErrors.recordError(e)) {
        throw e;
      }
      LOG.warn("{} is damaged, and is built again: {}", directory, e.getMessage());
      deleteDirectory(directory);
      return new Store(engine, directory, engine.openDatabase(directory), readErrors);
    }
  }

  static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  StoreEngine getEngine() {
    return engine;
  }

  Path getDirectory() {
    return directory;
  }

  /** The calling thread must close the result. */
  StoreSnapshot openSnapshot() {
    Lock lock = lifetimeLock.readLock();
    lock.lock();
    if (isClosed || isDamaged) {
      lock.unlock();
      throw new IndexNotReadyException("building the history again");
    }
    return new StoreSnapshot(database, this::recordReadFailure, lock::unlock);
  }

  void writeBatch(StoreBatch batch) {
    try (WriteBatch writes = batch.encodeWrites()) {
      database.write(writeOptions, writes);
    } catch (RocksDBException e) {
      throw recordFailure(e);
    }
  }

  /** Moves a file of {@link StoreEngine#createFileWriter} into the store. */
  void ingestFile(Path file) {
    try (var options = new IngestExternalFileOptions()) {
      database.ingestExternalFile(List.of(file.toString()), options.setMoveFiles(true));
    } catch (RocksDBException e) {
      throw recordFailure(e);
    }
  }

  /** Reads all files. */
  void verifyChecksums() {
    try {
      database.verifyChecksum();
    } catch (RocksDBException e) {
      throw recordReadFailure(e);
    }
  }

  boolean isFlushDue() {
    return System.nanoTime() - flushNanos > FLUSH_INTERVAL_NANOS;
  }

  void startFlush() {
    flushWrites(false);
  }

  void flushWrites() {
    flushWrites(true);
  }

  private void flushWrites(boolean isAwaited) {
    try (FlushOptions options = new FlushOptions()) {
      database.flush(options.setWaitForFlush(isAwaited));
      flushNanos = System.nanoTime();
    } catch (RocksDBException e) {
      throw recordFailure(e);
    }
  }

  boolean isDamaged() {
    return isDamaged;
  }

  /** RocksDB refuses all writes after a failed one, until it is opened again. */
  boolean hasFailed() {
    return isDamaged || hasFailedWrite;
  }

  /** Waits for the readers, and flushes the writes. */
  @Override
  public void close() {
    lifetimeLock.writeLock().lock();
    try {
      isClosed = true;
      database.close();
      writeOptions.close();
    } finally {
      lifetimeLock.writeLock().unlock();
    }
  }

  /** Records the failure of a write. */
  RuntimeException recordFailure(RocksDBException cause) {
    hasFailedWrite = true;
    return recordReadFailure(cause);
  }

  private RuntimeException recordReadFailure(RocksDBException cause) {
    if (!provesDamage(cause) && !readErrors.recordError(cause)) {
      return new HistoryUnavailableException(
          isDiskFull(cause)
              ? "the disk of " + directory + " is full"
              : "cannot use " + directory + ": " + cause.getMessage());
    }
    isDamaged = true;
    LOG.warn("{} is damaged, and is built again: {}", directory, cause.getMessage());
    return new IndexNotReadyException("building the history again: " + cause.getMessage());
  }

  /**
   * A damaged store is deleted, and its blocks can be offline, so an error that can pass must not
   * count. RocksDB reports a missing file, and an I/O error that it wraps, only in the message.
   */
  private static boolean provesDamage(RocksDBException error) {
    String message = String.valueOf(error.getMessage());
    return message.contains("No such file or directory")
        || (error.getStatus() != null
            && error.getStatus().getCode() == Status.Code.Corruption
            && !message.contains("IO error"));
  }

  private static boolean isDiskFull(RocksDBException e) {
    return e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace;
  }
}
