package org.wuhollow.peer.state.runs;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateStoreFactory;

/** Writes ascending rows as a sequence of tables. After a failure, the files are orphans. */
final class RunWriter implements Closeable, StateStoreFactory.RowSink {
  /** The {@code maxRowCount} of a writer of the base, which has no filters and no deletions. */
  static final long BASE = -1;

  private final RunCatalog catalog;
  private final SectionWriter.WriteListener listener;
  private final long maxHeight;
  private final boolean isBase;
  private final int tableBytes;
  private final List<TableMetadata> tables = new ArrayList<>();
  private final EncodedRow encodedRow = new EncodedRow();
  private @Nullable TableWriter writer;

  /** A table reaches the disk while the next one is encoded. */
  private CompletableFuture<Void> pendingSync = CompletableFuture.allOf();

  private long remainingRowCount;
  private long maxDroppedHeight;

  /**
   * Creates a writer without touching the disk.
   *
   * @param maxRowCount sizes the filters, or is {@link #BASE}
   * @param maxHeight bounds the heights of the rows' versions
   */
  RunWriter(
      RunCatalog catalog, long maxRowCount, long maxHeight, SectionWriter.WriteListener listener) {
    this.catalog = catalog;
    this.listener = listener;
    this.maxHeight = maxHeight;
    isBase = maxRowCount == BASE;
    remainingRowCount = maxRowCount;
    // A probe tests the filter of a run with one table without comparing keys.
    tableBytes = isBase ? catalog.getOptions().tableBytes() : TableFormat.MAX_TABLE_BYTES;
  }

  @Override
  public void addRow(ByteString stateKey, StateEntry entry) {
    encodedRow.setRow(stateKey, entry);
    addEncodedRow(encodedRow);
  }

  @Override
  public void addEncodedRow(EncodedRow row) {
    if (isBase && row.isDeleted()) {
      maxDroppedHeight = Math.max(maxDroppedHeight, Versions.getHeight(row.decodeVersion()));
      return;
    }
    try {
      if (writer == null) {
        int keyCount = Math.clamp(remainingRowCount, 1, TableFormat.MAX_ROWS);
        writer =
            catalog.createTableWriter(isBase ? null : BloomFilter.createEmpty(keyCount), listener);
      }
      writer.addRow(row);
      remainingRowCount--;
      if (writer.isFull(tableBytes)) {
        finishTable();
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** Copies the cursor's rows below {@code endKey}, or all of them if it is null. */
  void addRows(MergingCursor cursor, byte @Nullable [] endKey) {
    for (EncodedRow row = cursor.nextRow();
        row != null && (endKey == null || row.compareKey(endKey, endKey.length) < 0);
        row = cursor.nextRow()) {
      addEncodedRow(row);
    }
  }

  /** Returns the height of the latest deletion that was left out, or 0. */
  long getMaxDroppedHeight() {
    return maxDroppedHeight;
  }

  /** Returns the durable tables, of which there are none if no row was added. */
  List<TableMetadata> finish() throws IOException {
    finishTable();
    awaitSync();
    return tables;
  }

  @Override
  public void close() throws IOException {
    try {
      awaitSync();
    } finally {
      if (writer != null) {
        writer.close();
      }
    }
  }

  private void finishTable() throws IOException {
    if (writer != null) {
      tables.add(writer.finish(maxHeight));
      awaitSync();
      TableWriter finished = writer;
      pendingSync =
          CompletableFuture.runAsync(
              () -> syncAndClose(finished), Thread.ofPlatform().daemon().name("state-sync")::start);
      writer = null;
    }
  }

  private void awaitSync() {
    try {
      pendingSync.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      pendingSync = CompletableFuture.allOf();
    }
  }

  private static void syncAndClose(TableWriter table) {
    try (table) {
      table.sync();
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private static UncheckedIOException describeFailure(IOException cause) {
    return new UncheckedIOException("cannot write the state store: " + cause.getMessage(), cause);
  }
}
