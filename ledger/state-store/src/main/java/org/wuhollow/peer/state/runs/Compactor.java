package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.state.EncodedRow;

/**
 * Bounds the number of runs. It merges runs of one tier into a run of the next, and all runs into
 * the base once they have half as many rows, or outgrow the spare memory. One thread calls it.
 *
 * <p>The base is replaced a few tables at a time, so a merge needs little extra disk and page
 * cache. The merged runs stay on top until the last step, which makes every step a valid state.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final int TIER_FAN_IN = 8;

  private static final int TABLES_PER_BASE_STEP = 4;

  /** An operator creates this file to start a merge into the base, whose end deletes it. */
  static final String REQUEST_FILE_NAME = "merge-requested";

  private final RunCatalog catalog;
  private final SectionWriter.WriteListener listener;

  /** The oldest runs above the base, while they are being merged into it. */
  private List<Run> baseSources = List.of();

  /** The base's tables before this index already hold the records of {@code baseSources}. */
  private int nextBaseTableIndex;

  private byte[] nextBaseKey = Cursor.FIRST_KEY;

  Compactor(RunCatalog catalog, SectionWriter.WriteListener listener) {
    this.catalog = catalog;
    this.listener = listener;
  }

  /** Does the most urgent step, or returns false if none is due. */
  boolean runStep() throws IOException {
    List<Run> runs = catalog.getRuns();
    Run base = runs.getLast();
    long baseBytes = Run.sumOverTables(List.of(base), TableMetadata::getSizeBytes);
    List<Run> upperRuns = runs.subList(0, runs.size() - 1 - baseSources.size());
    if (baseSources.isEmpty()
        && !upperRuns.isEmpty()
        && isBaseMergeDue(upperRuns, base, baseBytes)) {
      LOG.info("Merging {} runs into a base of {} bytes", upperRuns.size(), baseBytes);
      baseSources = upperRuns;
      nextBaseTableIndex = 0;
      nextBaseKey = Cursor.FIRST_KEY;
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

  /** Spends spare page cache on rarer merges. The runs go on growing during a merge. */
  private boolean isBaseMergeDue(List<Run> upperRuns, Run base, long baseBytes) {
    long spareBytes = catalog.getOptions().pageCacheBytes() - baseBytes;
    return catalog.getOptions().fileSystem().exists(getRequestFile())
        || Run.sumOverTables(upperRuns, TableMetadata::getSizeBytes)
            >= Math.clamp(spareBytes / 2, baseBytes / 8, baseBytes)
        || Run.sumOverTables(upperRuns, TableMetadata::rowCount)
            >= Run.sumOverTables(List.of(base), TableMetadata::rowCount) / 2;
  }

  private Path getRequestFile() {
    return catalog.getOptions().directory().resolve(REQUEST_FILE_NAME);
  }

  private static List<Run> findFullTier(List<Run> runs) {
    int start = 0;
    for (int end = 1; end <= runs.size(); end++) {
      if (end == runs.size() || runs.get(end).getTier() != runs.get(start).getTier()) {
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
        writeMerge(sources, Cursor.FIRST_KEY, null, true),
        null,
        (runs, tables) -> {
          runs.set(
              runs.indexOf(sources.getFirst()), new Run(sources.getFirst().getTier() + 1, tables));
          runs.removeAll(sources);
        });
  }

  private void mergeBaseStep(Run base) throws IOException {
    List<Table> baseTables = base.getTables();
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
      catalog.getOptions().fileSystem().deleteIfExists(getRequestFile());
      LOG.info("Finished the merge into the base; {} runs remain", catalog.getRuns().size());
    } else {
      nextBaseTableIndex = nextIndex;
      nextBaseKey = endKey;
    }
  }

  private boolean hasSourceRecordBefore(byte @Nullable [] endKey) {
    EncodedRow row = mergeRuns(baseSources, nextBaseKey).nextRow();
    return row != null && (endKey == null || row.compareKey(endKey, endKey.length) < 0);
  }

  private List<TableMetadata> writeMerge(
      List<Run> sources, byte[] startKey, byte @Nullable [] endKey, boolean isAboveBase)
      throws IOException {
    long maxRowCount =
        isAboveBase ? Run.sumOverTables(sources, TableMetadata::rowCount) : RunWriter.BASE;
    long maxHeight =
        Run.streamMetadata(sources).mapToLong(TableMetadata::maxHeight).max().orElse(0);
    try (RunWriter writer = new RunWriter(catalog, maxRowCount, maxHeight, listener)) {
      writer.addRows(mergeRuns(sources, startKey), endKey);
      catalog.raiseMinBaseHeight(writer.getMaxDroppedHeight());
      return writer.finish();
    }
  }

  private static MergingCursor mergeRuns(List<Run> runs, byte[] startKey) {
    return new MergingCursor(runs.stream().map(run -> run.createCursor(startKey, 0)).toList());
  }
}
