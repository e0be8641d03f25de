package org.wuhollow.audit.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Consecutive segments of one directory, as listed when the audit started.
 *
 * @param segmentHeights the first height of each segment, ascending; not empty
 * @param lastHeight the last record that is synced or complete; an unsynced one can still be torn
 * @param archiveDirectory where a running peer can move a segment in the meantime
 * @param isSealed whether another log follows, so that no record may be torn or missing
 */
public record BlockLog(
    Path directory,
    List<Long> segmentHeights,
    long lastHeight,
    Path archiveDirectory,
    boolean isSealed) {
  static final int FILE_HEADER_BYTES = 8;
  static final int RECORD_HEADER_BYTES = 8;

  private static final Pattern SEGMENT_NAME = Pattern.compile("0[0-9]{19}\\.log");

  private static final Pattern OFFSETS_NAME = Pattern.compile("0[0-9]{19}\\.offsets");

  static NavigableSet<Long> listSegmentHeights(Path directory, long minHeight) throws IOException {
    return listHeights(directory, SEGMENT_NAME).tailSet(minHeight, true);
  }

  private static NavigableSet<Long> listHeights(Path directory, Pattern fileName)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      return new TreeSet<>();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(fileName.asMatchPredicate())
          .map(name -> Long.valueOf(name.substring(0, name.indexOf('.'))))
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  /** Returns the log that ends with the last record of the last of {@code heights}. */
  static BlockLog measureSegments(Path directory, List<Long> heights, Path archiveDirectory)
      throws IOException {
    long last = heights.getLast();
    long completeCount;
    try {
      completeCount = countCompleteRecords(getSegmentPath(directory, last));
    } catch (NoSuchFileException e) {
      completeCount = countCompleteRecords(getSegmentPath(archiveDirectory, last));
    }
    long recordCount = Math.max(countSyncedRecords(directory, last).orElse(0), completeCount);
    return new BlockLog(
        directory, List.copyOf(heights), last + recordCount - 1, archiveDirectory, false);
  }

  BlockLog sealAt(long requiredHeight) {
    return new BlockLog(directory, segmentHeights, requiredHeight, archiveDirectory, true);
  }

  /**
   * Returns the last height that an offset file lists. A peer deletes that file before its segment.
   */
  static long readSyncedHeight(Path directory) throws IOException {
    Long last = listHeights(directory, OFFSETS_NAME).floor(Long.MAX_VALUE);
    long syncedCount = last == null ? 0 : countSyncedRecords(directory, last).orElse(0);
    return last == null || syncedCount == 0 ? 0 : last + syncedCount - 1;
  }

  /** Finds a log that has no archive. */
  public static Optional<BlockLog> findLog(Path directory) throws IOException {
    List<Long> heights = List.copyOf(listSegmentHeights(directory, 0));
    return heights.isEmpty()
        ? Optional.empty()
        : Optional.of(measureSegments(directory, heights, directory));
  }

  public long getFirstHeight() {
    return Math.max(1, segmentHeights.getFirst());
  }

  public boolean holdsHeight(long height) {
    return height >= getFirstHeight() && height <= lastHeight;
  }

  static Path getSegmentPath(Path directory, long firstHeight) {
    return directory.resolve(String.format(Locale.ROOT, "%020d.log", firstHeight));
  }

  static Path getOffsetsPath(Path directory, long firstHeight) {
    return directory.resolve(String.format(Locale.ROOT, "%020d.offsets", firstHeight));
  }

  /** The offset file gains an entry after each record's fsync. Returns nothing if it is missing. */
  static OptionalLong countSyncedRecords(Path directory, long firstHeight) throws IOException {
    try {
      long size = Files.size(getOffsetsPath(directory, firstHeight));
      return OptionalLong.of(Math.max(0, size - FILE_HEADER_BYTES) / Long.BYTES);
    } catch (NoSuchFileException e) {
      return OptionalLong.empty();
    }
  }

  private static long countCompleteRecords(Path segment) throws IOException {
    try (FileChannel channel = FileChannel.open(segment)) {
      long size = channel.size();
      ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
      long offset = FILE_HEADER_BYTES;
      long count = 0;
      while (channel.read(length.clear(), offset) == Integer.BYTES && length.getInt(0) > 0) {
        offset += RECORD_HEADER_BYTES + (long) length.getInt(0);
        count += offset <= size ? 1 : 0;
      }
      return count;
    }
  }
}
