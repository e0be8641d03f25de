package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.FileSystem;

/**
 * Ends a stopped server's log before its first damaged closed segment. Ratis cuts off only a
 * damaged open segment. The rejoin rule treats the shorter log like any old disk.
 */
final class SegmentRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);
  private static final Pattern CLOSED_SEGMENT_NAME = Pattern.compile("log_(\\d+)-(\\d+)");

  private SegmentRepair() {}

  static void deleteDamagedSuffix(FileSystem fileSystem, Path directory) throws IOException {
    if (!fileSystem.exists(directory)) {
      return;
    }
    List<LogSegmentPath> segments =
        fileSystem.listNames(directory).stream()
            .map(name -> LogSegmentPath.matchLogSegment(directory.resolve(name)))
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    int intactCount = (int) segments.stream().takeWhile(SegmentRepair::isIntact).count();
    // Newest first, so that a crash in between leaves no gap.
    for (LogSegmentPath segment : segments.subList(intactCount, segments.size()).reversed()) {
      LOGGER.warn("Deleting {}, which is damaged or follows a damaged segment", segment.getPath());
      fileSystem.deleteIfExists(segment.getPath());
      fileSystem.syncDirectory(directory);
    }
  }

  private static boolean isIntact(LogSegmentPath segment) {
    Matcher name = CLOSED_SEGMENT_NAME.matcher(segment.getPath().getFileName().toString());
    if (!name.matches()) {
      return true;
    }
    try {
      int entryCount =
          LogSegment.readSegmentFile(
              segment.getPath().toFile(),
              segment.getStartEnd(),
              SizeInBytes.valueOf(RatisSettings.MAX_ENTRY_BYTES),
              CorruptionPolicy.WARN_AND_RETURN,
              null,
              _ -> {});
      return entryCount == Long.parseLong(name.group(2)) - Long.parseLong(name.group(1)) + 1;
    } catch (IOException | IllegalStateException e) {
      LOGGER.warn("Cannot read {}: {}", segment.getPath(), e.getMessage());
      return false;
    }
  }
}
