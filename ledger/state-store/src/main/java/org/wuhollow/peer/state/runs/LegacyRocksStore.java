package org.wuhollow.peer.state.runs;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateStoreFactory;

/** Reads the store of {@code state_store: rocksdb}, whose empty key holds the savepoint. */
final class LegacyRocksStore implements LegacyStore {
  private static final int MAX_OPEN_FILES = 64;

  private final Options options;
  private final RocksDB database;

  LegacyRocksStore(Path directory) throws IOException {
    // The temporary directory may forbid execution, and a killed process would leave a copy there.
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    options = new Options();
    try {
      database =
          RocksDB.openReadOnly(options.setMaxOpenFiles(MAX_OPEN_FILES), directory.toString());
    } catch (RocksDBException e) {
      options.close();
      throw describeFailure(e);
    }
  }

  @Override
  public byte[] readSavepoint() {
    try {
      byte[] savepoint = database.get(new byte[0]);
      if (savepoint == null) {
        throw new StateDamagedException("the RocksDB store has no savepoint", null);
      }
      return savepoint;
    } catch (RocksDBException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public void writeRows(StateStoreFactory.RowSink sink) {
    try (RocksIterator rows = database.newIterator()) {
      for (rows.seek(new byte[1]); rows.isValid(); rows.next()) {
        sink.addRow(
            UnsafeByteOperations.unsafeWrap(rows.key()),
            LegacyStore.decodeEntry(UnsafeByteOperations.unsafeWrap(rows.value())));
      }
      rows.status();
    } catch (RocksDBException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public void close() {
    database.close();
    options.close();
  }

  private static UncheckedIOException describeFailure(RocksDBException cause) {
    String message = "cannot read the RocksDB store: " + cause.getMessage();
    // RocksDB reports a missing file as corruption or as an I/O error, depending on the file.
    boolean isDamage =
        message.contains("No such file")
            || (cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption);
    return isDamage
        ? new StateDamagedException(message, cause)
        : new UncheckedIOException(new IOException(message, cause));
  }
}
