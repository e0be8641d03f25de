package org.wuhollow.peer.run;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Builds the replacement of a damaged or incomplete run, whose intact pages can be the only copy
 * that is online. The run stays in use until the complete replacement is renamed over it. Not
 * thread-safe.
 */
final class RunRepair<E extends RunEntry<E>> implements Closeable {
  private final RunDirectory<E> runs;
  private final IndexRun damagedRun;
  private final RunDirectory<E> stagedRuns;
  private final boolean canReuseEntries;
  private long nextUnverifiedPage = 1;

  RunRepair(RunDirectory<E> runs, IndexRun damagedRun, boolean canReuseEntries) throws IOException {
    this.canReuseEntries = canReuseEntries;
    this.runs = runs;
    this.damagedRun = damagedRun;
    stagedRuns = runs.openStagingDirectory(damagedRun.getSpan());
  }

  /** Returns false if {@code source} cannot supply the next part now. */
  boolean runStep(GapSource<E> source, RunWriter.Pacer pacer)
      throws IOException, InterruptedException {
    stagedRuns.removeRedundantRuns();
    HeightSpan span = computeReplacedSpan();
    // Height 0 has no block.
    Optional<HeightSpan> gap =
        RunDirectory.findGap(
            stagedRuns.listRuns(), new HeightSpan(Math.max(1, span.first()), span.last()));
    if (canReuseEntries && verifyEntryPages()) {
      runs.addMergedRun(damagedRun.getSpan(), List.of(damagedRun), pacer);
    } else if (gap.isEmpty()) {
      runs.addMergedRun(span, stagedRuns.listRuns(), pacer);
    } else if (!stagedRuns.mergeIfDue(listStagedRunsBelow(gap.get().first()), pacer)) {
      return source.fillGap(gap.get(), stagedRuns);
    }
    return true;
  }

  /** Returns whether the run is replaced, or the staged copy is damaged too. */
  boolean isObsolete() {
    return !runs.listRuns().contains(damagedRun)
        || stagedRuns.listRuns().stream().anyMatch(IndexRun::isDamaged);
  }

  @Override
  public void close() throws IOException {
    stagedRuns.closeAndDelete();
  }

  /**
   * Another peer's runs have other boundaries, and an additive run cannot be cut. Its replacement
   * therefore also covers the staged runs, and each run that those overlap.
   */
  private HeightSpan computeReplacedSpan() {
    if (!runs.getKind().isAdditive()) {
      return damagedRun.getSpan();
    }
    HeightSpan stagedSpan =
        stagedRuns.listRuns().stream()
            .map(IndexRun::getSpan)
            .reduce(damagedRun.getSpan(), HeightSpan::extendTo);
    return runs.listRuns().stream()
        .map(IndexRun::getSpan)
        .filter(stagedSpan::overlaps)
        .reduce(stagedSpan, HeightSpan::extendTo);
  }

  private List<IndexRun> listStagedRunsBelow(long height) {
    return stagedRuns.listRuns().stream().takeWhile(run -> run.getSpan().last() < height).toList();
  }

  /**
   * Continues at the page that failed last. Succeeds if only the filter or a single read failed.
   */
  private boolean verifyEntryPages() {
    try {
      for (; nextUnverifiedPage < damagedRun.getFirstFilterPage(); nextUnverifiedPage++) {
        var _ = damagedRun.readPages(nextUnverifiedPage, 1);
      }
      nextUnverifiedPage = 1;
      return true;
    } catch (DamagedRunException _) {
      return false;
    }
  }
}
