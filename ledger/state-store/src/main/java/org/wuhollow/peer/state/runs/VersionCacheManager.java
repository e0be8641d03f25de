package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.EncodedRow;

/**
 * Keeps a {@link VersionCache} while the memory suffices, fills it in the background, and replaces
 * it when the state outgrows it. Thread-safe.
 *
 * <p>Invariant: no published run has a later row of a key than the key's entry. An entry whose
 * version a snapshot can see is therefore the snapshot's row, unless its memtables have the key.
 */
final class VersionCacheManager implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VersionCacheManager.class);

  /** A restarted peer needs all its CPU time to catch up and to compile its code. */
  static final Duration COLD_START_DURATION = Duration.ofSeconds(60);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  /** 2% of the keys then find their bucket full, and 14% when the cache is replaced. */
  private static final int INITIAL_KEYS_PER_BUCKET = 5;

  private static final double MAX_INITIAL_MEMORY_SHARE = 0.8;
  private static final double MAX_MEMORY_SHARE = 1;
  private static final int MIN_BUCKET_COUNT = 1 << 10;
  private static final int FILL_STEP_ROWS = 1 << 16;

  /** A pause's ratio to the step before it: half of a core, or a tenth of the only one. */
  private static final int FILL_PAUSE_FACTOR =
      Runtime.getRuntime().availableProcessors() == 1 ? 9 : 1;

  @FunctionalInterface
  interface RunPublisher {
    void publishRun() throws IOException;
  }

  private final RunCatalog catalog;
  private final ExecutorService executor = BackgroundWriter.createExecutor("state-cache");
  private final CountDownLatch closeSignal = new CountDownLatch(1);

  /** Keeps the cache's memory allocated for readers. Writers hold this object's monitor instead. */
  private final StampedLock replacementLock = new StampedLock();

  private @Nullable VersionCache cache;

  VersionCacheManager(RunCatalog catalog) {
    this.catalog = catalog;
    boolean isFillDelayed = estimateKeyCount() > FILL_STEP_ROWS && getDurableHeight() > 0;
    executor.execute(() -> maintainCache(isFillDelayed ? COLD_START_DURATION : Duration.ZERO));
  }

  /** Calls {@code reader} unless there is no cache. Never waits. */
  void readCache(Consumer<VersionCache> reader) {
    long stamp = replacementLock.tryReadLock();
    if (stamp != 0) {
      try {
        if (cache != null) {
          reader.accept(cache);
        }
      } finally {
        replacementLock.unlockRead(stamp);
      }
    }
  }

  /** Applies the rows of {@code memTable} to the cache, and then publishes their run. */
  synchronized void publishFlush(MemTableView memTable, long height, RunPublisher publisher)
      throws IOException {
    if (cache != null) {
      if (cache.isComplete()) {
        cache.setCompleteHeight(height);
      }
      for (Cursor row = memTable.createUnsortedCursor(); row.advance(); ) {
        cache.putRow(row);
      }
      cache.writePendingRows();
    }
    publisher.publishRun();
  }

  /** Discards the cache, and publishes a run that came from no memtable. */
  synchronized void publishOtherRun(RunPublisher publisher) throws IOException {
    replaceCache(null);
    publisher.publishRun();
  }

  @Override
  public void close() {
    closeSignal.countDown();
    executor.close();
  }

  private void maintainCache(Duration startDelay) {
    try {
      for (Duration delay = startDelay; sleepUnlessClosed(delay); ) {
        long bucketCount = Math.max(MIN_BUCKET_COUNT, estimateKeyCount() / INITIAL_KEYS_PER_BUCKET);
        delay = CHECK_INTERVAL;
        if (bucketCount <= VersionCache.MAX_BUCKET_COUNT
            && computeMemoryShare(bucketCount) <= MAX_INITIAL_MEMORY_SHARE) {
          runCache((int) bucketCount);
          delay = Duration.ZERO;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException | InternalError | OutOfMemoryError e) {
      // Probes go to the tables, and report any damage that they meet there.
      LOG.warn("Continuing without the state's version cache: {}", e.toString());
    }
  }

  /** Returns when the cache is discarded or no longer suits the state, or the store is closing. */
  private void runCache(int bucketCount) throws InterruptedException {
    try (Arena arena = Arena.ofShared()) {
      try {
        replaceCache(new VersionCache(arena, bucketCount, getDurableHeight()));
        byte[] nextKey = Cursor.FIRST_KEY;
        for (Duration pause = Duration.ZERO; sleepUnlessClosed(pause) && isCacheSuitable(); ) {
          long startNanos = System.nanoTime();
          nextKey = nextKey == null ? null : fillStep(nextKey);
          pause =
              nextKey == null
                  ? CHECK_INTERVAL
                  : Duration.ofNanos(FILL_PAUSE_FACTOR * (System.nanoTime() - startNanos));
        }
      } finally {
        replaceCache(null);
      }
    }
  }

  private synchronized boolean isCacheSuitable() {
    return cache != null
        && estimateKeyCount() <= (long) VersionCache.BUCKET_SLOTS * cache.getBucketCount()
        && computeMemoryShare(cache.getBucketCount()) <= MAX_MEMORY_SHARE
        && cache.canHoldVersion(Versions.of(getDurableHeight(), 0));
  }

  /** Caches the next rows of the current runs. Returns the key after them, or null at the end. */
  private synchronized byte @Nullable [] fillStep(byte[] startKey) {
    if (cache == null) {
      return null;
    }
    RunSet runs = catalog.acquireRuns();
    try {
      var cursor =
          new MergingCursor(
              Arrays.stream(runs.getNonEmptyRuns())
                  .map(run -> run.createCursor(startKey, 0))
                  .toList());
      EncodedRow row = cursor.nextRow();
      for (int i = 0; i < FILL_STEP_ROWS && row != null; i++, row = cursor.nextRow()) {
        cache.putRow(row);
      }
      cache.writePendingRows();
      if (row == null) {
        cache.setCompleteHeight(getDurableHeight());
        return null;
      }
      return Arrays.copyOf(row.key, row.keyLength);
    } finally {
      runs.release();
    }
  }

  private synchronized void replaceCache(@Nullable VersionCache replacement) {
    long stamp = replacementLock.writeLock();
    cache = replacement;
    replacementLock.unlockWrite(stamp);
  }

  /** Most rows above the base replace one of its rows. */
  private long estimateKeyCount() {
    List<Run> runs = catalog.getRuns();
    long baseRowCount = Run.sumOverTables(List.of(runs.getLast()), TableMetadata::rowCount);
    return baseRowCount + (Run.sumOverTables(runs, TableMetadata::rowCount) - baseRowCount) / 4;
  }

  /** Returns the fraction of the store's memory that the tables and such a cache take together. */
  private double computeMemoryShare(long bucketCount) {
    long tableBytes = Run.sumOverTables(catalog.getRuns(), TableMetadata::getSizeBytes);
    return (double) (tableBytes + bucketCount * VersionCache.BUCKET_BYTES)
        / catalog.getOptions().pageCacheBytes();
  }

  private long getDurableHeight() {
    return catalog.getOptions().savepointHeight().applyAsLong(catalog.getDurableSavepoint());
  }

  /** Returns false if the store is closing. */
  private boolean sleepUnlessClosed(Duration duration) throws InterruptedException {
    return !closeSignal.await(duration.toNanos(), TimeUnit.NANOSECONDS);
  }
}
