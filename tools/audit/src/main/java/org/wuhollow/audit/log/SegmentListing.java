package org.wuhollow.audit.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;

/** Arranges the segments of a peer's block directory and archive into logs that leave no gap. */
final class SegmentListing {
  private SegmentListing() {}

  /**
   * Returns the logs by first height. They can overlap.
   *
   * @param backfillHeight 0, or the height below which a backfill can have left a gap. If there is
   *     one, the segments below that height are omitted.
   */
  static List<BlockLog> listLogs(Path blockDirectory, Path archiveDirectory, long backfillHeight)
      throws IOException {
    List<BlockLog> logs = measureLogs(blockDirectory, archiveDirectory, 0);
    if (backfillHeight > 0 && hasGap(logs)) {
      logs = measureLogs(blockDirectory, archiveDirectory, backfillHeight);
    }
    return sealLogs(logs);
  }

  private static List<BlockLog> measureLogs(
      Path blockDirectory, Path archiveDirectory, long minHeight) throws IOException {
    // The archive is listed last, so that a segment on its way there is not missed.
    NavigableSet<Long> current = BlockLog.listSegmentHeights(blockDirectory, minHeight);
    NavigableSet<Long> archived = BlockLog.listSegmentHeights(archiveDirectory, minHeight);
    List<BlockLog> logs = splitSegments(archiveDirectory, archived, current, archiveDirectory);
    logs.addAll(splitSegments(blockDirectory, current, archived, archiveDirectory));
    logs.sort(Comparator.comparingLong(BlockLog::getFirstHeight));
    return logs;
  }

  /** Measures each segment, since a log is assumed to have no gap between its own. */
  private static boolean hasGap(List<BlockLog> logs) throws IOException {
    long coveredHeight = 0;
    for (BlockLog log : logs) {
      for (long height : log.segmentHeights()) {
        if (height > coveredHeight + 1) {
          return true;
        }
        BlockLog segment =
            BlockLog.measureSegments(log.directory(), List.of(height), log.archiveDirectory());
        coveredHeight = Math.max(coveredHeight, segment.lastHeight());
      }
    }
    return false;
  }

  private static List<BlockLog> sealLogs(List<BlockLog> logs) {
    long coveredHeight = 0;
    for (int index = 0; index + 1 < logs.size(); index++) {
      coveredHeight = Math.max(coveredHeight, logs.get(index).lastHeight());
      long requiredHeight = logs.get(index + 1).getFirstHeight() - 1;
      if (requiredHeight > coveredHeight || requiredHeight == logs.get(index).lastHeight()) {
        logs.set(index, logs.get(index).sealAt(requiredHeight));
      }
    }
    return logs.stream().filter(log -> log.holdsHeight(log.getFirstHeight())).toList();
  }

  /** Starts a new log after each gap in which the other directory has a segment. */
  private static List<BlockLog> splitSegments(
      Path directory,
      NavigableSet<Long> heights,
      NavigableSet<Long> otherHeights,
      Path archiveDirectory)
      throws IOException {
    List<BlockLog> logs = new ArrayList<>();
    List<Long> consecutiveHeights = new ArrayList<>();
    for (long height : heights) {
      consecutiveHeights.add(height);
      Long nextHeight = heights.higher(height);
      if (nextHeight == null || !otherHeights.subSet(height + 1, nextHeight).isEmpty()) {
        BlockLog log = BlockLog.measureSegments(directory, consecutiveHeights, archiveDirectory);
        if (nextHeight == null || log.lastHeight() + 1 < nextHeight) {
          logs.add(log);
          consecutiveHeights.clear();
        }
      }
    }
    return logs;
  }
}
