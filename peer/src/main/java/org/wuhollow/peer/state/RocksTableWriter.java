package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes sorted rows as table files that RocksDB can adopt without compaction. */
final class RocksTableWriter implements StateStoreFactory.RowSink, AutoCloseable {
  /** Bounds the filter and index that the writer builds in memory. */
  private static final long MAX_FILE_INPUT_BYTES = 256L << 20;

  private final EnvOptions environmentOptions = new EnvOptions();
  private final Options options;
  private final Path directory;
  private final List<String> files = new ArrayList<>();
  private @Nullable SstFileWriter writer;
  private long fileInputBytes;

  RocksTableWriter(Options options, Path directory) {
    this.options = options;
    this.directory = directory;
  }

  @Override
  public void addRow(ByteString stateKey, StateEntry entry) {
    try {
      if (writer == null) {
        writer = new SstFileWriter(environmentOptions, options);
        files.add(directory.resolve(files.size() + ".load").toString());
        writer.open(files.getLast());
      }
      byte[] encodedEntry = RocksEncoding.encodeEntry(entry);
      writer.put(stateKey.toByteArray(), encodedEntry);
      fileInputBytes += stateKey.size() + encodedEntry.length;
      if (fileInputBytes >= MAX_FILE_INPUT_BYTES) {
        finishFile();
      }
    } catch (RocksDBException e) {
      throw RocksStateStore.translateException(directory, e);
    }
  }

  /** Returns the paths of the complete files. */
  List<String> finish() throws RocksDBException {
    finishFile();
    return files;
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
    environmentOptions.close();
  }

  private void finishFile() throws RocksDBException {
    if (writer != null) {
      writer.finish();
      writer.close();
      writer = null;
      fileInputBytes = 0;
    }
  }
}
