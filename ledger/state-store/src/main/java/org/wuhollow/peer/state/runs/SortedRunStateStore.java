package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;

/**
 * Applies changes to a memtable. Memtables reach the disk whole and in order, each together with
 * its savepoint, and no call of {@link #apply} spans two of them.
 */
final class SortedRunStateStore implements StateStore {
  /**
   * A memtable with this many blocks is flushed once it is a quarter full, which shortens the
   * replay after a crash. Under high load it is full sooner, so the peak rate causes no more
   * flushes.
   */
  private static final int EARLY_FLUSH_BLOCKS = 256;

  private final RunCatalog catalog;
  private final VersionCacheManager cacheManager;
  private final BackgroundWriter backgroundWriter;
  private final TableVerifier verifier;
  private final int memTableBytes;
  private final long[] hashes = new long[BatchLookup.MAX_KEYS];

  /** Has no capacity until a change needs it. */
  private MemTable memTable = new MemTable(0, 0);

  /** Allocated on another thread, since zeroing it would delay a commit. */
  private @Nullable Future<MemTable> spareMemTable;

  private EmptyIntervals emptyIntervals;
  private long height;
  private byte[] savepoint;
  private int unflushedBlockCount;

  SortedRunStateStore(RunCatalog catalog) {
    this.catalog = catalog;
    memTableBytes = catalog.getOptions().tableBytes();
    emptyIntervals = createEmptyIntervals();
    savepoint = catalog.getDurableSavepoint();
    height = getHeight(savepoint);
    cacheManager = new VersionCacheManager(catalog);
    backgroundWriter = new BackgroundWriter(catalog, cacheManager);
    verifier = new TableVerifier(catalog.acquireRuns());
  }

  @Override
  public byte[] getSavepoint() {
    return savepoint.clone();
  }

  @Override
  public void awaitVerificationIfSmall() {
    verifier.awaitEndIfSmall();
  }

  @Override
  public void addVerificationListener(Consumer<RuntimeException> listener) {
    verifier.addFailureListener(listener);
  }

  @Override
  public void apply(ChangeBatch changes, byte[] newSavepoint) {
    backgroundWriter.throwIfFailed();
    verifier.throwIfFailed();
    int maxBytes = MemTable.getMaxBytes(changes);
    if (!memTable.hasCapacity(maxBytes, changes.size())) {
      startFlush();
      memTable = takeMemTable(maxBytes, changes.size());
    }
    emptyIntervals = emptyIntervals.createSuccessor(changes);
    height = getHeight(newSavepoint);
    for (int start = 0; start < changes.size(); start += hashes.length) {
      int count = Math.min(hashes.length, changes.size() - start);
      putChanges(changes, start, count, Versions.of(height, 0));
    }

    savepoint = newSavepoint.clone();
    unflushedBlockCount++;
    if (spareMemTable == null && memTable.getSizeBytes() >= memTableBytes / 8) {
      spareMemTable = backgroundWriter.allocateMemTable(memTableBytes);
    }
    if (unflushedBlockCount >= EARLY_FLUSH_BLOCKS && memTable.getSizeBytes() >= memTableBytes / 4) {
      startFlush();
    }
  }

  @Override
  public void applyRows(StateStoreFactory.RowSource rows, long rowCount, byte[] newSavepoint)
      throws IOException {
    if (unflushedBlockCount > 0 || !backgroundWriter.listFrozenMemTables().isEmpty()) {
      throw new IllegalStateException("applyRows needs a store without unflushed changes");
    }
    emptyIntervals = createEmptyIntervals();
    try (RunWriter writer =
        new RunWriter(catalog, rowCount, getHeight(newSavepoint), (_, _) -> {})) {
      rows.writeRows(writer);
      List<TableMetadata> tables = writer.finish();
      cacheManager.publishOtherRun(() -> catalog.addNewestRun(tables, newSavepoint.clone()));
    } catch (InternalError e) {
      throw MappedFile.describeMappingError(e);
    }
    height = getHeight(newSavepoint);
    savepoint = newSavepoint.clone();
  }

  @Override
  public StateSnapshot createSnapshot() {
    // The memtables come first: one that is flushed meanwhile is then seen twice, never missed.
    List<MemTableView> memTables = new ArrayList<>(backgroundWriter.listFrozenMemTables());
    memTables.addFirst(MemTableView.of(memTable));
    return new SortedRunSnapshot(
        catalog.getHasher(),
        memTables,
        catalog.acquireRuns(),
        cacheManager,
        emptyIntervals,
        height);
  }

  @Override
  public void startFlush() {
    if (unflushedBlockCount > 0) {
      backgroundWriter.scheduleFlush(MemTableView.of(memTable), height, savepoint);
      memTable = new MemTable(0, 0);
      unflushedBlockCount = 0;
    }
  }

  @Override
  public void close() {
    try (catalog;
        cacheManager;
        backgroundWriter;
        verifier) {
      startFlush();
    }
    backgroundWriter.throwIfFailed();
  }

  private EmptyIntervals createEmptyIntervals() {
    return new EmptyIntervals(memTableBytes / 2);
  }

  private long getHeight(byte[] newSavepoint) {
    return catalog.getOptions().savepointHeight().applyAsLong(newSavepoint);
  }

  private MemTable takeMemTable(int minBytes, int minKeyCount) {
    if (spareMemTable != null && spareMemTable.state() == Future.State.SUCCESS) {
      MemTable spare = spareMemTable.resultNow();
      spareMemTable = null;
      if (spare.hasCapacity(minBytes, minKeyCount)) {
        return spare;
      }
    }
    return new MemTable(Math.max(memTableBytes, minBytes), minKeyCount);
  }

  private void putChanges(ChangeBatch changes, int start, int count, long deletionVersion) {
    KeyHasher hasher = catalog.getHasher();
    for (int i = 0; i < count; i++) {
      hashes[i] =
          hasher.computeHash(
              changes.getKeyBuffer(),
              changes.getKeyOffset(start + i),
              changes.getKeyLength(start + i));
    }
    memTable.prefetchKeys(hashes, count);
    for (int i = 0; i < count; i++) {
      memTable.put(changes, start + i, hashes[i], deletionVersion);
    }
  }
}
