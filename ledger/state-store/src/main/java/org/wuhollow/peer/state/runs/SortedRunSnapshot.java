package org.wuhollow.peer.state.runs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;

/** Reads the memtables and then the runs, each newest first. */
final class SortedRunSnapshot implements StateSnapshot {
  /** Lets the caller of {@link #scanMetadata} learn where the deleted keys of a long range are. */
  private static final int MAX_DELETED_KEYS_PER_SCAN = 4_096;

  private static final ThreadLocal<BatchLookup> LOOKUPS = ThreadLocal.withInitial(BatchLookup::new);

  private final KeyHasher hasher;
  private final MemTableView[] memTables;
  private final RunSet runSet;
  private final Run[] runs;
  private final VersionCacheManager cacheManager;
  private final EmptyIntervals emptyIntervals;
  private final long endVersion;

  SortedRunSnapshot(
      KeyHasher hasher,
      List<MemTableView> memTables,
      RunSet runSet,
      VersionCacheManager cacheManager,
      EmptyIntervals emptyIntervals,
      long height) {
    this.emptyIntervals = emptyIntervals;
    this.cacheManager = cacheManager;
    endVersion = Versions.of(height + 1, 0);
    this.hasher = hasher;
    this.memTables = memTables.toArray(MemTableView[]::new);
    this.runSet = runSet;
    this.runs = runSet.getNonEmptyRuns();
  }

  @Override
  public @Nullable StateEntry get(StateKey key) {
    try {
      BatchLookup lookup = LOOKUPS.get();
      return lookup.copyEntry(findRow(key.getBytes(), lookup));
    } catch (InternalError e) {
      throw MappedFile.describeMappingError(e);
    }
  }

  @Override
  public @Nullable StateEntry[] getAll(List<ByteString> stateKeys) {
    @Nullable StateEntry[] entries = new StateEntry[stateKeys.size()];
    BatchLookup lookup = LOOKUPS.get();
    try {
      for (int start = 0; start < entries.length; start += BatchLookup.MAX_KEYS) {
        int end = Math.min(entries.length, start + BatchLookup.MAX_KEYS);
        @Nullable EncodedRow[] rows =
            lookup.findRows(stateKeys.subList(start, end), hasher, memTables, runs);
        for (int i = 0; i < rows.length; i++) {
          entries[start + i] = lookup.copyEntry(rows[i]);
        }
      }
    } catch (InternalError e) {
      throw MappedFile.describeMappingError(e);
    }
    return entries;
  }

  @Override
  public void probe(ProbeBatch batch, int startIndex, int endIndex) {
    BatchLookup lookup = LOOKUPS.get();
    try {
      for (int start = startIndex; start < endIndex; start += BatchLookup.MAX_KEYS) {
        lookup.selectKeys(batch, start, Math.min(endIndex, start + BatchLookup.MAX_KEYS), hasher);
        for (MemTableView memTable : memTables) {
          lookup.searchMemTable(batch, memTable);
        }
        cacheManager.readCache(cache -> lookup.searchVersionCache(batch, cache, endVersion));
        lookup.searchRuns(batch, runSet);
      }
    } catch (InternalError e) {
      throw MappedFile.describeMappingError(e);
    }
  }

  @Override
  public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
    List<StateRow> rows = new ArrayList<>();
    try {
      var cursor =
          new PresentRowCursor(
              key -> createCursor(key, 0),
              emptyIntervals,
              startKey.toByteArray(),
              endKey.toByteArray());
      for (EncodedRow row; rows.size() < rowLimit && (row = cursor.nextRow()) != null; ) {
        rows.add(new StateRow(row.copyKey(), row.copyEntry()));
      }
    } catch (InternalError e) {
      throw MappedFile.describeMappingError(e);
    }
    return rows;
  }

  @Override
  public ScanExtent scanMetadata(
      ByteString startKey, ByteString endKey, int rowLimit, ProbeBatch rows) {
    byte[] end = endKey.toByteArray();
    try {
      MergingCursor cursor = createCursor(startKey.toByteArray(), 0);
      int deletedCount = 0;
      for (int rowCount = 0; rowCount < rowLimit; ) {
        EncodedRow row = cursor.nextRow();
        if (row == null || row.compareKey(end, end.length) >= 0) {
          return new ScanExtent(endKey, deletedCount);
        }
        if (row.isDeleted()) {
          deletedCount++;
        } else {
          row.copyMetadataTo(rows, rows.addStateKey(row.key, 0, row.keyLength));
          rowCount++;
        }
        if (rowCount == rowLimit || deletedCount == MAX_DELETED_KEYS_PER_SCAN) {
          return new ScanExtent(StateKeys.createSuccessor(row.copyKey()), deletedCount);
        }
      }
      return new ScanExtent(startKey, 0);
    } catch (InternalError e) {
      throw MappedFile.describeMappingError(e);
    }
  }

  @Override
  public long getMinBaseHeight() {
    return runSet.getMinBaseHeight();
  }

  @Override
  public void visitRows(long baseHeight, ByteString startKey, EncodedRowVisitor visitor) {
    checkBaseHeight(baseHeight);
    long minVersion = baseHeight == WHOLE_STATE ? 0 : Versions.of(baseHeight + 1, 0);
    try {
      MergingCursor cursor = createCursor(startKey.toByteArray(), minVersion);
      for (EncodedRow row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        boolean isSelected = minVersion == 0 ? !row.isDeleted() : row.decodeVersion() >= minVersion;
        if (isSelected && !visitor.visitRow(row)) {
          return;
        }
      }
    } catch (InternalError e) {
      throw MappedFile.describeMappingError(e);
    }
  }

  @Override
  public void close() {
    runSet.release();
  }

  private @Nullable EncodedRow findRow(byte[] key, BatchLookup lookup) {
    long hash = hasher.computeHash(key, 0, key.length);
    for (MemTableView view : memTables) {
      int versionOffset = view.table().findVersion(key, 0, key.length, hash, view.sizeBytes());
      if (versionOffset != MemTable.NO_OFFSET) {
        EncodedRow row = new EncodedRow();
        view.table().readVersion(versionOffset, row);
        return row;
      }
    }
    if (key.length > 0 && lookup.isProvenAbsent(key, cacheManager, endVersion)) {
      return null;
    }
    return lookup.findRow(key, hash, runs);
  }

  /** The cursor may leave out rows whose version is below {@code minVersion}. */
  private MergingCursor createCursor(byte[] startKey, long minVersion) {
    if (startKey.length > 0 && runs.length > 1) {
      LOOKUPS.get().prefetchSeeks(startKey, runs);
    }
    List<Cursor> cursors = new ArrayList<>();
    for (MemTableView memTable : memTables) {
      memTable.addCursors(startKey, cursors);
    }
    for (Run run : runs) {
      cursors.add(run.createCursor(startKey, minVersion));
    }
    return new MergingCursor(cursors);
  }
}
