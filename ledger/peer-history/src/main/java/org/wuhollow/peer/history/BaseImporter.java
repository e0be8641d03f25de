package org.wuhollow.peer.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rocksdb.RocksDBException;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.storage.StateRecord;

/** Fills an empty store from a base state, in steps that cannot be repeated. */
final class BaseImporter implements AutoCloseable {
  private final HistoryEnvironment environment;
  private final BaseState base;
  private final Store store;
  private final Runnable yieldPoint;
  private final Path termDirectory;
  private final SortedFileWriter files;
  private final TermSorter terms;
  private SumChanges invariants = new SumChanges();
  private boolean hasAllRows;

  BaseImporter(HistoryEnvironment environment, BaseState base, Store store, Runnable yieldPoint) {
    this.environment = environment;
    this.base = base;
    this.store = store;
    this.yieldPoint = yieldPoint;
    termDirectory = store.getDirectory().resolve("terms");
    files = new SortedFileWriter(store);
    terms =
        new TermSorter(
            store.getEngine(), termDirectory, TermSorter.DEFAULT_BUFFER_BYTES, yieldPoint);
  }

  BaseState getBase() {
    return base;
  }

  String describeProgress() {
    return hasAllRows ? "sorting the terms" : base.describeProgress();
  }

  /** Returns false once the store has all rows, terms and sums. */
  boolean takeStep(IndexerCalls indexer) throws IOException, RocksDBException {
    if (!hasAllRows) {
      Optional<List<StateRecord>> records = base.readRecords();
      hasAllRows = records.isEmpty();
      writeRows(records.orElse(List.of()), indexer);
      terms.spillIfFull();
      if (hasAllRows || invariants.isCheckpointDue()) {
        writeInvariants();
      }
      return true;
    }
    if (terms.writeNextTerms(files)) {
      return true;
    }
    files.finishFile();
    terms.close();
    Store.deleteDirectory(termDirectory);
    // RocksDB has dropped the files from the page cache, so each look-up would wait for the disk.
    store.verifyChecksums();
    return false;
  }

  @Override
  public void close() {
    files.close();
    terms.close();
    base.close();
  }

  private void writeRows(List<StateRecord> records, IndexerCalls indexer) {
    @SuppressWarnings("ArrayRecordComponent")
    record IndexedRow(HistoryRow row, byte[] logicalKey) {}
    List<IndexedRow> indexedRows = new ArrayList<>(records.size());
    int rowCount = 0;
    for (StateRecord record : records) {
      if (rowCount++ % StoreBatch.YIELD_INTERVAL_WRITES == 0) {
        yieldPoint.run();
      }
      if (!environment.isDebitKey(record.key())) {
        var row =
            new HistoryRow(
                StateKeys.getContractKey(record.key()),
                record.version(),
                record.storedGuards(),
                record.value());
        TemporalEntry entry = row.encode();
        files.putValue(StoreKeys.createOpenKey(entry.logicalKey()), entry.encodeValue());
        if (indexer.hasEntry(row.key())) {
          indexedRows.add(new IndexedRow(row, entry.logicalKey()));
        }
      }
    }
    indexer.indexRows(
        indexedRows,
        IndexedRow::row,
        (item, indexed) -> {
          for (String term : indexed.terms()) {
            terms.addTerm(term, item.logicalKey(), item.row().version());
          }
          for (BatchIndexer.Amount amount : indexed.invariants()) {
            invariants.addAmount(amount.name(), amount.amount());
          }
        });
  }

  private void writeInvariants() {
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      var batch = new StoreBatch(snapshot, yieldPoint);
      SumLog.INVARIANTS.addToEntries(batch, invariants, Versions.of(base.getHeight(), 0));
      store.writeBatch(batch);
    }
    invariants = new SumChanges();
  }
}
