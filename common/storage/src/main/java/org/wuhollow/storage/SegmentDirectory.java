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
public final class SegmentDirectory {
  /** The last intact record that a scan of the segment at {@code firstIndex} reached. */
  private record ScanEnd(long firstIndex, long index, long offset) {}

  private final FileSystem fileSystem;
  private final Path directory;

  /** Saves one scan for each record after the damage. It is verified before each use. */
  private @Nullable ScanEnd failedScanEnd;

  public SegmentDirectory(FileSystem fileSystem, Path directory) {
    this.fileSystem = fileSystem;
    this.directory = directory;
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

  public NavigableSet<Long> listFirstIndexes() throws IOException {
    List<String> names = fileSystem.exists(directory) ? fileSystem.listNames(directory) : List.of();
    return names.stream()
        .filter(SegmentFormat::isLogName)
        .map(SegmentFormat::parseFirstIndex)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public boolean hasSegment(long firstIndex) {
    return fileSystem.exists(SegmentFormat.getLogPath(directory, firstIndex));
  }

  public long getSizeBytes(long firstIndex) throws IOException {
    try (FileHandle log = openSegment(firstIndex)) {
      return log.getSize();
    }
  }

  /** Uses only the size of the offset file, and returns 0 without that file. */
  public long countOffsetEntries(long firstIndex) {
    try (FileHandle offsetFile =
        fileSystem.openForReading(SegmentFormat.getOffsetsPath(directory, firstIndex))) {
      return Math.max(0, offsetFile.getSize() - SegmentFormat.FILE_HEADER_BYTES) / Long.BYTES;
    } catch (IOException absentOrUnreadable) {
      return 0;
    }
  }

  /** Includes the damaged and lost records that have an offset entry. */
  public long countRecords(long firstIndex) throws IOException {
    long entryCount = countOffsetEntries(firstIndex);
    long lastIndex = firstIndex + Math.max(0, entryCount - 1);
    try (FileHandle log = openSegment(firstIndex)) {
      long offset = readOffset(firstIndex, lastIndex);
      byte[] payload = SegmentFormat.readRecord(log, log.getSize(), offset, lastIndex);
      return payload != null
              && offset + SegmentFormat.RECORD_HEADER_BYTES + payload.length == log.getSize()
          ? lastIndex + 1 - firstIndex
          : Math.max(entryCount, SegmentFormat.scanRecords(log, firstIndex).getCount());
    }
  }

  /** Reads of a sealed segment do not check its file header. Returns false without the file. */
  boolean hasIntactFileHeader(long firstIndex) throws IOException {
    try (FileHandle log = openSegment(firstIndex)) {
      return log.getSize() >= SegmentFormat.FILE_HEADER_BYTES
          && ByteBuffer.wrap(log.readBytes(0, SegmentFormat.FILE_HEADER_BYTES))
              .equals(SegmentFormat.encodeFileHeader(SegmentFormat.LOG_MAGIC));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Returns false if the header is intact, or the file is absent. */
  public boolean repairFileHeader(long firstIndex) throws IOException {
    if (hasIntactFileHeader(firstIndex) || !hasSegment(firstIndex)) {
      return false;
    }
    try (FileHandle log =
        fileSystem.openForWriting(SegmentFormat.getLogPath(directory, firstIndex))) {
      log.write(0, SegmentFormat.encodeFileHeader(SegmentFormat.LOG_MAGIC));
      log.sync();
    }
    return true;
  }

  /** Makes a file durable that a failed copy or another process may have left in the page cache. */
  public void syncSegment(long firstIndex) throws IOException {
    try (FileHandle log = openSegment(firstIndex)) {
      log.sync();
    }
    fileSystem.syncDirectory(directory);
  }

  /** Only one writer may be open at a time. */
  public SegmentWriter writeSegment(long firstIndex) throws IOException {
    return new SegmentWriter(fileSystem, directory, firstIndex, () -> {});
  }

  public byte[] read(long firstIndex, long index) throws IOException {
    Path logPath = SegmentFormat.getLogPath(directory, firstIndex);
    try (FileHandle log = fileSystem.openForReading(logPath)) {
      long offset = readOffset(firstIndex, index);
      byte[] payload = SegmentFormat.readRecord(log, log.getSize(), offset, index);
      if (payload == null) {
        payload = rebuildOffsetsAndRead(log, firstIndex, index);
      }
      if (payload == null) {
        throw new DamagedLogException(logPath, index);
      }
      return payload;
    }
  }

  public void delete(long firstIndex) throws IOException {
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

  /** Copies durably; {@code target} may be on another device. */
  public void copy(long firstIndex, SegmentDirectory target) throws IOException {
    Path targetDirectory = target.directory;
    fileSystem.createDirectories(targetDirectory);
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

  /** Returns -1 if the offset file has no entry for the index. */
  private long readOffset(long firstIndex, long index) throws IOException {
    try (FileHandle offsetFile =
        fileSystem.openForReading(SegmentFormat.getOffsetsPath(directory, firstIndex))) {
      long position = SegmentFormat.getEntryPosition(index - firstIndex);
      return ByteBuffer.wrap(offsetFile.readBytes(position, Long.BYTES)).getLong();
    } catch (NoSuchFileException | EOFException e) {
      return -1;
    }
  }

  private synchronized byte @Nullable [] rebuildOffsetsAndRead(
      FileHandle log, long firstIndex, long index) throws IOException {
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
      writeOffsets(fileSystem, directory, firstIndex, offsets);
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

  private FileHandle openSegment(long firstIndex) throws IOException {
    return fileSystem.openForReading(SegmentFormat.getLogPath(directory, firstIndex));
  }
}
