package org.wuhollow.peer.state.runs;

import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;

/**
 * Applies changes to a memtable. Memtables reach the disk whole and in order, each together with
 * its savepoint, and no call of {@link #apply} spans two of them.
 */
final class SortedRunStateStore implements StateStore {
  /** Sorting in steps spreads its cost, and leaves little for the next scan. */
  private static final int KEYS_PER_SORT = 4096;

  private final RunCatalog catalog;
  private final BackgroundWriter backgroundWriter;
  private final int memTableBytes;
  private final ByteWriter valueWriter = new ByteWriter();

  /** Has no capacity until a change needs it. */
  private MemTable memTable = new MemTable(0, 0);

  private int sortedKeyCount;
  private byte[] savepoint;
  private boolean hasUnflushedSavepoint;

  SortedRunStateStore(RunCatalog catalog, int memTableBytes, long preloadBytes) {
    this.catalog = catalog;
    this.memTableBytes = memTableBytes;
    savepoint = catalog.getDurableSavepoint();
    backgroundWriter = new BackgroundWriter(catalog, preloadBytes);
  }

  @Override
  public byte[] getSavepoint() {
    return savepoint.clone();
  }

  @Override
  public void apply(List<StateChange> changes, byte[] newSavepoint) {
    backgroundWriter.throwIfFailed();
    int maxBytes = 0;
    for (StateChange change : changes) {
      maxBytes = Math.addExact(maxBytes, MemTable.getMaxChangeBytes(change));
    }
    if (!memTable.hasCapacity(maxBytes, changes.size())) {
      startFlush();
      memTable = new MemTable(Math.max(memTableBytes, maxBytes), changes.size());
    }
    putChanges(changes);
    savepoint = newSavepoint.clone();
    hasUnflushedSavepoint = true;
    if (memTable.getKeyCount() - sortedKeyCount >= KEYS_PER_SORT) {
      sortedKeyCount = memTable.getKeyCount();
      backgroundWriter.scheduleSort(MemTableView.of(memTable));
    }
  }

  @Override
  public StateSnapshot createSnapshot() {
    // The memtables come first: one that is flushed meanwhile is then seen twice, never missed.
    List<MemTableView> memTables = new ArrayList<>(backgroundWriter.listFrozenMemTables());
    memTables.addFirst(MemTableView.of(memTable));
    return new SortedRunSnapshot(catalog.getHasher(), memTables, catalog.acquireRuns());
  }

  @Override
  public void startFlush() {
    if (hasUnflushedSavepoint) {
      backgroundWriter.scheduleFlush(MemTableView.of(memTable), savepoint);
      memTable = new MemTable(0, 0);
      sortedKeyCount = 0;
      hasUnflushedSavepoint = false;
    }
  }

  @Override
  public void close() {
    try (catalog;
        backgroundWriter) {
      startFlush();
    }
    backgroundWriter.throwIfFailed();
  }

  private void putChanges(List<StateChange> changes) {
    long[] hashes = new long[changes.size()];
    for (int i = 0; i < hashes.length; i++) {
      byte[] key = changes.get(i).key().getBytes();
      hashes[i] = catalog.getHasher().computeHash(key, key.length);
    }
    int loadedSum = 0;
    for (long hash : hashes) {
      loadedSum += memTable.touchSlot(hash);
    }
    Prefetch.keepLoads(loadedSum);
    for (int i = 0; i < hashes.length; i++) {
      putChange(changes.get(i), hashes[i]);
    }
  }

  private void putChange(StateChange change, long hash) {
    valueWriter.clear();
    if (change.entry() != null) {
      change.entry().encode(valueWriter);
    }
    memTable.put(change.key().getBytes(), hash, valueWriter.asByteBuffer());
  }
}
