package org.wuhollow.peer.commit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.validate.Decision;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.FileSystem;

/**
 * Finds the decisions of old transactions. Entries collect in memory and are written as one file
 * per span of blocks, in the background. A missing or damaged file is rebuilt from the block log.
 * One thread adds entries; any thread searches.
 */
final class StatusIndex implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StatusIndex.class);
  private static final Duration REPAIR_RETRY_DELAY = Duration.ofSeconds(2);

  /** Without a decision, {@code isComplete} says whether every searched height was indexed. */
  record SearchResult(@Nullable Decision decision, boolean isComplete) {}

  private final FileSystem fileSystem;
  private final Path directory;
  private final LedgerSettings settings;
  private final BlockLog blockLog;
  private final StoredDecisions storedDecisions;
  private final Consumer<Throwable> onFatalError;
  private final NavigableMap<Long, StatusIndexFile> fileByLastHeight =
      new ConcurrentSkipListMap<>();
  private final ExecutorService writer = Threads.createPool("status-index-writer", 1);
  private final ExecutorService rebuilder = Threads.createPool("status-index-rebuilder", 1);

  /** Bounds the memory when files fill faster than the disk takes them. */
  private final Semaphore pendingWritePermits = new Semaphore(2);

  private StatusIndexFile.Builder builder;
  private volatile long sealedHeight;

  StatusIndex(
      LedgerEnvironment environment,
      BlockLog blockLog,
      StoredDecisions storedDecisions,
      Consumer<Throwable> onFatalError)
      throws IOException {
    this.fileSystem = environment.fileSystem();
    this.directory = environment.getStatusIndexDirectory();
    this.settings = environment.settings();
    this.blockLog = blockLog;
    this.storedDecisions = storedDecisions;
    this.onFatalError = onFatalError;
    sealedHeight = blockLog.getFirstHeight() - 1;
    loadFiles();
    builder = new StatusIndexFile.Builder(sealedHeight + 1);
  }

  /** Returns the height above which decisions are not searchable here yet. It never decreases. */
  long getSealedHeight() {
    return sealedHeight;
  }

  /** Adds a decision of the next unfinished block. Ignores a block that is indexed already. */
  void addEntry(Hash id, long height, int index) {
    if (height >= builder.getFirstHeight()) {
      builder.addEntry(id, height, index);
    }
  }

  void finishBlock(long height) {
    if (!builder.isFull(height, settings)) {
      return;
    }
    StatusIndexFile.Builder fullBuilder = builder;
    builder = new StatusIndexFile.Builder(height + 1);
    pendingWritePermits.acquireUninterruptibly();
    writer.execute(
        () -> {
          try {
            addFile(fullBuilder, height);
            sealedHeight = height;
          } catch (IOException | RuntimeException e) {
            onFatalError.accept(e);
          } finally {
            pendingWritePermits.release();
          }
        });
  }

  /** Searches the sealed blocks from {@code firstHeight} to {@code lastHeight}, newest first. */
  SearchResult search(Hash id, long firstHeight, long lastHeight) {
    long uncoveredHeight = Math.min(lastHeight, sealedHeight);
    Long lastKey = fileByLastHeight.ceilingKey(uncoveredHeight);
    boolean isComplete = true;
    for (StatusIndexFile file :
        fileByLastHeight
            .headMap(lastKey == null ? uncoveredHeight : lastKey, true)
            .reversed()
            .values()) {
      if (uncoveredHeight < firstHeight) {
        break;
      }
      try {
        Decision decision = searchFile(file, id);
        if (decision != null) {
          return new SearchResult(decision, true);
        }
        isComplete &= file.lastHeight() >= uncoveredHeight;
        uncoveredHeight = Math.min(uncoveredHeight, file.firstHeight() - 1);
      } catch (StatusIndexFile.DamagedIndexException e) {
        replaceDamagedFile(file);
      } catch (DamagedLogException e) {
        // The block is being repaired or is offline, so this file counts as not searched.
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the status index in " + directory, e);
      }
    }
    return new SearchResult(null, isComplete && uncoveredHeight < firstHeight);
  }

  @Override
  public void close() {
    rebuilder.shutdownNow();
    rebuilder.close();
    writer.close();
  }

  private @Nullable Decision searchFile(StatusIndexFile file, Hash id) throws IOException {
    List<Decision> decisions = new ArrayList<>();
    for (StatusIndexFile.Position position : file.findCandidates(fileSystem, directory, id)) {
      storedDecisions.readDecisions(
          position.height(),
          index -> index == position.index(),
          (decision, _) -> decisions.add(decision));
    }
    return decisions.stream()
        .filter(found -> found.transactionId().equals(id))
        .findAny()
        .orElse(null);
  }

  private void loadFiles() throws IOException {
    fileSystem.createDirectories(directory);
    List<Runnable> rebuilds = new ArrayList<>();
    for (String name : fileSystem.listNames(directory)) {
      StatusIndexFile file = StatusIndexFile.parseName(name).orElse(null);
      if (file == null
          || file.firstHeight() <= sealedHeight
          || file.lastHeight() < file.firstHeight()
          || file.lastHeight() > blockLog.getLastHeight()) {
        fileSystem.deleteIfExists(directory.resolve(name));
        continue;
      }
      long gapStartHeight = sealedHeight + 1;
      if (gapStartHeight < file.firstHeight()) {
        rebuilds.add(() -> rebuildFiles(gapStartHeight, file.firstHeight() - 1));
      }
      fileByLastHeight.put(file.lastHeight(), file);
      sealedHeight = file.lastHeight();
    }
    rebuilds.forEach(rebuilder::execute);
  }

  private void replaceDamagedFile(StatusIndexFile file) {
    if (!fileByLastHeight.remove(file.lastHeight(), file)) {
      return;
    }
    try {
      fileSystem.deleteIfExists(directory.resolve(file.getName()));
      LOG.warn("Rebuilding the damaged status index file {}", file.getName());
      scheduleRebuild(file.firstHeight(), file.lastHeight(), Duration.ZERO);
    } catch (IOException e) {
      onFatalError.accept(e);
    }
  }

  private void scheduleRebuild(long firstHeight, long lastHeight, Duration delay) {
    try {
      rebuilder.execute(
          () -> {
            try {
              Thread.sleep(delay);
              rebuildFiles(firstHeight, lastHeight);
            } catch (InterruptedException e) {
              Thread.currentThread().interrupt();
            }
          });
    } catch (RejectedExecutionException e) {
      // The ledger is closing, and the next start rebuilds the file.
    }
  }

  /**
   * Indexes sealed blocks that no file covers. At a damaged block it continues later, in the
   * background.
   */
  void rebuildFiles(long firstHeight, long lastHeight) {
    LOG.debug("Building the status index of blocks {} to {}", firstHeight, lastHeight);
    var rebuilt = new StatusIndexFile.Builder(firstHeight);
    try {
      for (long height = firstHeight;
          height <= lastHeight && !Thread.currentThread().isInterrupted();
          height++) {
        StatusIndexFile.Builder target = rebuilt;
        storedDecisions.readDecisions(
            height,
            _ -> true,
            (found, _) -> target.addEntry(found.transactionId(), found.height(), found.index()));
        if (height == lastHeight || rebuilt.isFull(height, settings)) {
          addFile(rebuilt, height);
          rebuilt = new StatusIndexFile.Builder(height + 1);
        }
      }
    } catch (DamagedLogException e) {
      if (e.getIndex() >= blockLog.getFirstHeight()) {
        scheduleRebuild(rebuilt.getFirstHeight(), lastHeight, REPAIR_RETRY_DELAY);
      }
    } catch (IOException | RuntimeException e) {
      onFatalError.accept(e);
    }
  }

  private void addFile(StatusIndexFile.Builder fullBuilder, long lastHeight) throws IOException {
    fileByLastHeight.put(lastHeight, fullBuilder.writeFile(fileSystem, directory, lastHeight));
  }
}
