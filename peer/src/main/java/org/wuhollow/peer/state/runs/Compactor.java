package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the number of runs. It merges runs of one tier into a run of the next, and all runs into
 * the base once they reach a quarter of its size. One thread calls it.
 *
 * <p>The base is replaced a few tables at a time, so a merge needs little extra disk and page
 * cache. The merged runs stay on top until the last step, which makes every step a valid state.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final int TIER_FAN_IN = 5;
  private static final int BASE_SIZE_RATIO = 4;
  private static final int TABLES_PER_BASE_STEP = 4;

  private final RunCatalog catalog;
  private final TableWriter.WriteListener listener;

  /** The oldest runs above the base, while they are being merged into it. */
  private List<Run> baseSources = List.of();

  /** The base's tables before this index already hold the records of {@code baseSources}. */
  private int nextBaseTableIndex;

  private byte[] nextBaseKey = Cursor.NO_BYTES;

  Compactor(RunCatalog catalog, TableWriter.WriteListener listener) {
    this.catalog = catalog;
    this.listener = listener;
  }

  /** Does the most urgent step, or returns false if none is due. */
  boolean runStep() throws IOException {
    List<Run> runs = catalog.getRuns();
    Run base = runs.getLast();
    List<Run> upperRuns = runs.subList(0, runs.size() - 1 - baseSources.size());
    if (baseSources.isEmpty()
        && !upperRuns.isEmpty()
        && upperRuns.stream().mapToLong(Run::getSizeBytes).sum()
            >= base.getSizeBytes() / BASE_SIZE_RATIO) {
      LOG.info("Merging {} runs into a base of {} bytes", upperRuns.size(), base.getSizeBytes());
      baseSources = upperRuns;
      nextBaseTableIndex = 0;
      nextBaseKey = Cursor.NO_BYTES;
      return true;
    }
    List<Run> fullTier = findFullTier(upperRuns);
    if (!fullTier.isEmpty()) {
      mergeTier(fullTier);
    } else if (!baseSources.isEmpty()) {
      mergeBaseStep(base);
    } else {
      return false;
    }
    return true;
  }

  private static List<Run> findFullTier(List<Run> runs) {
    int start = 0;
    for (int end = 1; end <= runs.size(); end++) {
      if (end == runs.size() || runs.get(end).tier() != runs.get(start).tier()) {
        if (end - start >= TIER_FAN_IN) {
          return runs.subList(start, end);
        }
        start = end;
      }
    }
    return List.of();
  }

  private void mergeTier(List<Run> sources) throws IOException {
    catalog.commitEdit(
        writeMerge(sources, Cursor.NO_BYTES, null, true),
        null,
        (runs, tables) -> {
          runs.set(
              runs.indexOf(sources.getFirst()), new Run(sources.getFirst().tier() + 1, tables));
          runs.removeAll(sources);
        });
  }

  private void mergeBaseStep(Run base) throws IOException {
    List<Table> baseTables = base.tables();
    int start = nextBaseTableIndex;
    int end = Math.min(start + TABLES_PER_BASE_STEP, baseTables.size());
    byte[] endKey = end == baseTables.size() ? null : baseTables.get(end).getMetadata().firstKey();
    int nextIndex = end;
    if (hasSourceRecordBefore(endKey)) {
      List<Run> sources = new ArrayList<>(baseSources);
      sources.add(new Run(0, baseTables.subList(start, end)));
      List<TableMetadata> merged = writeMerge(sources, nextBaseKey, endKey, false);
      nextIndex = start + merged.size();
      catalog.commitEdit(
          merged,
          null,
          (runs, tables) -> {
            List<Table> newTables = new ArrayList<>(baseTables);
            newTables.subList(start, end).clear();
            newTables.addAll(start, tables);
            runs.set(runs.size() - 1, new Run(0, newTables));
          });
    }
    if (endKey == null) {
      catalog.commitEdit(List.of(), null, (runs, _) -> runs.removeAll(baseSources));
      baseSources = List.of();
      LOG.info("Finished the merge into the base; {} runs remain", catalog.getRuns().size());
    } else {
      nextBaseTableIndex = nextIndex;
      nextBaseKey = endKey;
    }
  }

  private boolean hasSourceRecordBefore(byte @Nullable [] endKey) {
    Cursor cursor = mergeRuns(baseSources, nextBaseKey, false);
    return cursor.advance() && (endKey == null || cursor.compareKey(endKey, endKey.length) < 0);
  }

  private List<TableMetadata> writeMerge(
      List<Run> sources, byte[] startKey, byte @Nullable [] endKey, boolean shouldKeepTombstones)
      throws IOException {
    try (RunWriter writer = new RunWriter(catalog, listener)) {
      writer.addRecords(mergeRuns(sources, startKey, true), endKey, shouldKeepTombstones);
      return writer.finish();
    }
  }

  private static Cursor mergeRuns(List<Run> runs, byte[] startKey, boolean shouldPreload) {
    return new MergingCursor(
        runs.stream().map(run -> run.createCursor(startKey, shouldPreload)).toList());
  }
}
