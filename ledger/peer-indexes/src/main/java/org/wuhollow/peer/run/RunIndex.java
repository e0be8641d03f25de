package org.wuhollow.peer.run;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.concurrent.Threads;

/**
 * Finds the entry of a key. New entries go to memory and then to runs. Whatever the runs do not
 * cover, after a crash, a snapshot or an upgrade, is a gap: a background thread fills it, and until
 * then every look-up is refused. Thread-safe.
 */
public final class RunIndex<E extends RunEntry<E>> implements Closeable {
  private static final Duration HEIGHT_TIMEOUT = Duration.ofSeconds(1);
  private static final int CACHE_SLOTS = 1 << 15;

  /** The index cannot tell a key's entry now. */
  public static final class IncompleteException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    IncompleteException(String message) {
      super(message, null, false, false);
    }
  }

  /**
   * The combination of a key's entries, or null if it has none.
   *
   * @param height the last block that it covers, or for an index that is not additive a lower bound
   */
  public record Lookup<E>(@Nullable E entry, long height) {}

  /** What the runs up to {@code flushedHeight} hold for a key. No merge changes that. */
  private record FlushedEntry<E>(E entry, long flushedHeight) {}

  @FunctionalInterface
  private interface WriterLoop {
    void run() throws IOException, InterruptedException;
  }

  private final RunDirectory<E> runs;
  private final RecentEntries<E> recent;
  private final RunMaintainer<E> maintainer;
  private final Thread flushThread;
  private final Thread maintenanceThread;

  /** Direct-mapped. A busy key of an additive index is in every run, and is looked up often. */
  private final AtomicReferenceArray<@Nullable FlushedEntry<E>> cache =
      new AtomicReferenceArray<>(CACHE_SLOTS);

  /**
   * {@link #addBlock} must be called for every block above the height of {@code recent}, in order.
   */
  RunIndex(
      RunDirectory<E> runs,
      RecentEntries<E> recent,
      List<GapSource<E>> gapSources,
      LongSupplier missingInputs,
      Consumer<Throwable> onFatalError) {
    this.runs = runs;
    this.recent = recent;
    maintainer = new RunMaintainer<>(runs, recent, gapSources, missingInputs);
    flushThread = createThread("flush", this::flushTables, onFatalError);
    maintenanceThread = createThread("merge", maintainer::maintainRuns, onFatalError);
    flushThread.start();
    maintenanceThread.start();
  }

  public IndexKind getKind() {
    return runs.getKind();
  }

  public EntryTable<E> createTable() {
    return runs.createTable();
  }

  public void addBlock(long height, int transactionCount, EntryTable<E> entries)
      throws InterruptedException {
    recent.addBlock(height, transactionCount, entries);
  }

  /** Covers at least the blocks up to {@code minHeight}, or throws {@link IncompleteException}. */
  public Lookup<E> findEntry(RunKey key, long minHeight) throws InterruptedException {
    if (recent.getHeight() < minHeight && !recent.awaitHeight(minHeight, HEIGHT_TIMEOUT)) {
      throw new IncompleteException("it has not reached height " + minHeight);
    }
    try {
      return runs.readRuns(current -> combineEntries(current, key));
    } catch (DamagedRunException e) {
      throw new IncompleteException("a damaged file is being replaced");
    }
  }

  public Optional<HeightSpan> findGap() {
    return maintainer.findGap();
  }

  /** Returns the span of the lowest run that awaits its repair. */
  public Optional<HeightSpan> findDamagedSpan() {
    return maintainer.listRunsToRepair().stream().findFirst().map(IndexRun::getSpan);
  }

  /** Returns a span that contains the first block whose entries lack an input. */
  public Optional<HeightSpan> findIncompleteSpan() {
    // In this order, a table that is flushed meanwhile is found in one of the two.
    long flushedHeight = recent.getFlushedHeight();
    Optional<HeightSpan> recentSpan =
        recent.getMissingInputs() == 0
            ? Optional.empty()
            : Optional.of(new HeightSpan(flushedHeight + 1, recent.getHeight()));
    return runs.listRuns().stream()
        .filter(run -> run.getMissingInputs() != 0)
        .findFirst()
        .map(IndexRun::getSpan)
        .or(() -> recentSpan);
  }

  /**
   * Reads the first undamaged run that reaches {@code height}. A height in memory is flushed for
   * the next call.
   */
  <T> Optional<T> readRun(long height, Function<IndexRun, T> reader) {
    recent.sealThrough(height);
    try {
      return runs.readRuns(
          current ->
              current.stream()
                  .filter(run -> run.getSpan().last() >= height && !run.isDamaged())
                  .findFirst()
                  .map(reader));
    } catch (DamagedRunException e) {
      return Optional.empty();
    }
  }

  public long countFlushedEntries() {
    return runs.listRuns().stream().mapToLong(IndexRun::getEntryCount).sum();
  }

  /** Flushes the entries in memory. */
  @Override
  public void close() throws IOException {
    Threads.stopLoop(maintenanceThread);
    recent.close();
    Uninterruptibles.joinUninterruptibly(flushThread);
    try (runs) {
      maintainer.close();
    }
  }

  /** The runs cannot change during the call, so none of them straddles the flushed height. */
  private Lookup<E> combineEntries(List<IndexRun> current, RunKey key) {
    RecentEntries.Lookup<E> lookup = recent.findEntries(key);
    Optional<HeightSpan> gap =
        RunDirectory.findGap(current, new HeightSpan(1, lookup.flushedHeight()));
    if (gap.isPresent()) {
      throw new IncompleteException(
          "it lacks heights " + gap.get().first() + " to " + gap.get().last());
    }
    E total =
        getKind().isAdditive()
            ? sumEntries(current, key, lookup.flushedHeight())
            : findFirstEntry(current, key);
    for (E entry : lookup.entries()) {
      total = total == null ? entry : total.combineWith(entry);
    }
    return new Lookup<>(total, lookup.height());
  }

  private @Nullable E findFirstEntry(List<IndexRun> current, RunKey key) {
    for (IndexRun run : current) {
      E entry = runs.findEntry(run, key);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  /** Omits a run above {@code flushedHeight}, whose entries are still in memory too. */
  private @Nullable E sumEntries(List<IndexRun> current, RunKey key, long flushedHeight) {
    int slot = (int) key.low() & (CACHE_SLOTS - 1);
    FlushedEntry<E> cached = cache.getAcquire(slot);
    if (cached != null && cached.flushedHeight == flushedHeight && cached.entry.key().equals(key)) {
      return cached.entry;
    }
    E total = null;
    for (IndexRun run : current) {
      E entry = run.getSpan().last() <= flushedHeight ? runs.findEntry(run, key) : null;
      if (entry != null) {
        total = total == null ? entry : total.combineWith(entry);
      }
    }
    if (total != null && total.missingInputs() == 0) {
      cache.setRelease(slot, new FlushedEntry<>(total, flushedHeight));
    }
    return total;
  }

  private void flushTables() throws IOException, InterruptedException {
    try {
      for (var table = recent.awaitSealedTable();
          table != null;
          table = recent.awaitSealedTable()) {
        runs.addTable(table.span(), table.entries());
        recent.finishFlush();
        maintainer.requestMaintenance();
      }
    } finally {
      recent.close();
    }
  }

  private Thread createThread(String role, WriterLoop loop, Consumer<Throwable> onFatalError) {
    String label = getKind().getLabel();
    return Threads.createLoop(
        label + "-" + role,
        () -> {
          try {
            loop.run();
          } catch (IOException e) {
            throw new UncheckedIOException(
                "cannot write the " + label + " index: " + e.getMessage(), e);
          }
        },
        onFatalError);
  }
}
