package org.wuhollow.peer.reference;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Builds the replacement of a damaged run, whose intact pages can be the only copy that is online.
 * The run stays in use until the complete replacement is renamed over it. Not thread-safe.
 */
final class RunRepair implements Closeable {
  private final RunDirectory runs;
  private final ReferenceRun damagedRun;
  private final RunDirectory stagedRuns;
  private long nextUnverifiedPage = 1;

  RunRepair(RunDirectory runs, ReferenceRun damagedRun) throws IOException {
    this.runs = runs;
    this.damagedRun = damagedRun;
    stagedRuns = runs.openStagingDirectory(damagedRun.getSpan());
  }

  /** Returns false if {@code source} cannot supply the next part now. */
  boolean runStep(GapSource source, RunWriter.Pacer pacer)
      throws IOException, InterruptedException {
    HeightSpan span = damagedRun.getSpan();
    stagedRuns.removeRedundantRuns();
    // Height 0 has no block.
    Optional<HeightSpan> gap =
        RunDirectory.findGap(
            stagedRuns.listRuns(), new HeightSpan(Math.max(1, span.first()), span.last()));
    if (verifyHolderPages()) {
      runs.addMergedRun(span, List.of(damagedRun), pacer);
    } else if (gap.isEmpty()) {
      runs.addMergedRun(span, stagedRuns.listRuns(), pacer);
    } else if (!stagedRuns.mergeIfDue(stagedRuns.listRuns(), pacer)) {
      return source.fillGap(gap.get(), stagedRuns);
    }
    return true;
  }

  /** Returns whether the run is replaced, or the staged copy is damaged too. */
  boolean isObsolete() {
    return !runs.listRuns().contains(damagedRun)
        || stagedRuns.listRuns().stream().anyMatch(ReferenceRun::isDamaged);
  }

  @Override
  public void close() throws IOException {
    stagedRuns.closeAndDelete();
  }

  /**
   * Continues at the page that failed last. Succeeds if only the filter or a single read failed.
   */
  private boolean verifyHolderPages() {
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
