package org.wuhollow.peer.commit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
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
 * per span of blocks, and files are merged, in the background. A missing or damaged file is rebuilt
 * from the block log. One thread adds entries; any thread searches.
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
  private final StatusIndexMerger merger;
  private final AtomicBoolean isMergeScheduled = new AtomicBoolean();
  private final ExecutorService writer = Threads.createPool("status-index-writer", 1);
  private final ExecutorService rebuilder = Threads.createPool("status-index-rebuilder", 1);

  /** Bounds the memory when files fill faster than the disk takes them. */
  private final Semaphore pendingWritePermits = new Semaphore(2);

  /** Replaced as a whole, and never changed. The spans do not overlap. */
  private volatile NavigableMap<Long, StatusIndexFile> fileByLastHeight = new TreeMap<>();

  private StatusIndexBuilder builder;
  private volatile long sealedHeight;

  /** The last block of the builder, or 0 while a block is half added. */
  private long finishedHeight;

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
    merger = new StatusIndexMerger(fileSystem, directory);
    sealedHeight = blockLog.getFirstHeight() - 1;
    loadFiles();
    builder = new StatusIndexBuilder(sealedHeight + 1);
  }

  /** Returns the height above which decisions are not searchable here yet. It never decreases. */
  long getSealedHeight() {
    return sealedHeight;
  }

  /** Adds a decision of the next unfinished block. Ignores a block that is indexed already. */
  void addEntry(Hash id, long height, int index) {
    if (height >= builder.getFirstHeight()) {
      finishedHeight = 0;
      builder.addEntry(id, height, index);
    }
  }

  void finishBlock(long height) {
    finishedHeight = height;
    if (builder.isFull(height, settings)) {
      sealBuilder(height);
    }
  }

  /**
   * Writes the entries in memory, unless they are few, so that the next start need not read their
   * blocks.
   */
  void sealBeforeClose() {
    if (finishedHeight >= builder.getFirstHeight()
        && builder.getEntryCount() > settings.maxIndexFileEntries() / 16) {
      sealBuilder(finishedHeight);
    }
  }

  private void sealBuilder(long height) {
    StatusIndexBuilder fullBuilder = builder;
    builder = new StatusIndexBuilder(height + 1);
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
    long lastSealedHeight = Math.min(lastHeight, sealedHeight);
    // A search repeats only if the files changed meanwhile, since a merge deletes its inputs.
    while (true) {
      NavigableMap<Long, StatusIndexFile> files = fileByLastHeight;
      SearchResult result = searchFiles(files, id, firstHeight, lastSealedHeight);
      if (result.isComplete() || files.equals(fileByLastHeight)) {
        return result;
      }
    }
  }

  private SearchResult searchFiles(
      NavigableMap<Long, StatusIndexFile> files, Hash id, long firstHeight, long lastHeight) {
    long uncoveredHeight = lastHeight;
    Long lastKey = files.ceilingKey(uncoveredHeight);
    boolean isComplete = true;
    for (StatusIndexFile file :
        files.headMap(lastKey == null ? uncoveredHeight : lastKey, true).reversed().values()) {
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
      } catch (StatusIndexReader.DamagedIndexException e) {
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
    List<StatusIndexReader.Position> positions;
    try (var reader = new StatusIndexReader(fileSystem, directory, file)) {
      positions = reader.findCandidates(id);
    }
    for (StatusIndexReader.Position position : positions) {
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
    List<StatusIndexFile> files = new ArrayList<>();
    for (String name : fileSystem.listNames(directory)) {
      StatusIndexFile file = StatusIndexFile.parseName(name).orElse(null);
      if (file == null
          || file.lastHeight() < Math.max(file.firstHeight(), blockLog.getFirstHeight())
          || file.lastHeight() > blockLog.getLastHeight()) {
        fileSystem.deleteIfExists(directory.resolve(name));
      } else {
        files.add(file);
      }
    }
    // A crash can leave the inputs of a merge beside its output, which sorts before them.
    files.sort(
        Comparator.comparingLong(StatusIndexFile::firstHeight)
            .thenComparingLong(file -> -file.lastHeight()));
    for (StatusIndexFile file : files) {
      if (!fileByLastHeight.isEmpty() && file.firstHeight() <= sealedHeight) {
        fileSystem.deleteIfExists(directory.resolve(file.getName()));
        continue;
      }
      long gapStartHeight = sealedHeight + 1;
      if (gapStartHeight < file.firstHeight()) {
        rebuilds.add(() -> rebuildFiles(gapStartHeight, file.firstHeight() - 1));
      }
      replaceFiles(List.of(), List.of(file));
      sealedHeight = file.lastHeight();
    }
    rebuilds.forEach(rebuilder::execute);
    scheduleMerge();
  }

  /** Returns false, and changes nothing, if one of {@code oldFiles} is not in use. */
  private synchronized boolean replaceFiles(
      List<StatusIndexFile> oldFiles, List<StatusIndexFile> newFiles) {
    NavigableMap<Long, StatusIndexFile> files = new TreeMap<>(fileByLastHeight);
    for (StatusIndexFile file : oldFiles) {
      if (!files.remove(file.lastHeight(), file)) {
        return false;
      }
    }
    newFiles.forEach(file -> files.put(file.lastHeight(), file));
    fileByLastHeight = files;
    return true;
  }

  private void scheduleMerge() {
    try {
      if (!isMergeScheduled.getAndSet(true)) {
        rebuilder.execute(this::mergeFiles);
      }
    } catch (RejectedExecutionException e) {
      // The ledger is closing, and the next start merges the files.
    }
  }

  private void mergeFiles() {
    isMergeScheduled.set(false);
    try {
      // The newest file is left out, since a start discards it if the log has lost its last blocks.
      List<StatusIndexFile> files = List.copyOf(fileByLastHeight.values());
      List<StatusIndexFile> inputs =
          merger.selectInputs(files.subList(0, Math.max(0, files.size() - 1)));
      if (inputs.isEmpty()) {
        return;
      }
      List<StatusIndexFile> outputs = List.of(merger.mergeFiles(inputs));
      for (StatusIndexFile unused : replaceFiles(inputs, outputs) ? inputs : outputs) {
        fileSystem.deleteIfExists(directory.resolve(unused.getName()));
      }
      scheduleMerge();
    } catch (StatusIndexReader.DamagedIndexException e) {
      replaceDamagedFile(e.getFile());
    } catch (IOException | RuntimeException e) {
      onFatalError.accept(e);
    }
  }

  private void replaceDamagedFile(StatusIndexFile file) {
    if (!replaceFiles(List.of(file), List.of())) {
      return;
    }
    try {
      fileSystem.deleteIfExists(directory.resolve(file.getName()));
      LOG.warn("Rebuilding the damaged status index file {}", file.getName());
      scheduleRebuild(
          Math.max(file.firstHeight(), blockLog.getFirstHeight()),
          file.lastHeight(),
          Duration.ZERO);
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
  void rebuildFiles(long firstHeight, long maxHeight) {
    // A file that began below the log's first height can cover backfilled blocks already.
    Map.Entry<Long, StatusIndexFile> next = fileByLastHeight.ceilingEntry(maxHeight);
    long lastHeight =
        next == null ? maxHeight : Math.min(maxHeight, next.getValue().firstHeight() - 1);
    LOG.debug("Building the status index of blocks {} to {}", firstHeight, lastHeight);
    var rebuilt = new StatusIndexBuilder(firstHeight);
    try {
      for (long height = firstHeight;
          height <= lastHeight && !Thread.currentThread().isInterrupted();
          height++) {
        StatusIndexBuilder target = rebuilt;
        storedDecisions.readDecisions(
            height,
            _ -> true,
            (found, _) -> target.addEntry(found.transactionId(), found.height(), found.index()));
        if (height == lastHeight || rebuilt.isFull(height, settings)) {
          addFile(rebuilt, height);
          rebuilt = new StatusIndexBuilder(height + 1);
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

  private void addFile(StatusIndexBuilder fullBuilder, long lastHeight) throws IOException {
    replaceFiles(List.of(), List.of(fullBuilder.writeFile(fileSystem, directory, lastHeight)));
    scheduleMerge();
  }
}
