package org.wuhollow.peer.reference;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.FileSystem;

/**
 * The runs of one organization. Their spans can overlap or leave gaps, but none contains another.
 * The file names are the only catalog. Thread-safe, except that only one thread may remove runs,
 * and only that thread may use a run outside {@link #readRuns}.
 */
final class RunDirectory implements Closeable {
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
  private final RunHeader.Owner owner;
  private final long maxFilterBytes;
  private final AtomicLong temporaryFileCount = new AtomicLong();
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final Queue<ReferenceRun> redundantRuns = new ConcurrentLinkedQueue<>();

  /** Of the files that could not be opened. Each stays until other runs cover its span. */
  private final Set<HeightSpan> unreadableSpans = new HashSet<>();

  /** Ascending by height. */
  private volatile List<ReferenceRun> runs = List.of();

  /** Loads no filters, for a caller that searches nothing. */
  RunDirectory(FileSystem fileSystem, Path directory, RunHeader.Owner owner) throws IOException {
    this(fileSystem, directory, owner, 0);
  }

  /** The filters beyond {@code maxFilterBytes} stay in their files. */
  RunDirectory(FileSystem fileSystem, Path directory, RunHeader.Owner owner, long maxFilterBytes)
      throws IOException {
    this.maxFilterBytes = maxFilterBytes;
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.owner = owner;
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
        LOG.warn("{}. Its references are indexed again.", e.getMessage());
        span.ifPresent(unreadableSpans::add);
      }
    }
  }

  /** Opens a directory for runs that no search uses and that a restart discards. */
  RunDirectory openStagingDirectory(HeightSpan span) throws IOException {
    Path path = directory.resolve(span.first() + "-" + span.last() + STAGING_SUFFIX);
    return new RunDirectory(fileSystem, path, owner);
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

  List<ReferenceRun> listRuns() {
    return runs;
  }

  /** No run is closed while {@code reader} runs. */
  <T> Optional<T> readRuns(Function<List<ReferenceRun>, Optional<T>> reader) {
    lock.readLock().lock();
    try {
      return reader.apply(runs);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Returns the lowest part of {@code span} that {@code runs} do not cover. */
  static Optional<HeightSpan> findGap(List<ReferenceRun> runs, HeightSpan span) {
    long firstMissing = span.first();
    long lastMissing = span.last();
    for (ReferenceRun run : runs) {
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

  void addTable(HeightSpan span, HolderTable table) throws IOException, InterruptedException {
    addRun(span, encodeTable(table));
  }

  /** Adds one run for {@code tables}, which together may exceed the memory. */
  void addTables(HeightSpan span, Iterator<HolderTable> tables)
      throws IOException, InterruptedException {
    List<Path> paths = new ArrayList<>();
    List<ReferenceRun> parts = new ArrayList<>();
    try {
      while (tables.hasNext()) {
        paths.add(writeTemporaryFile(span, encodeTable(tables.next())));
        parts.add(openRun(paths.getLast(), span));
      }
      addMergedRun(span, parts, RunWriter.Pacer.NONE);
    } finally {
      for (ReferenceRun part : parts) {
        part.close();
      }
      for (Path path : paths) {
        fileSystem.deleteIfExists(path);
      }
    }
  }

  /** Returns false if no merge of the adjacent {@code candidates} is due. */
  boolean mergeIfDue(List<ReferenceRun> candidates, RunWriter.Pacer pacer)
      throws IOException, InterruptedException {
    List<ReferenceRun> inputs =
        ReferenceIndex.selectMergeInputs(candidates, ReferenceRun::getHolderCount);
    if (!inputs.isEmpty()) {
      addMergedRun(
          new HeightSpan(inputs.getFirst().getSpan().first(), inputs.getLast().getSpan().last()),
          inputs,
          pacer);
    }
    return !inputs.isEmpty();
  }

  /** Omits the holders outside {@code span}. */
  void addMergedRun(HeightSpan span, List<ReferenceRun> inputs, RunWriter.Pacer pacer)
      throws IOException, InterruptedException {
    boolean coversInputs = inputs.stream().allMatch(run -> span.contains(run.getSpan()));
    Iterator<Holder> holders =
        Iterators.filter(
            Iterators.mergeSorted(
                inputs.stream().map(ReferenceRun::iterateInKeyOrder).toList(),
                Holder.BY_KEY_THEN_POSITION),
            holder -> coversInputs || span.contains(holder.getHeight()));
    long maxCount = inputs.stream().mapToLong(ReferenceRun::getHolderCount).sum();
    addRun(span, file -> new RunWriter(file, pacer).writeRun(owner, holders, maxCount));
  }

  /** Adds a run durably. It replaces those whose spans it contains. */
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

  private ReferenceRun openRunWithFilter(Path path, HeightSpan span) throws IOException {
    ReferenceRun run = openRun(path, span);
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
    return runs.stream()
        .filter(ReferenceRun::hasFilter)
        .mapToLong(ReferenceRun::getFilterBytes)
        .sum();
  }

  /**
   * Keeps the smallest filters in memory, since each of the others costs a search one read. Only
   * the thread that removes runs may call it.
   */
  void loadSmallestFilters() {
    List<ReferenceRun> selectedRuns = new ArrayList<>();
    long totalBytes = 0;
    for (ReferenceRun run :
        runs.stream().sorted(Comparator.comparingLong(ReferenceRun::getFilterBytes)).toList()) {
      totalBytes += run.getFilterBytes();
      if (totalBytes <= maxFilterBytes) {
        selectedRuns.add(run);
      } else if (run.hasFilter()) {
        unloadFilter(run);
      }
    }
    selectedRuns.stream()
        .filter(run -> !run.hasFilter() && !run.isDamaged())
        .forEach(ReferenceRun::loadFilter);
  }

  private void unloadFilter(ReferenceRun run) {
    lock.writeLock().lock();
    try {
      run.unloadFilter();
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Closes and deletes the runs that others have replaced. */
  void removeRedundantRuns() throws IOException {
    for (ReferenceRun run = redundantRuns.poll(); run != null; run = redundantRuns.poll()) {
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

  private Content encodeTable(HolderTable table) {
    return file ->
        new RunWriter(file, RunWriter.Pacer.NONE)
            .writeRun(owner, table.iterateInKeyOrder(), table.getSize());
  }

  private Path writeTemporaryFile(HeightSpan span, Content content)
      throws IOException, InterruptedException {
    Path path = directory.resolve(temporaryFileCount.incrementAndGet() + TEMPORARY_SUFFIX);
    try (var file = new PageFile(fileSystem, path, fileSystem.openForWriting(path), span)) {
      content.writeTo(file);
      file.sync();
      return path;
    } catch (IOException | InterruptedException | RuntimeException e) {
      fileSystem.deleteIfExists(path);
      throw e;
    }
  }

  private ReferenceRun openRun(Path path, HeightSpan span) throws IOException {
    var file = new PageFile(fileSystem, path, fileSystem.openForReading(path), span);
    try {
      return new ReferenceRun(file, RunHeader.read(file, owner));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private void publishRun(ReferenceRun run) {
    lock.writeLock().lock();
    try {
      if (runs.stream()
          .map(ReferenceRun::getSpan)
          .anyMatch(span -> span.contains(run.getSpan()) && !span.equals(run.getSpan()))) {
        redundantRuns.add(run);
      } else {
        replaceRuns(run.getSpan()::contains, List.of(run));
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void replaceRuns(Predicate<HeightSpan> isRemoved, List<ReferenceRun> added) {
    lock.writeLock().lock();
    try {
      List<ReferenceRun> remaining = new ArrayList<>(added);
      for (ReferenceRun run : runs) {
        (isRemoved.test(run.getSpan()) ? redundantRuns : remaining).add(run);
      }
      remaining.sort(Comparator.comparingLong(run -> run.getSpan().first()));
      runs = List.copyOf(remaining);
    } finally {
      lock.writeLock().unlock();
    }
  }
}
