package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.wuhollow.core.transaction.StateKeys;

/** Reads a RocksDB snapshot. */
final class RocksSnapshot implements StateSnapshot {
  private final Path directory;
  private final RocksDB database;
  private final Snapshot snapshot;
  private final ReadOptions readOptions;

  RocksSnapshot(Path directory, RocksDB database) {
    this.directory = directory;
    this.database = database;
    this.snapshot = database.getSnapshot();
    this.readOptions = createReadOptions(snapshot);
  }

  @Override
  public @Nullable StateEntry get(StateKey key) {
    try {
      return RocksEncoding.decodeEntry(database.get(readOptions, key.getBytes()));
    } catch (RocksDBException e) {
      throw RocksStateStore.translateException(directory, e);
    }
  }

  @Override
  public @Nullable StateEntry[] getAll(List<StateKey> keys) {
    @Nullable StateEntry[] entries = new StateEntry[keys.size()];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = get(keys.get(i));
    }
    return entries;
  }

  @Override
  public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
    if (StateKeys.compare(startKey, endKey) >= 0) {
      return List.of();
    }
    // The bound stops the iterator from skipping over deleted keys past the end of the range.
    try (Slice upperBound = new Slice(endKey.toByteArray());
        ReadOptions scanOptions = createReadOptions(snapshot)) {
      return readRows(
          scanOptions.setIterateUpperBound(upperBound), startKey.toByteArray(), rowLimit);
    } catch (RocksDBException e) {
      throw RocksStateStore.translateException(directory, e);
    }
  }

  @Override
  public void visitRows(ByteString startKey, EncodedRowVisitor visitor) {
    try (RocksIterator iterator = database.newIterator(readOptions)) {
      for (iterator.seek(startKey.toByteArray()); iterator.isValid(); iterator.next()) {
        byte[] key = iterator.key();
        byte[] entry = iterator.value();
        if (!visitor.visitRow(key, key.length, entry, 0, entry.length)) {
          return;
        }
      }
      iterator.status();
    } catch (RocksDBException e) {
      throw RocksStateStore.translateException(directory, e);
    }
  }

  @Override
  public void close() {
    readOptions.close();
    database.releaseSnapshot(snapshot);
  }

  private List<StateRow> readRows(ReadOptions scanOptions, byte[] startKey, int rowLimit)
      throws RocksDBException {
    List<StateRow> rows = new ArrayList<>();
    try (RocksIterator iterator = database.newIterator(scanOptions)) {
      for (iterator.seek(startKey); rows.size() < rowLimit && iterator.isValid(); iterator.next()) {
        rows.add(
            new StateRow(
                UnsafeByteOperations.unsafeWrap(iterator.key()),
                StateEntry.decode(iterator.value())));
      }
      iterator.status();
    }
    return rows;
  }

  private static ReadOptions createReadOptions(Snapshot snapshot) {
    // Cold keys are rarely read twice, and hot keys are cached above this store.
    return new ReadOptions().setSnapshot(snapshot).setFillCache(false);
  }
}
