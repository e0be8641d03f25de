package org.wuhollow.peer.history;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Adds strictly ascending keys to a store as whole files. A file whose range has no other key goes
 * to the last level, without a memtable or a compaction.
 */
final class SortedFileWriter implements AutoCloseable {
  /** Before compression. */
  private static final long MAX_FILE_BYTES = 256L << 20;

  private final Store store;
  private final Path path;
  private @Nullable SstFileWriter file;
  private long fileBytes;

  SortedFileWriter(Store store) {
    this.store = store;
    path = store.getDirectory().resolve("import.tmp");
  }

  void putValue(byte[] key, byte[] value) {
    try {
      if (file == null) {
        file = store.getEngine().createFileWriter();
        file.open(path.toString());
      }
      file.put(key, value);
    } catch (RocksDBException e) {
      throw store.recordFailure(e);
    }
    fileBytes += key.length + value.length;
    if (fileBytes > MAX_FILE_BYTES) {
      finishFile();
    }
  }

  /** Makes the values visible. */
  void finishFile() {
    if (file != null) {
      try {
        file.finish();
      } catch (RocksDBException e) {
        throw store.recordFailure(e);
      }
      close();
      store.ingestFile(path);
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
      fileBytes = 0;
    }
  }
}
