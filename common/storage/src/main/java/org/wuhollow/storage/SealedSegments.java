package org.wuhollow.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads, copies and deletes the immutable segments of a directory. Keeps no file open. An offset
 * file is only a hint, because a record's checksum covers its index.
 */
final class SealedSegments {
  /** The last intact record that a scan of the segment at {@code firstIndex} reached. */
  private record ScanEnd(long firstIndex, long index, long offset) {}

  private final FileSystem fileSystem;
  private final Path directory;

  /** Equals {@code directory} if the log has no archive. */
  private final Path archiveDirectory;

  /** Saves one scan for each record after the damage. It is verified before each use. */
  private @Nullable ScanEnd failedScanEnd;

  SealedSegments(FileSystem fileSystem, Path directory, Path archiveDirectory) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.archiveDirectory = archiveDirectory;
  }

  static void writeOffsets(
      FileSystem fileSystem, Path directory, long firstIndex, RecordOffsets offsets)
      throws IOException {
    try (FileHandle offsetFile =
        fileSystem.openForWriting(SegmentFormat.getOffsetsPath(directory, firstIndex))) {
      offsetFile.write(0, SegmentFormat.encodeFileHeader(SegmentFormat.OFFSETS_MAGIC));
      offsetFile.write(
          SegmentFormat.getEntryPosition(0), offsets.encodeEntries(0, offsets.getCount()));
      offsetFile.truncate(SegmentFormat.getEntryPosition(offsets.getCount()));
    }
  }

  NavigableSet<Long> listFirstIndexes() throws IOException {
    NavigableSet<Long> firstIndexes = listFirstIndexes(directory);
    firstIndexes.addAll(listArchivedFirstIndexes());
    return firstIndexes;
  }

  NavigableSet<Long> listArchivedFirstIndexes() throws IOException {
    return archiveDirectory.equals(directory)
        ? new TreeSet<>()
        : listFirstIndexes(archiveDirectory);
  }

  NavigableSet<Long> listFirstIndexes(Path location) throws IOException {
    List<String> names = fileSystem.exists(location) ? fileSystem.listNames(location) : List.of();
    return names.stream()
        .filter(SegmentFormat::isLogName)
        .map(SegmentFormat::parseFirstIndex)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the directory that holds the segment, or that should. */
  Path locate(long firstIndex) {
    boolean isArchived =
        !archiveDirectory.equals(directory)
            && !fileSystem.exists(SegmentFormat.getLogPath(directory, firstIndex))
            && fileSystem.exists(SegmentFormat.getLogPath(archiveDirectory, firstIndex));
    return isArchived ? archiveDirectory : directory;
  }

  byte[] read(long firstIndex, long index) throws IOException {
    try {
      return read(directory, firstIndex, index);
    } catch (NoSuchFileException notHere) {
      // A segment appears in the archive before it disappears here.
      try {
        return read(archiveDirectory, firstIndex, index);
      } catch (NoSuchFileException notArchived) {
        throw new DamagedLogException(SegmentFormat.getLogPath(directory, firstIndex), index);
      }
    }
  }

  boolean moveToArchive(long firstIndex) throws IOException {
    if (archiveDirectory.equals(directory)
        || !fileSystem.exists(SegmentFormat.getLogPath(directory, firstIndex))) {
      return false;
    }
    fileSystem.createDirectories(archiveDirectory);
    copy(firstIndex, archiveDirectory);
    delete(firstIndex);
    return true;
  }

  /**
   * Returns {@code endIndex} if the record before it is intact, or else the end of the intact
   * prefix.
   */
  long findEndIndex(long firstIndex, long endIndex) throws IOException {
    Path location = locate(firstIndex);
    try (FileHandle log =
        fileSystem.openForReading(SegmentFormat.getLogPath(location, firstIndex))) {
      return findEndOffset(location, log, firstIndex, endIndex) > 0
          ? endIndex
          : Math.min(endIndex, firstIndex + SegmentFormat.scanRecords(log, firstIndex).getCount());
    }
  }

  /**
   * Returns true only if the offset file proves that no byte follows the record before {@code
   * endIndex}.
   */
  boolean endsAt(Path location, long firstIndex, long endIndex) throws IOException {
    try (FileHandle log =
        fileSystem.openForReading(SegmentFormat.getLogPath(location, firstIndex))) {
      return findEndOffset(location, log, firstIndex, endIndex) == log.getSize();
    }
  }

  /** Uses only the size of the offset file, and returns false without that file. */
  boolean hasEntryFor(Path location, long firstIndex, long index) {
    try (FileHandle offsetFile =
        fileSystem.openForReading(SegmentFormat.getOffsetsPath(location, firstIndex))) {
      return offsetFile.getSize() > SegmentFormat.getEntryPosition(index - firstIndex);
    } catch (IOException absentOrUnreadable) {
      return false;
    }
  }

  /** Removes what follows the record before {@code endIndex}, if that record is intact. */
  void trim(Path location, long firstIndex, long endIndex) throws IOException {
    Path logPath = SegmentFormat.getLogPath(location, firstIndex);
    int count = Math.toIntExact(endIndex - firstIndex);
    long endOffset;
    try (FileHandle log = fileSystem.openForReading(logPath)) {
      endOffset = findEndOffset(location, log, firstIndex, endIndex);
      if (endOffset < 0) {
        RecordOffsets offsets = SegmentFormat.scanRecords(log, firstIndex);
        endOffset = offsets.getCount() < count ? log.getSize() : offsets.getOffset(count);
      }
      if (endOffset == log.getSize()) {
        return;
      }
    }
    // The entries go first: after a crash, a surplus entry would read as damage.
    fileSystem.deleteIfExists(SegmentFormat.getOffsetsPath(location, firstIndex));
    fileSystem.syncDirectory(location);
    try (FileHandle log = fileSystem.openForWriting(logPath)) {
      log.truncate(endOffset);
      log.sync();
    }
  }

  /** Returns -1 unless the offset file leads to an intact record before {@code endIndex}. */
  private long findEndOffset(Path location, FileHandle log, long firstIndex, long endIndex)
      throws IOException {
    long offset = readOffset(location, firstIndex, endIndex - 1);
    byte[] payload = SegmentFormat.readRecord(log, log.getSize(), offset, endIndex - 1);
    return payload == null ? -1 : offset + SegmentFormat.RECORD_HEADER_BYTES + payload.length;
  }

  byte[] read(Path location, long firstIndex, long index) throws IOException {
    Path logPath = SegmentFormat.getLogPath(location, firstIndex);
    try (FileHandle log = fileSystem.openForReading(logPath)) {
      long offset = readOffset(location, firstIndex, index);
      byte[] payload = SegmentFormat.readRecord(log, log.getSize(), offset, index);
      if (payload == null) {
        payload = rebuildOffsetsAndRead(location, log, firstIndex, index);
      }
      if (payload == null) {
        throw new DamagedLogException(logPath, index);
      }
      return payload;
    }
  }

  void delete(long firstIndex) throws IOException {
    deleteOffsets(firstIndex);
    fileSystem.deleteIfExists(SegmentFormat.getLogPath(directory, firstIndex));
    fileSystem.syncDirectory(directory);
  }

  /** Renames a segment, so that it is no longer a part of the log. */
  void displace(long firstIndex) throws IOException {
    Path file = SegmentFormat.getLogPath(directory, firstIndex);
    deleteOffsets(firstIndex);
    fileSystem.rename(file, file.resolveSibling(file.getFileName() + DisplacedFiles.SUFFIX));
    fileSystem.syncDirectory(directory);
  }

  void deleteDisplaced() throws IOException {
    for (String name : fileSystem.listNames(directory)) {
      if (name.endsWith(DisplacedFiles.SUFFIX)) {
        fileSystem.deleteIfExists(directory.resolve(name));
      }
    }
  }

  /** The offset file goes first: left behind, it would claim synced records of a future segment. */
  private void deleteOffsets(long firstIndex) throws IOException {
    fileSystem.deleteIfExists(SegmentFormat.getOffsetsPath(directory, firstIndex));
    fileSystem.syncDirectory(directory);
  }

  /** Copies durably; {@code targetDirectory} may be on another device. */
  void copy(long firstIndex, Path targetDirectory) throws IOException {
    Path offsetsPath = SegmentFormat.getOffsetsPath(directory, firstIndex);
    // Without its offset file, one damaged record would hide all later ones.
    if (fileSystem.exists(offsetsPath)) {
      FileCopier.copyFile(
          fileSystem, offsetsPath, SegmentFormat.getOffsetsPath(targetDirectory, firstIndex));
    }
    FileCopier.copyFile(
        fileSystem,
        SegmentFormat.getLogPath(directory, firstIndex),
        SegmentFormat.getLogPath(targetDirectory, firstIndex));
    fileSystem.syncDirectory(targetDirectory);
  }

  /** Copies a segment back from the archive, unless it is here. */
  void copyFromArchive(long firstIndex) throws IOException {
    if (!locate(firstIndex).equals(directory)) {
      FileCopier.copyFile(
          fileSystem,
          SegmentFormat.getLogPath(archiveDirectory, firstIndex),
          SegmentFormat.getLogPath(directory, firstIndex));
    }
  }

  /** Returns -1 if the offset file has no entry for the index. */
  private long readOffset(Path location, long firstIndex, long index) throws IOException {
    try (FileHandle offsetFile =
        fileSystem.openForReading(SegmentFormat.getOffsetsPath(location, firstIndex))) {
      long position = SegmentFormat.getEntryPosition(index - firstIndex);
      return ByteBuffer.wrap(offsetFile.readBytes(position, Long.BYTES)).getLong();
    } catch (NoSuchFileException | EOFException e) {
      return -1;
    }
  }

  private synchronized byte @Nullable [] rebuildOffsetsAndRead(
      Path location, FileHandle log, long firstIndex, long index) throws IOException {
    if (isBeyondFailedScan(log, firstIndex, index)) {
      return null;
    }
    RecordOffsets offsets = SegmentFormat.scanRecords(log, firstIndex);
    int count = offsets.getCount();
    if (index - firstIndex >= count) {
      if (count > 0) {
        failedScanEnd =
            new ScanEnd(firstIndex, firstIndex + count - 1, offsets.getOffset(count - 1));
      }
      return null;
    }
    try {
      writeOffsets(fileSystem, location, firstIndex, offsets);
    } catch (IOException fullOrReadOnlyDisk) {
      // The next read scans the segment again.
    }
    long offset = offsets.getOffset((int) (index - firstIndex));
    return SegmentFormat.readRecord(log, offsets.getEndOffset(), offset, index);
  }

  /** Returns whether the last failed scan ended before {@code index}, at damage that remains. */
  private boolean isBeyondFailedScan(FileHandle log, long firstIndex, long index)
      throws IOException {
    ScanEnd end = failedScanEnd;
    if (end == null || end.firstIndex() != firstIndex || index <= end.index()) {
      return false;
    }
    byte[] payload = SegmentFormat.readRecord(log, log.getSize(), end.offset(), end.index());
    if (payload == null) {
      return false;
    }
    long nextOffset = end.offset() + SegmentFormat.RECORD_HEADER_BYTES + payload.length;
    return SegmentFormat.readRecord(log, log.getSize(), nextOffset, end.index() + 1) == null;
  }
}
