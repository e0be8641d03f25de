package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.wuhollow.storage.FileHandle;

/** Flushes full memtables on one thread, and compacts on another. Its first failure is final. */
final class BackgroundWriter implements AutoCloseable {
  private static final int MAX_FROZEN_MEMTABLES = 2;

  /** From this many runs on, commits wait for compaction. */
  private static final int MAX_RUN_COUNT = 48;

  private static final long MAX_COUNTED_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  @FunctionalInterface
  private interface Task {
    void run() throws IOException;
  }

  private final WritePacing pacing = new WritePacing(Runtime.getRuntime().availableProcessors());
  private final RunCatalog catalog;
  private final VersionCacheManager cacheManager;
  private final Compactor compactor;
  private final ExecutorService flushExecutor = createExecutor("state-flush");
  private final ExecutorService compactionExecutor = createExecutor("state-compact");
  private final AtomicBoolean isCompactionQueued = new AtomicBoolean();

  /** Newest first. A memtable leaves only after the catalog has published its run. */
  private final Deque<MemTableView> frozenMemTables = new ArrayDeque<>();

  private volatile @Nullable RuntimeException failure;
  private volatile boolean isClosing;
  private long compactionResumeNanos;
  private long flushResumeNanos;

  /** Begins by reading the tables into the page cache. */
  BackgroundWriter(RunCatalog catalog, VersionCacheManager cacheManager) {
    this.cacheManager = cacheManager;
    this.catalog = catalog;
    this.compactor = new Compactor(catalog, this::paceCompaction);
    compactionExecutor.execute(() -> runTask(this::preloadTables));
    scheduleCompaction();
  }

  static ExecutorService createExecutor(String name) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().daemon().name(name + "-", 0).factory());
  }

  synchronized List<MemTableView> listFrozenMemTables() {
    return List.copyOf(frozenMemTables);
  }

  void throwIfFailed() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  Future<MemTable> allocateMemTable(int capacityBytes) {
    return flushExecutor.submit(() -> new MemTable(capacityBytes, 0));
  }

  /** Waits while earlier flushes or compactions are too far behind. Ignores interrupts. */
  synchronized void scheduleFlush(MemTableView memTable, long height, byte[] savepoint) {
    boolean wasInterrupted = false;
    while (failure == null
        && (frozenMemTables.size() >= MAX_FROZEN_MEMTABLES
            || catalog.getRuns().size() >= MAX_RUN_COUNT)) {
      try {
        wait();
      } catch (InterruptedException e) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
    throwIfFailed();
    frozenMemTables.addFirst(memTable);
    flushExecutor.execute(() -> runTask(() -> flushMemTable(memTable, height, savepoint)));
  }

  /** Completes the scheduled flushes, and abandons a compaction. */
  @Override
  public void close() {
    isClosing = true;
    flushExecutor.close();
    compactionExecutor.close();
  }

  private void flushMemTable(MemTableView memTable, long height, byte[] savepoint)
      throws IOException {
    List<Cursor> cursors = new ArrayList<>();
    memTable.addCursors(Cursor.FIRST_KEY, cursors);
    flushResumeNanos = System.nanoTime();
    try (RunWriter writer =
        new RunWriter(catalog, memTable.keyCount(), height, (file, _) -> paceFlush(file))) {
      writer.addRows(new MergingCursor(cursors), null);
      List<TableMetadata> tables = writer.finish();
      cacheManager.publishFlush(memTable, height, () -> catalog.addNewestRun(tables, savepoint));
    }
    synchronized (this) {
      frozenMemTables.removeLast();
      notifyAll();
    }
    scheduleCompaction();
  }

  private void scheduleCompaction() {
    if (!isClosing && !isCompactionQueued.getAndSet(true)) {
      compactionExecutor.execute(() -> runTask(this::compactRuns));
    }
  }

  private void compactRuns() throws IOException {
    isCompactionQueued.set(false);
    compactionResumeNanos = System.nanoTime();
    while (!isClosing && compactor.runStep()) {
      synchronized (this) {
        notifyAll();
      }
    }
  }

  private void paceCompaction(FileHandle file, int byteCount) throws IOException {
    int runCount = catalog.getRuns().size();
    long resumeNanos =
        Math.max(
            computeResumeNanos(compactionResumeNanos, pacing.getCompactionPauseFactor(runCount)),
            compactionResumeNanos
                + TimeUnit.SECONDS.toNanos(byteCount)
                    / pacing.getCompactionBytesPerSecond(runCount));
    file.sync();
    if (isClosing) {
      throw new CancellationException();
    }
    if (catalog.getRuns().size() < WritePacing.URGENT_RUN_COUNT) {
      LockSupport.parkNanos(resumeNanos - System.nanoTime());
    }
    compactionResumeNanos = System.nanoTime();
  }

  private void paceFlush(FileHandle file) throws IOException {
    long resumeNanos = computeResumeNanos(flushResumeNanos, pacing.getFlushPauseFactor());
    // Small fsyncs keep the block log's fsync from queueing behind a whole table.
    file.sync();
    if (!isClosing && listFrozenMemTables().size() == 1) {
      LockSupport.parkNanos(resumeNanos - System.nanoTime());
    }
    flushResumeNanos = System.nanoTime();
  }

  private static long computeResumeNanos(long workStartNanos, double pauseFactor) {
    long nowNanos = System.nanoTime();
    return nowNanos
        + (long) (pauseFactor * Math.min(nowNanos - workStartNanos, MAX_COUNTED_WORK_NANOS));
  }

  /** After a reboot, random reads would take minutes to bring in what this does in seconds. */
  private void preloadTables() {
    List<Table> tables =
        catalog.getRuns().stream().flatMap(run -> run.getTables().stream()).toList();
    long remainingBytes = catalog.getOptions().pageCacheBytes();
    for (Table table : tables) {
      remainingBytes -= table.getMetadata().keyFileBytes();
      if (!isClosing && remainingBytes >= 0) {
        catalog.loadKeys(table);
      }
    }
    for (Table table : tables) {
      remainingBytes -= table.getMetadata().valueFileBytes();
      if (!isClosing && remainingBytes >= 0) {
        table.getValueFile().preload(0, table.getMetadata().valueFileBytes());
      }
    }
  }

  private void runTask(Task task) {
    try {
      // A later memtable must not become durable without an earlier one.
      if (failure == null) {
        task.run();
      }
    } catch (CancellationException e) {
      // The store is closing, and the next start deletes the unfinished tables.
    } catch (IOException e) {
      recordFailure(new UncheckedIOException("cannot write the state store: " + e.getMessage(), e));
    } catch (RuntimeException e) {
      recordFailure(e);
    } catch (InternalError e) {
      recordFailure(MappedFile.describeMappingError(e));
    } catch (Error e) {
      recordFailure(new IllegalStateException("a state store thread failed", e));
    }
  }

  private synchronized void recordFailure(RuntimeException cause) {
    if (failure == null) {
      failure = cause;
    }
    notifyAll();
  }
}
