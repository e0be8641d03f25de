package org.wuhollow.peer.state.runs;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes ascending records as a sequence of tables. After a failure, the files are orphans. */
final class RunWriter implements Closeable {
  private final RunCatalog catalog;
  private final TableWriter.WriteListener listener;
  private final List<TableMetadata> tables = new ArrayList<>();
  private @Nullable TableWriter writer;

  RunWriter(RunCatalog catalog, TableWriter.WriteListener listener) {
    this.catalog = catalog;
    this.listener = listener;
  }

  void addRecord(byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength)
      throws IOException {
    if (writer == null) {
      writer = catalog.createTableWriter(listener);
    }
    writer.addRecord(key, keyLength, value, valueOffset, valueLength);
    if (writer.isFull(catalog.getTableBytes())) {
      finishTable();
    }
  }

  /** Copies the cursor's records below {@code endKey}, or all of them if it is null. */
  void addRecords(Cursor cursor, byte @Nullable [] endKey, boolean shouldKeepTombstones)
      throws IOException {
    while (cursor.advance() && (endKey == null || cursor.compareKey(endKey, endKey.length) < 0)) {
      if (cursor.valueLength > 0 || shouldKeepTombstones) {
        addRecord(
            cursor.key,
            cursor.keyLength,
            cursor.valueBuffer,
            cursor.valueOffset,
            cursor.valueLength);
      }
    }
  }

  /** Returns the durable tables, of which there are none if no record was added. */
  List<TableMetadata> finish() throws IOException {
    finishTable();
    return tables;
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private void finishTable() throws IOException {
    if (writer != null) {
      tables.add(writer.finish());
      writer.close();
      writer = null;
    }
  }
}
