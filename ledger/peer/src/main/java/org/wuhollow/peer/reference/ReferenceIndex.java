package org.wuhollow.peer.reference;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.MergePolicy;

/**
 * Finds the holder of a reference. New holders go to memory and then to runs. Whatever the runs do
 * not cover, after a crash, a snapshot, damage or an upgrade, is a gap: a background thread fills
 * it, and until then no reference is reported as unused. Thread-safe.
 */
final class ReferenceIndex implements Closeable {
  private static final Duration HEIGHT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration GAP_RETRY_INTERVAL = Duration.ofMillis(500);
  private static final double MERGE_CORE_FRACTION = 0.1;
  private static final long MERGE_BYTES_PER_SECOND = 16 << 20;

  /** Counts holders. The largest run has 17 GiB. */
  private static final MergePolicy MERGE_POLICY =
      new MergePolicy(/* minInputCount= */ 4, /* growthFactor= */ 4, /* maxOutputSize= */ 1L << 28);

  /** Smaller runs count as this size, so that nearly empty ones are merged too. */
  private static final long MIN_COUNTED_HOLDERS = 4096;

  /** The index cannot tell whether a reference is used. */
  static final class IncompleteException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    IncompleteException(String message) {
      super(message, null, false, false);
    }
  }

  private final RunDirectory runs;
  private final RecentHolders recent;
  private final List<GapSource> gapSources;
  private final Throttle mergeThrottle = new Throttle(MERGE_CORE_FRACTION, MERGE_BYTES_PER_SECOND);
  private final Map<HeightSpan, DamagedRunException> reportedDamage = new ConcurrentHashMap<>();
  private final Semaphore maintenanceRequests = new Semaphore(0);

  /** Confined to the maintenance thread. */
  private final List<ReferenceRun> unverifiedRuns;

  private final Thread flushThread;
  private final Thread maintenanceThread;

  /** {@link #addBlock} must be called for every block above {@code startHeight}, in order. */
  ReferenceIndex(
      RunDirectory runs,
      long startHeight,
      List<GapSource> gapSources,
      Consumer<Throwable> onFatalError) {
    this.runs = runs;
    this.gapSources = gapSources;
    unverifiedRuns = new ArrayList<>(runs.listRuns());
    recent = new RecentHolders(startHeight);
    flushThread = Threads.createLoop("reference-flush", this::flushTables, onFatalError);
    maintenanceThread = Threads.createLoop("reference-merge", this::maintainRuns, onFatalError);
    flushThread.start();
    maintenanceThread.start();
  }

  void addBlock(long height, int transactionCount, List<Holder> holders)
      throws InterruptedException {
    recent.addBlock(height, transactionCount, holders);
  }

  /** Returns the holder at or below {@code height}, or throws {@link IncompleteException}. */
  Optional<Holder> findHolder(ReferenceKey key, long height) throws InterruptedException {
    // In this order, a holder that is flushed meanwhile is found in one of the two.
    RecentHolders.Lookup lookup =
        recent
            .findHolder(key, height, HEIGHT_TIMEOUT)
            .orElseThrow(() -> new IncompleteException("it has not reached height " + height));
    try {
      return runs.readRuns(current -> searchRuns(current, key, lookup.flushedHeight()))
          .or(() -> Optional.ofNullable(lookup.holder()))
          .filter(holder -> holder.getHeight() <= height);
    } catch (DamagedRunException e) {
      reportDamage(e);
      throw new IncompleteException("a damaged file is being replaced");
    }
  }

  Optional<HeightSpan> findGap() {
    long flushedHeight = recent.getFlushedHeight();
    return RunDirectory.findGap(runs.listRuns(), flushedHeight);
  }

  /**
   * Reads the first run that reaches {@code height}. A height in memory is flushed for the next
   * call.
   */
  <T> Optional<T> readRun(long height, Function<ReferenceRun, T> reader) {
    recent.sealThrough(height);
    try {
      return runs.readRuns(
          current ->
              current.stream()
                  .filter(run -> run.getSpan().last() >= height)
                  .findFirst()
                  .map(reader));
    } catch (DamagedRunException e) {
      reportDamage(e);
      return Optional.empty();
    }
  }

  long countFlushedHolders() {
    return runs.listRuns().stream().mapToLong(ReferenceRun::getHolderCount).sum();
  }

  /** Flushes the holders in memory. */
  @Override
  public void close() throws IOException {
    Threads.stopLoop(maintenanceThread);
    recent.close();
    Uninterruptibles.joinUninterruptibly(flushThread);
    runs.close();
  }

  static <T> List<T> selectMergeInputs(List<T> runs, ToLongFunction<T> holderCounter) {
    return MERGE_POLICY.selectInputs(
        runs, run -> Math.max(MIN_COUNTED_HOLDERS, holderCounter.applyAsLong(run)), _ -> true);
  }

  private static Optional<Holder> searchRuns(
      List<ReferenceRun> runs, ReferenceKey key, long flushedHeight) {
    Optional<HeightSpan> gap = RunDirectory.findGap(runs, flushedHeight);
    if (gap.isPresent()) {
      throw new IncompleteException(
          "it lacks heights " + gap.get().first() + " to " + gap.get().last());
    }
    for (ReferenceRun run : runs) {
      Holder holder = run.findHolder(key);
      if (holder != null) {
        return Optional.of(holder);
      }
    }
    return Optional.empty();
  }

  private void reportDamage(DamagedRunException damage) {
    if (reportedDamage.putIfAbsent(damage.getSpan(), damage) == null) {
      maintenanceRequests.release();
    }
  }

  private void flushTables() throws InterruptedException {
    try {
      for (var table = recent.awaitSealedTable();
          table != null;
          table = recent.awaitSealedTable()) {
        runs.addTable(table.span(), table.holders());
        recent.finishFlush();
        maintenanceRequests.release();
      }
    } catch (IOException e) {
      throw createWriteFailure(e);
    } finally {
      recent.close();
    }
  }

  private void maintainRuns() throws InterruptedException {
    try {
      while (!Thread.interrupted()) {
        maintenanceRequests.drainPermits();
        for (DamagedRunException damage : List.copyOf(reportedDamage.values())) {
          runs.removeDamagedRun(damage);
          reportedDamage.remove(damage.getSpan());
        }
        try {
          runMaintenanceStep();
        } catch (DamagedRunException e) {
          reportDamage(e);
        }
      }
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  private void runMaintenanceStep() throws IOException, InterruptedException {
    runs.removeRedundantRuns();
    Optional<HeightSpan> gap = findGap();
    if (gap.isPresent()) {
      fillGap(gap.get());
      return;
    }
    runs.loadSmallestFilters();
    // Runs above the flushed height, of a ledger that lost its last blocks, may not be adjacent.
    long flushedHeight = recent.getFlushedHeight();
    List<ReferenceRun> inputs =
        selectMergeInputs(
            runs.listRuns().stream()
                .takeWhile(run -> run.getSpan().last() <= flushedHeight)
                .toList(),
            ReferenceRun::getHolderCount);
    if (!inputs.isEmpty()) {
      runs.addMergedRun(
          new HeightSpan(inputs.getFirst().getSpan().first(), inputs.getLast().getSpan().last()),
          inputs,
          this::paceMerge);
    } else if (!verifyNextPages()) {
      maintenanceRequests.acquire();
    }
  }

  /**
   * Searches read few pages, so damage could otherwise wait until no other copy is left. Returns
   * false once the runs that existed at the start are verified or merged.
   */
  private boolean verifyNextPages() throws InterruptedException {
    unverifiedRuns.retainAll(runs.listRuns());
    unverifiedRuns.removeIf(ReferenceRun::isVerified);
    if (unverifiedRuns.isEmpty()) {
      return false;
    }
    long startNanos = System.nanoTime();
    mergeThrottle.pauseAfter(startNanos, unverifiedRuns.getLast().verifyNextPages());
    return true;
  }

  private void fillGap(HeightSpan gap) throws IOException, InterruptedException {
    for (GapSource source : gapSources) {
      if (source.fillGap(gap, runs)) {
        return;
      }
    }
    Thread.sleep(GAP_RETRY_INTERVAL);
  }

  /** A merge can take minutes, so it gives way to a repair. */
  private void paceMerge(long startNanos, long sizeBytes) throws InterruptedException {
    Optional<DamagedRunException> damage = reportedDamage.values().stream().findAny();
    if (damage.isPresent()) {
      throw damage.get();
    }
    mergeThrottle.pauseAfter(startNanos, sizeBytes);
  }

  private static UncheckedIOException createWriteFailure(IOException cause) {
    return new UncheckedIOException(
        "cannot write the reference index: " + cause.getMessage(), cause);
  }
}
