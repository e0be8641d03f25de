package org.wuhollow.peer.run;

import com.google.common.collect.Iterators;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.FileSystem;

/**
 * The runs of one index. Their spans can leave gaps, but none {@linkplain IndexKind#replacesRun
 * replaces} another. The file names are the only catalog. Thread-safe, except that only one thread
 * may remove runs, and only that thread may use a run outside {@link #readRuns}.
 */
public final class RunDirectory<E extends RunEntry<E>> implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RunDirectory.class);
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final String STAGING_SUFFIX = ".staging";

  /** Writes all pages of a run. */
  @FunctionalInterface
  interface Content {
    void writeTo(PageFile file) throws IOException, InterruptedException;
  }

  private final FileSystem fileSystem;
  private final Path directory;
  private final IndexOwner owner;
  private final RunEntry.Decoder<E> decoder;
  private final long maxFilterBytes;
  private final AtomicLong temporaryFileCount = new AtomicLong();
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final Queue<IndexRun> redundantRuns = new ConcurrentLinkedQueue<>();

  /** Of the files that could not be opened. Each stays until other runs cover its span. */
  private final Set<HeightSpan> unreadableSpans = new HashSet<>();

  /** Ascending by height. */
  private volatile List<IndexRun> runs = List.of();

  /** Loads no filters, for a caller that searches nothing. */
  public RunDirectory(
      FileSystem fileSystem, Path directory, IndexOwner owner, RunEntry.Decoder<E> decoder)
      throws IOException {
    this(fileSystem, directory, owner, decoder, 0);
  }

  /** The filters beyond {@code maxFilterBytes} stay in their files. */
  RunDirectory(
      FileSystem fileSystem,
      Path directory,
      IndexOwner owner,
      RunEntry.Decoder<E> decoder,
      long maxFilterBytes)
      throws IOException {
    this.maxFilterBytes = maxFilterBytes;
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.owner = owner;
    this.decoder = decoder;
    fileSystem.createDirectories(directory);
    for (String name : fileSystem.listNames(directory)) {
      Optional<HeightSpan> span = HeightSpan.parseFileName(name);
      try {
        if (span.isPresent()) {
          publishRun(openRun(directory.resolve(name), span.get()));
        } else if (name.endsWith(TEMPORARY_SUFFIX)) {
          fileSystem.deleteIfExists(directory.resolve(name));
        } else if (name.endsWith(STAGING_SUFFIX)) {
          fileSystem.deleteRecursively(directory.resolve(name));
        }
      } catch (DamagedRunException e) {
        LOG.warn("{}. Its heights are indexed again.", e.getMessage());
        span.ifPresent(unreadableSpans::add);
      }
    }
  }

  IndexKind getKind() {
    return owner.kind();
  }

  public EntryTable<E> createTable() {
    return new EntryTable<>(getKind(), decoder);
  }

  /** Throws {@link DamagedRunException} if the intact pages of {@code run} cannot decide it. */
  @Nullable E findEntry(IndexRun run, RunKey key) {
    return run.findEntry(key, decoder);
  }

  /** Durably deletes the runs that end above {@code height}, unreadable ones too. */
  void deleteRunsAbove(long height) throws IOException {
    replaceRuns(span -> span.last() > height, List.of());
    for (HeightSpan span : List.copyOf(unreadableSpans)) {
      if (span.last() > height) {
        deleteUnusedFile(span);
        unreadableSpans.remove(span);
      }
    }
    removeRedundantRuns();
    fileSystem.syncDirectory(directory);
  }

  /** Opens a directory for runs that no search uses and that a restart discards. */
  RunDirectory<E> openStagingDirectory(HeightSpan span) throws IOException {
    Path path = directory.resolve(span.first() + "-" + span.last() + STAGING_SUFFIX);
    return new RunDirectory<>(fileSystem, path, owner, decoder);
  }

  void closeAndDelete() throws IOException {
    close();
    fileSystem.deleteRecursively(directory);
  }

  /** Returns whether a file that could not be opened before is a run now. */
  boolean reopenUnreadableRun() {
    for (HeightSpan span : List.copyOf(unreadableSpans)) {
      try {
        publishRun(openRun(directory.resolve(span.toFileName()), span));
        unreadableSpans.remove(span);
        return true;
      } catch (DamagedRunException | IOException _) {
        // Its span remains a gap.
      }
    }
    return false;
  }

  List<IndexRun> listRuns() {
    return runs;
  }

  /** No run is closed while {@code reader} runs. */
  <T> T readRuns(Function<List<IndexRun>, T> reader) {
    lock.readLock().lock();
    try {
      return reader.apply(runs);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Returns the lowest part of {@code span} that {@code runs} do not cover. */
  static Optional<HeightSpan> findGap(List<IndexRun> runs, HeightSpan span) {
    long firstMissing = span.first();
    long lastMissing = span.last();
    for (IndexRun run : runs) {
      if (run.getSpan().first() > firstMissing) {
        lastMissing = Math.min(span.last(), run.getSpan().first() - 1);
        break;
      }
      firstMissing = Math.max(firstMissing, run.getSpan().last() + 1);
    }
    return firstMissing > lastMissing
        ? Optional.empty()
        : Optional.of(new HeightSpan(firstMissing, lastMissing));
  }

  public void addTable(HeightSpan span, EntryTable<E> table)
      throws IOException, InterruptedException {
    addRun(span, encodeTable(table));
  }

  /** Adds one run for {@code tables}, which together may exceed the memory. */
  public void addTables(HeightSpan span, Iterator<EntryTable<E>> tables)
      throws IOException, InterruptedException {
    List<Path> paths = new ArrayList<>();
    List<IndexRun> parts = new ArrayList<>();
    try {
      while (tables.hasNext()) {
        paths.add(writeTemporaryFile(span, encodeTable(tables.next())));
        parts.add(openRun(paths.getLast(), span));
      }
      addMergedRun(span, parts, RunWriter.Pacer.NONE);
    } finally {
      for (IndexRun part : parts) {
        part.close();
      }
      for (Path path : paths) {
        fileSystem.deleteIfExists(path);
      }
    }
  }

  /** Returns false if no merge of the adjacent {@code candidates} is due. */
  boolean mergeIfDue(List<IndexRun> candidates, RunWriter.Pacer pacer)
      throws IOException, InterruptedException {
    List<IndexRun> inputs =
        RunMaintainer.selectMergeInputs(getKind(), candidates, IndexRun::getEntryCount);
    if (!inputs.isEmpty()) {
      addMergedRun(
          new HeightSpan(inputs.getFirst().getSpan().first(), inputs.getLast().getSpan().last()),
          inputs,
          pacer);
    }
    return !inputs.isEmpty();
  }

  /** Omits the entries outside {@code span}. */
  void addMergedRun(HeightSpan span, List<IndexRun> inputs, RunWriter.Pacer pacer)
      throws IOException, InterruptedException {
    boolean coversInputs = inputs.stream().allMatch(run -> span.contains(run.getSpan()));
    Iterator<E> entries =
        Iterators.filter(
            Iterators.mergeSorted(
                inputs.stream().map(run -> run.iterateInKeyOrder(decoder)).toList(),
                Comparator.comparing(RunEntry::key)),
            entry -> coversInputs || entry.belongsTo(span));
    long maxCount = inputs.stream().mapToLong(IndexRun::getEntryCount).sum();
    addRun(span, file -> new RunWriter(file, pacer).writeRun(owner, entries, maxCount));
  }

  /** Adds a run of at most {@code maxCount} entries, which must ascend by key. */
  public void addSortedEntries(HeightSpan span, Iterator<E> entries, long maxCount)
      throws IOException, InterruptedException {
    addRun(
        span, file -> new RunWriter(file, RunWriter.Pacer.NONE).writeRun(owner, entries, maxCount));
  }

  /** Adds a run durably, and removes those that it {@linkplain IndexKind#replacesRun replaces}. */
  void addRun(HeightSpan span, Content content) throws IOException, InterruptedException {
    Path path = directory.resolve(span.toFileName());
    fileSystem.rename(writeTemporaryFile(span, content), path);
    fileSystem.syncDirectory(directory);
    try {
      publishRun(openRunWithFilter(path, span));
    } catch (DamagedRunException e) {
      deleteUnusedFile(span);
      throw e;
    }
  }

  private IndexRun openRunWithFilter(Path path, HeightSpan span) throws IOException {
    IndexRun run = openRun(path, span);
    try {
      if (sumLoadedFilterBytes() + run.getFilterBytes() <= maxFilterBytes) {
        run.loadFilter();
      }
      return run;
    } catch (DamagedRunException e) {
      run.close();
      throw e;
    }
  }

  long sumLoadedFilterBytes() {
    return runs.stream().filter(IndexRun::hasFilter).mapToLong(IndexRun::getFilterBytes).sum();
  }

  /**
   * Keeps the smallest filters in memory, since each of the others costs a search one read. Only
   * the thread that removes runs may call it.
   */
  void loadSmallestFilters() {
    List<IndexRun> selectedRuns = new ArrayList<>();
    long totalBytes = 0;
    for (IndexRun run :
        runs.stream().sorted(Comparator.comparingLong(IndexRun::getFilterBytes)).toList()) {
      totalBytes += run.getFilterBytes();
      if (totalBytes <= maxFilterBytes) {
        selectedRuns.add(run);
      } else if (run.hasFilter()) {
        unloadFilter(run);
      }
    }
    selectedRuns.stream()
        .filter(run -> !run.hasFilter() && !run.isDamaged())
        .forEach(IndexRun::loadFilter);
  }

  private void unloadFilter(IndexRun run) {
    lock.writeLock().lock();
    try {
      run.unloadFilter();
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Closes and deletes the runs that others have replaced. */
  void removeRedundantRuns() throws IOException {
    for (IndexRun run = redundantRuns.poll(); run != null; run = redundantRuns.poll()) {
      run.close();
      deleteUnusedFile(run.getSpan());
    }
    for (HeightSpan span : List.copyOf(unreadableSpans)) {
      if (findGap(runs, span).isEmpty()) {
        deleteUnusedFile(span);
        unreadableSpans.remove(span);
      }
    }
  }

  private void deleteUnusedFile(HeightSpan span) throws IOException {
    if (runs.stream().noneMatch(run -> run.getSpan().equals(span))) {
      fileSystem.deleteIfExists(directory.resolve(span.toFileName()));
    }
  }

  @Override
  public void close() throws IOException {
    removeRedundantRuns();
    replaceRuns(_ -> true, List.of());
    while (!redundantRuns.isEmpty()) {
      redundantRuns.remove().close();
    }
  }

  private Content encodeTable(EntryTable<E> table) {
    return file ->
        new RunWriter(file, RunWriter.Pacer.NONE)
            .writeRun(owner, table.iterateInKeyOrder(), table.getSize());
  }

  private Path writeTemporaryFile(HeightSpan span, Content content)
      throws IOException, InterruptedException {
    Path path = directory.resolve(temporaryFileCount.incrementAndGet() + TEMPORARY_SUFFIX);
    try (var file = new PageFile(fileSystem, path, fileSystem.openForWriting(path), span)) {
      content.writeTo(file);
      RunHeader.read(file, getKind()).writeCopy(file);
      file.sync();
      return path;
    } catch (IOException | InterruptedException | RuntimeException e) {
      fileSystem.deleteIfExists(path);
      throw e;
    }
  }

  private IndexRun openRun(Path path, HeightSpan span) throws IOException {
    var file = new PageFile(fileSystem, path, fileSystem.openForReading(path), span);
    try {
      RunHeader header = readHeader(file);
      if (!header.owner().equals(owner)) {
        throw new DamagedRunException(file, "it belongs to another network or organization");
      }
      var run = new IndexRun(file, header);
      run.checkSize();
      return run;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** The verification after a start finds a damaged page 0 again, and has the run repaired. */
  private RunHeader readHeader(PageFile file) throws IOException {
    try {
      return RunHeader.readFromTruncatedFile(file, getKind());
    } catch (DamagedRunException e) {
      return RunHeader.readCopy(file, getKind()).orElseThrow(() -> e);
    }
  }

  private void publishRun(IndexRun run) {
    lock.writeLock().lock();
    try {
      if (runs.stream()
          .map(IndexRun::getSpan)
          .anyMatch(span -> span.contains(run.getSpan()) && !span.equals(run.getSpan()))) {
        redundantRuns.add(run);
      } else {
        replaceRuns(span -> getKind().replacesRun(run.getSpan(), span), List.of(run));
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void replaceRuns(Predicate<HeightSpan> isRemoved, List<IndexRun> added) {
    lock.writeLock().lock();
    try {
      List<IndexRun> remaining = new ArrayList<>(added);
      for (IndexRun run : runs) {
        (isRemoved.test(run.getSpan()) ? redundantRuns : remaining).add(run);
      }
      remaining.sort(Comparator.comparingLong(run -> run.getSpan().first()));
      runs = List.copyOf(remaining);
    } finally {
      lock.writeLock().unlock();
    }
  }
}
