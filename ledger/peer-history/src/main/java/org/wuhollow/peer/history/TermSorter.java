package org.wuhollow.peer.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * Sorts the terms of rows that arrive in key order. The keys of one term are then in order already,
 * so only runs of them are sorted, by a temporary store.
 *
 * <pre>
 * term_key run_number    for each row: uvarint shared_length, bytes key_suffix, uvarint version
 * </pre>
 */
final class TermSorter implements AutoCloseable {
  static final int DEFAULT_BUFFER_BYTES = 8 << 20;

  private static final int RUN_OVERHEAD_BYTES = 256;
  private static final byte[] NO_BYTES = {};
  private static final byte[] END_KEY = StoreKeys.createSpaceEnd(StoreKeys.TERM);

  private static final class Run {
    private final ByteWriter rows = new ByteWriter(32);
    private byte[] lastKey = NO_BYTES;
  }

  private final StoreEngine engine;
  private final Path directory;
  private final int maxBufferBytes;
  private final Runnable yieldPoint;
  private final Map<String, Run> runsByTerm = new HashMap<>();
  private @Nullable Store runStore;
  private long bufferBytes;
  private long runNumber;
  private byte[] nextRunKey = NO_BYTES;

  TermSorter(StoreEngine engine, Path directory, int maxBufferBytes, Runnable yieldPoint) {
    this.engine = engine;
    this.directory = directory;
    this.maxBufferBytes = maxBufferBytes;
    this.yieldPoint = yieldPoint;
  }

  /** {@code rowKey} is a logical key. A repeated term of the same row is ignored. */
  void addTerm(String term, byte[] rowKey, long version) {
    Run run = runsByTerm.get(term);
    if (run == null) {
      // Texts with unpaired surrogates can differ, yet have the same bytes.
      run = runsByTerm.computeIfAbsent(new String(term.getBytes(UTF_8), UTF_8), _ -> new Run());
      bufferBytes += RUN_OVERHEAD_BYTES + term.length();
    }
    int sharedLength = Arrays.mismatch(run.lastKey, rowKey);
    if (sharedLength >= 0) {
      int sizeBytes = run.rows.size();
      run.rows
          .writeUvarint(sharedLength)
          .writeUvarint(rowKey.length - sharedLength)
          .writeRaw(rowKey, sharedLength, rowKey.length - sharedLength)
          .writeUvarint(version);
      run.lastKey = rowKey;
      bufferBytes += run.rows.size() - sizeBytes;
    }
  }

  /** Call it only between two rows. */
  void spillIfFull() throws IOException, RocksDBException {
    if (bufferBytes > maxBufferBytes) {
      spillRuns();
    }
  }

  /** Writes the next open entries, after the last row. Returns false once all are written. */
  boolean writeNextTerms(SortedFileWriter output) throws IOException, RocksDBException {
    spillRuns();
    if (runStore == null) {
      return false;
    }
    try (StoreSnapshot snapshot = runStore.openSnapshot();
        StoreSnapshot.Cursor runs = snapshot.openCursor(nextRunKey, END_KEY)) {
      long sizeBytes = 0;
      for (var run = runs.readNext(); run != null; run = runs.readNext()) {
        if (sizeBytes > maxBufferBytes / 16) {
          nextRunKey = run.key();
          return true;
        }
        writeRun(run, output);
        sizeBytes += run.key().length + run.value().length;
      }
      return false;
    }
  }

  /** Leaves the directory to the caller. */
  @Override
  public void close() {
    if (runStore != null) {
      runStore.close();
      runStore = null;
    }
  }

  private void spillRuns() throws IOException, RocksDBException {
    if (runsByTerm.isEmpty()) {
      return;
    }
    if (runStore == null) {
      runStore = Store.open(engine, directory);
    }
    byte[] suffix = Longs.toByteArray(runNumber++);
    try (StoreSnapshot snapshot = runStore.openSnapshot()) {
      var batch = new StoreBatch(snapshot, yieldPoint);
      runsByTerm.forEach(
          (term, run) ->
              batch.putValue(
                  Bytes.concat(
                      StoreKeys.createKey(StoreKeys.TERM, ByteString.copyFromUtf8(term)), suffix),
                  run.rows.toByteArray()));
      runStore.writeBatch(batch);
    }
    runsByTerm.clear();
    bufferBytes = 0;
  }

  private void writeRun(StoreSnapshot.Item run, SortedFileWriter output) {
    byte[] prefix =
        StoreKeys.createOpenKey(Arrays.copyOf(run.key(), run.key().length - Long.BYTES));
    var rows = new ByteReader(run.value());
    byte[] rowKey = NO_BYTES;
    var value = new ByteWriter();
    for (int rowCount = 0; rows.getRemaining() > 0; rowCount++) {
      if (rowCount % StoreBatch.YIELD_INTERVAL_WRITES == 0) {
        yieldPoint.run();
      }
      int sharedLength = rows.readInt();
      rowKey = Arrays.copyOf(rowKey, sharedLength + rows.readCount());
      rows.readRaw(rowKey, sharedLength, rowKey.length - sharedLength);
      value.clear();
      output.putValue(
          StoreKeys.appendParts(prefix, rowKey),
          value.writeUvarint(rows.readUvarint()).toByteArray());
    }
  }
}
