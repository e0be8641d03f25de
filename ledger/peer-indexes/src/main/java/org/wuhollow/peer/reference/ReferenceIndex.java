package org.wuhollow.peer.reference;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.MergePolicy;

/**
 * Finds the holder of a reference. New holders go to memory and then to runs. Whatever the runs do
 * not cover, after a crash, a snapshot or an upgrade, is a gap: a background thread fills it, and
 * until then no reference is reported as unused. That thread also repairs damaged runs.
 * Thread-safe.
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
  private final Semaphore maintenanceRequests = new Semaphore(0);

  /** Confined to the maintenance thread. */
  private final List<ReferenceRun> unverifiedRuns;

  /** Confined to the maintenance thread. */
  private final Map<ReferenceRun, RunRepair> repairs = new HashMap<>();

  private long nextRepairNanos = System.nanoTime();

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
      throw new IncompleteException("a damaged file is being replaced");
    }
  }

  Optional<HeightSpan> findGap() {
    long flushedHeight = recent.getFlushedHeight();
    return RunDirectory.findGap(runs.listRuns(), new HeightSpan(1, flushedHeight));
  }

  /** Returns the span of the lowest run that awaits its repair. */
  Optional<HeightSpan> findDamagedSpan() {
    return listDamagedRuns().stream().findFirst().map(ReferenceRun::getSpan);
  }

  /**
   * Reads the first undamaged run that reaches {@code height}. A height in memory is flushed for
   * the next call.
   */
  <T> Optional<T> readRun(long height, Function<ReferenceRun, T> reader) {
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

  long countFlushedHolders() {
    return runs.listRuns().stream().mapToLong(ReferenceRun::getHolderCount).sum();
  }

  /** Flushes the holders in memory. */
  @Override
  public void close() throws IOException {
    Threads.stopLoop(maintenanceThread);
    recent.close();
    Uninterruptibles.joinUninterruptibly(flushThread);
    try (runs) {
      for (RunRepair repair : repairs.values()) {
        repair.close();
      }
    }
  }

  static <T> List<T> selectMergeInputs(List<T> runs, ToLongFunction<T> holderCounter) {
    return MERGE_POLICY.selectInputs(
        runs, run -> Math.max(MIN_COUNTED_HOLDERS, holderCounter.applyAsLong(run)), _ -> true);
  }

  private static Optional<Holder> searchRuns(
      List<ReferenceRun> runs, ReferenceKey key, long flushedHeight) {
    Optional<HeightSpan> gap = RunDirectory.findGap(runs, new HeightSpan(1, flushedHeight));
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

  private List<ReferenceRun> listDamagedRuns() {
    return runs.listRuns().stream().filter(ReferenceRun::isDamaged).toList();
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
        try {
          runMaintenanceStep();
        } catch (DamagedRunException repairedByALaterStep) {
          awaitMaintenanceRequest();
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
      if (!runs.reopenUnreadableRun() && !fillGap(gap.get(), runs)) {
        Thread.sleep(GAP_RETRY_INTERVAL);
      }
      return;
    }
    runs.loadSmallestFilters();
    if (!repairRuns() && !mergeRuns() && !verifyNextPages()) {
      awaitMaintenanceRequest();
    }
  }

  /** A search that finds damage only marks its run, so the wait has a timeout. */
  private void awaitMaintenanceRequest() throws InterruptedException {
    var _ = maintenanceRequests.tryAcquire(GAP_RETRY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns whether any repair has advanced. One that lacks its source delays no other. */
  private boolean repairRuns() throws IOException, InterruptedException {
    for (var entry : Map.copyOf(repairs).entrySet()) {
      if (entry.getValue().isObsolete()) {
        repairs.remove(entry.getKey());
        entry.getValue().close();
      }
    }
    if (System.nanoTime() - nextRepairNanos < 0) {
      return false;
    }
    for (ReferenceRun run : listDamagedRuns()) {
      RunRepair repair = repairs.get(run);
      if (repair == null) {
        repair = new RunRepair(runs, run);
        repairs.put(run, repair);
      }
      boolean hasAdvanced = repair.runStep(this::fillGap, mergeThrottle::pauseAfter);
      nextRepairNanos = System.nanoTime() + (hasAdvanced ? 0 : GAP_RETRY_INTERVAL.toNanos());
      if (hasAdvanced) {
        return true;
      }
    }
    return false;
  }

  /** Merges only runs above the last damaged one. Returns false if no merge is due. */
  private boolean mergeRuns() throws IOException, InterruptedException {
    List<ReferenceRun> current = runs.listRuns();
    List<ReferenceRun> intactRuns = current.stream().filter(run -> !run.isDamaged()).toList();
    List<ReferenceRun> candidates =
        current.reversed().stream().takeWhile(intactRuns::contains).toList().reversed();
    // Runs above the flushed height, of a ledger that lost its last blocks, may not be adjacent.
    long flushedHeight = recent.getFlushedHeight();
    return runs.mergeIfDue(
        candidates.stream().takeWhile(run -> run.getSpan().last() <= flushedHeight).toList(),
        (startNanos, sizeBytes) -> {
          // A merge can take minutes, so it gives way to a new repair.
          intactRuns.forEach(ReferenceRun::requireUndamaged);
          mergeThrottle.pauseAfter(startNanos, sizeBytes);
        });
  }

  /**
   * Searches read few pages, so damage could otherwise wait until no other copy is left. Returns
   * false once the runs that existed at the start are verified or merged.
   */
  private boolean verifyNextPages() throws InterruptedException {
    unverifiedRuns.retainAll(runs.listRuns());
    unverifiedRuns.removeIf(run -> run.isVerified() || run.isDamaged());
    if (unverifiedRuns.isEmpty()) {
      return false;
    }
    long startNanos = System.nanoTime();
    mergeThrottle.pauseAfter(startNanos, unverifiedRuns.getLast().verifyNextPages());
    return true;
  }

  private boolean fillGap(HeightSpan gap, RunDirectory target)
      throws IOException, InterruptedException {
    for (GapSource source : gapSources) {
      if (source.fillGap(gap, target)) {
        return true;
      }
    }
    return false;
  }

  private static UncheckedIOException createWriteFailure(IOException cause) {
    return new UncheckedIOException(
        "cannot write the reference index: " + cause.getMessage(), cause);
  }
}
