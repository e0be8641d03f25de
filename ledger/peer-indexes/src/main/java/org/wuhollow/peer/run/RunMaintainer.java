package org.wuhollow.peer.run;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.MergePolicy;

/** Fills the gaps of an index, and repairs, merges and verifies its runs. For one thread. */
final class RunMaintainer<E extends RunEntry<E>> implements Closeable {
  private static final Duration GAP_RETRY_INTERVAL = Duration.ofMillis(500);
  private static final double MERGE_CORE_FRACTION = 0.1;
  private static final long MERGE_BYTES_PER_SECOND = 16 << 20;

  /** Counts entries. The largest run has 17 GiB. */
  private static final MergePolicy MERGE_POLICY =
      new MergePolicy(/* minInputCount= */ 4, /* growthFactor= */ 4, /* maxOutputSize= */ 1L << 28);

  /** A look-up reads every run that has its key, so fewer runs repay more frequent merges. */
  private static final MergePolicy ADDITIVE_MERGE_POLICY =
      new MergePolicy(/* minInputCount= */ 3, /* growthFactor= */ 2, /* maxOutputSize= */ 1L << 28);

  /** Smaller runs count as this size, so that nearly empty ones are merged too. */
  private static final long MIN_COUNTED_ENTRIES = 4096;

  private final RunDirectory<E> runs;
  private final RecentEntries<E> recent;
  private final List<GapSource<E>> gapSources;
  private final LongSupplier missingInputs;
  private final Throttle mergeThrottle = new Throttle(MERGE_CORE_FRACTION, MERGE_BYTES_PER_SECOND);
  private final Semaphore maintenanceRequests = new Semaphore(0);
  private final List<IndexRun> unverifiedRuns;
  private final Map<IndexRun, RunRepair<E>> repairs = new HashMap<>();
  private long nextRepairNanos = System.nanoTime();

  RunMaintainer(
      RunDirectory<E> runs,
      RecentEntries<E> recent,
      List<GapSource<E>> gapSources,
      LongSupplier missingInputs) {
    this.runs = runs;
    this.recent = recent;
    this.gapSources = gapSources;
    this.missingInputs = missingInputs;
    unverifiedRuns = new ArrayList<>(runs.listRuns());
  }

  static <T> List<T> selectMergeInputs(
      IndexKind kind, List<T> runs, ToLongFunction<T> entryCounter) {
    return (kind.isAdditive() ? ADDITIVE_MERGE_POLICY : MERGE_POLICY)
        .selectInputs(
            runs, run -> Math.max(MIN_COUNTED_ENTRIES, entryCounter.applyAsLong(run)), _ -> true);
  }

  /** Thread-safe. */
  Optional<HeightSpan> findGap() {
    long flushedHeight = recent.getFlushedHeight();
    return RunDirectory.findGap(runs.listRuns(), new HeightSpan(1, flushedHeight));
  }

  /** Thread-safe. */
  void requestMaintenance() {
    maintenanceRequests.release();
  }

  /**
   * Returns the runs that are damaged, or that lacked an input which is now present. Thread-safe.
   */
  List<IndexRun> listRunsToRepair() {
    return runs.listRuns().stream()
        .filter(run -> run.isDamaged() || hasNewInput(run.getMissingInputs()))
        .toList();
  }

  @Override
  public void close() throws IOException {
    for (RunRepair<E> repair : repairs.values()) {
      repair.close();
    }
  }

  /** Runs until the thread is interrupted. */
  void maintainRuns() throws IOException, InterruptedException {
    while (!Thread.interrupted()) {
      maintenanceRequests.drainPermits();
      try {
        runMaintenanceStep();
      } catch (DamagedRunException repairedByALaterStep) {
        awaitMaintenanceRequest();
      }
    }
  }

  private boolean hasNewInput(long previouslyMissingInputs) {
    return previouslyMissingInputs != 0
        && (previouslyMissingInputs & ~missingInputs.getAsLong()) != 0;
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
    if (hasNewInput(recent.getMissingInputs())) {
      // Only runs are repaired.
      recent.sealThrough(Long.MAX_VALUE);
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
    for (IndexRun run : listRunsToRepair()) {
      RunRepair<E> repair = repairs.get(run);
      if (repair == null) {
        repair = new RunRepair<>(runs, run, !hasNewInput(run.getMissingInputs()));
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

  /** Merges only runs above the last one that awaits a repair. Returns false if no merge is due. */
  private boolean mergeRuns() throws IOException, InterruptedException {
    List<IndexRun> current = runs.listRuns();
    List<IndexRun> intactRuns = new ArrayList<>(current);
    intactRuns.removeAll(listRunsToRepair());
    // Runs above the flushed height, of a ledger that lost its last blocks, may not be adjacent.
    long flushedHeight = recent.getFlushedHeight();
    List<IndexRun> candidates =
        current.reversed().stream()
            .takeWhile(intactRuns::contains)
            .dropWhile(run -> run.getSpan().last() > flushedHeight)
            .toList()
            .reversed();
    RunWriter.Pacer pacer =
        (startNanos, sizeBytes) -> {
          // A merge can take minutes, so it gives way to a new repair.
          intactRuns.forEach(IndexRun::requireUndamaged);
          mergeThrottle.pauseAfter(startNanos, sizeBytes);
        };
    // An incomplete run is built again later, which must not need the blocks of all earlier runs.
    int completeCount =
        (int) candidates.stream().takeWhile(run -> run.getMissingInputs() == 0).count();
    return runs.mergeIfDue(candidates.subList(0, completeCount), pacer)
        || runs.mergeIfDue(candidates.subList(completeCount, candidates.size()), pacer);
  }

  /**
   * Searches read few pages, so damage could otherwise wait until no other copy is left. Returns
   * false once the runs that existed at the start are verified or merged.
   */
  private boolean verifyNextPages() throws IOException, InterruptedException {
    unverifiedRuns.retainAll(runs.listRuns());
    unverifiedRuns.removeIf(run -> run.isVerified() || run.isDamaged());
    if (unverifiedRuns.isEmpty()) {
      return false;
    }
    long startNanos = System.nanoTime();
    IndexRun run = unverifiedRuns.getLast();
    mergeThrottle.pauseAfter(startNanos, run.verifyNextPages());
    if (run.isVerified()) {
      run.restoreHeaderCopy();
    }
    return true;
  }

  private boolean fillGap(HeightSpan gap, RunDirectory<E> target)
      throws IOException, InterruptedException {
    for (GapSource<E> source : gapSources) {
      if (source.fillGap(gap, target)) {
        return true;
      }
    }
    return false;
  }
}
