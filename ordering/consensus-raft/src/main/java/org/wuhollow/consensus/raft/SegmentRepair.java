package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.DisplacedFiles;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/**
 * Ends a stopped server's log before its first damaged or missing entry. Ratis cuts off only a
 * damaged open segment. The rejoin rule treats the shorter log like any old disk.
 */
final class SegmentRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);
  private static final int CHECKSUM_BYTES = 4;
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:(\\d{1,18})-(\\d{1,18})|inprogress_(\\d{1,18}))");

  /** The last index of an open segment is {@link Long#MAX_VALUE}. */
  private record Segment(Path file, long firstIndex, long lastIndex) {
    boolean isOpen() {
      return lastIndex == Long.MAX_VALUE;
    }
  }

  private SegmentRepair() {}

  /**
   * Keeps the intact entries that continue without a gap from {@code baseIndex}. The later ones go
   * to {@code displacedDirectory}.
   */
  static void repairLog(
      FileSystem fileSystem, Path directory, long baseIndex, Path displacedDirectory)
      throws IOException {
    deleteEmptyOpenSegments(fileSystem, directory);
    List<Segment> segments = listSegments(fileSystem, directory);
    int purgedCount =
        (int) segments.stream().takeWhile(segment -> segment.lastIndex <= baseIndex).count();
    int endIndex = purgedCount;
    Segment shortSegment = null;
    for (Segment segment : segments.subList(purgedCount, segments.size())) {
      boolean isContiguous =
          endIndex == purgedCount
              ? segment.firstIndex <= baseIndex + 1
              : segment.firstIndex - 1 == segments.get(endIndex - 1).lastIndex;
      if (!isContiguous) {
        break;
      }
      OptionalLong lastIndex = findLastIntactIndex(fileSystem, segment);
      if (lastIndex.isEmpty() || lastIndex.getAsLong() < baseIndex) {
        break;
      }
      endIndex++;
      if (segment.isOpen()) {
        saveCopyIfDamaged(fileSystem, segment, displacedDirectory);
        rewriteFile(fileSystem, segment.file);
      } else if (lastIndex.getAsLong() < segment.lastIndex) {
        shortSegment = segment;
        break;
      }
    }
    for (Segment segment : segments.subList(0, purgedCount)) {
      fileSystem.deleteIfExists(segment.file);
    }
    for (Segment segment : segments.subList(endIndex, segments.size())) {
      LOGGER.warn(
          "{} is damaged or follows a damaged or missing segment; it is now {}",
          segment.file,
          DisplacedFiles.saveCopy(fileSystem, segment.file, displacedDirectory));
      fileSystem.deleteIfExists(segment.file);
    }
    fileSystem.syncDirectory(directory);
    if (shortSegment != null) {
      reopenSegment(fileSystem, shortSegment, displacedDirectory);
      fileSystem.syncDirectory(directory);
    }
  }

  /**
   * A kill between a segment's creation and its first write leaves one, which Ratis cannot read.
   */
  private static void deleteEmptyOpenSegments(FileSystem fileSystem, Path directory)
      throws IOException {
    for (Segment segment : listSegments(fileSystem, directory)) {
      if (segment.isOpen() && readContent(fileSystem, segment).length == 0) {
        fileSystem.deleteIfExists(segment.file);
      }
    }
  }

  /** Besides damage, a kill between Ratis's truncation and rename leaves a short closed segment. */
  private static void reopenSegment(FileSystem fileSystem, Segment segment, Path displacedDirectory)
      throws IOException {
    Path copy = DisplacedFiles.saveCopy(fileSystem, segment.file, displacedDirectory);
    LOGGER.warn("{} lacks entries and now ends the log; {} keeps its content", segment.file, copy);
    rewriteFile(fileSystem, segment.file);
    fileSystem.rename(
        segment.file, segment.file.resolveSibling("log_inprogress_" + segment.firstIndex));
  }

  private static List<Segment> listSegments(FileSystem fileSystem, Path directory)
      throws IOException {
    return fileSystem.listNames(directory).stream()
        .map(SEGMENT_NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> parseSegment(directory, name))
        .sorted(Comparator.comparingLong(Segment::firstIndex))
        .toList();
  }

  private static Segment parseSegment(Path directory, Matcher name) {
    Path file = directory.resolve(name.group());
    return name.group(3) == null
        ? new Segment(file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
        : new Segment(file, Long.parseLong(name.group(3)), Long.MAX_VALUE);
  }

  /** The result is empty if Ratis cannot load any part of {@code segment}. */
  private static OptionalLong findLastIntactIndex(FileSystem fileSystem, Segment segment)
      throws IOException {
    // Ratis reports a file that it cannot open or read as a short one, which is not damage.
    var _ = readContent(fileSystem, segment);
    try {
      return OptionalLong.of(segment.firstIndex + readEntries(segment, _ -> {}) - 1);
    } catch (IllegalStateException | IndexOutOfBoundsException | NegativeArraySizeException e) {
      LOGGER.warn("Cannot read {}: {}", segment.file, e.toString());
      return OptionalLong.empty();
    }
  }

  /**
   * Ratis cuts the open segment at a damaged entry, although later ones can be intact. It reports
   * no error if a damaged length points past the end of the file, so this method compares what
   * Ratis has read with the file: only the zero padding may follow the last intact entry.
   */
  private static void saveCopyIfDamaged(
      FileSystem fileSystem, Segment segment, Path displacedDirectory) throws IOException {
    AtomicInteger intactBytes = new AtomicInteger(SegmentedRaftLogFormat.getHeaderLength());
    int entryCount =
        readEntries(
            segment,
            entry ->
                intactBytes.addAndGet(
                    CodedOutputStream.computeMessageSizeNoTag(entry) + CHECKSUM_BYTES));
    byte[] content = readContent(fileSystem, segment);
    if (IntStream.range(intactBytes.get(), content.length).anyMatch(index -> content[index] != 0)) {
      Path copy = DisplacedFiles.saveCopy(fileSystem, segment.file, displacedDirectory);
      LOGGER.warn(
          "{} is damaged after {} entries; {} keeps its content", segment.file, entryCount, copy);
    }
  }

  private static byte[] readContent(FileSystem fileSystem, Segment segment) throws IOException {
    try (FileHandle handle = fileSystem.openForReading(segment.file)) {
      return handle.readBytes(0, Math.toIntExact(handle.getSize()));
    }
  }

  /** Returns the number of entries before the first damaged one. */
  private static int readEntries(Segment segment, Consumer<LogEntryProto> onEntry)
      throws IOException {
    return LogSegment.readSegmentFile(
        segment.file.toFile(),
        LogSegmentPath.matchLogSegment(segment.file).getStartEnd(),
        SizeInBytes.valueOf(RatisSettings.MAX_ENTRY_BYTES),
        CorruptionPolicy.WARN_AND_RETURN,
        null,
        onEntry);
  }

  /**
   * Ratis counts every entry that it reads at a start as durable. After a kill some can be in the
   * page cache only, and after a failed fsync Linux has marked their pages clean.
   */
  private static void rewriteFile(FileSystem fileSystem, Path file) throws IOException {
    try (FileHandle handle = fileSystem.openForWriting(file)) {
      handle.write(0, ByteBuffer.wrap(handle.readBytes(0, Math.toIntExact(handle.getSize()))));
      handle.sync();
    }
  }
}
