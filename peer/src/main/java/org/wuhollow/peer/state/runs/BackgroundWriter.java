package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.storage.FileHandle;

/** Flushes full memtables on one thread, and compacts on another. Its first failure is final. */
final class BackgroundWriter implements AutoCloseable {
  private static final int MAX_FROZEN_MEMTABLES = 2;

  /** From this many runs on, compaction no longer pauses. */
  private static final int URGENT_RUN_COUNT = 16;

  /** From this many runs on, commits wait for compaction. */
  private static final int MAX_RUN_COUNT = 40;

  private static final boolean HAS_ONE_CORE = Runtime.getRuntime().availableProcessors() == 1;

  /** A pause's ratio to the work before it: a third of a core, or a tenth of the only one. */
  private static final int COMPACTION_PAUSE_FACTOR = HAS_ONE_CORE ? 9 : 2;

  /** Applies while no other memtable waits. See journal/scaling.md. */
  private static final int FLUSH_PAUSE_FACTOR = HAS_ONE_CORE ? 5 : 0;

  private static final long MAX_COUNTED_WORK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  @FunctionalInterface
  private interface Task {
    void run() throws IOException;
  }

  private final RunCatalog catalog;
  private final Compactor compactor;
  private final ExecutorService flushExecutor = Threads.createPool("state-flush", 1);
  private final ExecutorService compactionExecutor = Threads.createPool("state-compact", 1);
  private final AtomicBoolean isCompactionQueued = new AtomicBoolean();

  /** Newest first. A memtable leaves only after the catalog has published its run. */
  private final Deque<MemTableView> frozenMemTables = new ArrayDeque<>();

  private volatile @Nullable RuntimeException failure;
  private volatile boolean isClosing;
  private long compactionResumeNanos;
  private long flushResumeNanos;

  /** Begins by reading up to {@code preloadBytes} of the tables into the page cache. */
  BackgroundWriter(RunCatalog catalog, long preloadBytes) {
    this.catalog = catalog;
    this.compactor = new Compactor(catalog, this::paceCompaction);
    compactionExecutor.execute(() -> runTask(() -> preloadTables(preloadBytes)));
    scheduleCompaction();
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

  void scheduleSort(MemTableView memTable) {
    flushExecutor.execute(() -> memTable.table().sortKeys(memTable.keyCount()));
  }

  /** Waits while earlier flushes or compactions are too far behind. Ignores interrupts. */
  synchronized void scheduleFlush(MemTableView memTable, byte[] savepoint) {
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
    flushExecutor.execute(() -> runTask(() -> flushMemTable(memTable, savepoint)));
  }

  /** Completes the scheduled flushes, and abandons a compaction. */
  @Override
  public void close() {
    isClosing = true;
    flushExecutor.close();
    compactionExecutor.close();
  }

  private void flushMemTable(MemTableView memTable, byte[] savepoint) throws IOException {
    List<Cursor> cursors = new ArrayList<>();
    memTable.addCursors(Cursor.NO_BYTES, cursors);
    flushResumeNanos = System.nanoTime();
    try (RunWriter writer = new RunWriter(catalog, this::paceFlush)) {
      writer.addRecords(new MergingCursor(cursors), null, true);
      catalog.commitEdit(
          writer.finish(),
          savepoint,
          (runs, tables) -> {
            if (!tables.isEmpty()) {
              runs.addFirst(new Run(0, tables));
            }
          });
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

  private void paceCompaction(FileHandle file) throws IOException {
    file.sync();
    if (isClosing) {
      throw new CancellationException();
    }
    if (catalog.getRuns().size() < URGENT_RUN_COUNT) {
      pauseAfterWork(compactionResumeNanos, COMPACTION_PAUSE_FACTOR);
    }
    compactionResumeNanos = System.nanoTime();
  }

  private void paceFlush(FileHandle file) throws IOException {
    // Small fsyncs keep the block log's fsync from queueing behind a whole table.
    file.sync();
    if (!isClosing && listFrozenMemTables().size() == 1) {
      pauseAfterWork(flushResumeNanos, FLUSH_PAUSE_FACTOR);
    }
    flushResumeNanos = System.nanoTime();
  }

  private static void pauseAfterWork(long startNanos, int pauseFactor) {
    LockSupport.parkNanos(
        pauseFactor * Math.min(System.nanoTime() - startNanos, MAX_COUNTED_WORK_NANOS));
  }

  /** After a reboot, random reads would take minutes to bring in what this does in seconds. */
  private void preloadTables(long maxBytes) {
    long remainingBytes = maxBytes;
    for (Run run : catalog.getRuns()) {
      for (Table table : run.tables()) {
        remainingBytes -= table.getMetadata().getFileBytes();
        if (isClosing || remainingBytes < 0) {
          return;
        }
        table.preload();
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
      recordFailure(SortedRunSnapshot.describeMappingError(e));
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
