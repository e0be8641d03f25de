package org.wuhollow.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads, copies and deletes the immutable segments of a directory. Keeps no file open and nothing
 * in memory. An offset file is only a hint, because a record's checksum covers its index.
 */
final class SealedSegments {
  private static final int COPY_BUFFER_BYTES = 256 * 1024;
  private static final String DISPLACED_SUFFIX = ".displaced";

  private final FileSystem fileSystem;
  private final Path directory;

  /** Equals {@code directory} if the log has no archive. */
  private final Path archiveDirectory;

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
    }
  }

  NavigableSet<Long> listFirstIndexes() throws IOException {
    List<String> names = new ArrayList<>(fileSystem.listNames(directory));
    if (!archiveDirectory.equals(directory) && fileSystem.exists(archiveDirectory)) {
      names.addAll(fileSystem.listNames(archiveDirectory));
    }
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

  long trim(long firstIndex, long endIndex) throws IOException {
    Path location = locate(firstIndex);
    if (readOffset(location, firstIndex, endIndex - 1) > 0) {
      return endIndex;
    }
    try (FileHandle log =
        fileSystem.openForWriting(SegmentFormat.getLogPath(location, firstIndex))) {
      RecordOffsets offsets = SegmentFormat.scanRecords(log, firstIndex);
      fileSystem.deleteIfExists(SegmentFormat.getOffsetsPath(location, firstIndex));
      log.truncate(offsets.getEndOffset());
      log.sync();
      writeOffsets(fileSystem, location, firstIndex, offsets);
      return Math.min(endIndex, firstIndex + offsets.getCount());
    }
  }

  private byte[] read(Path location, long firstIndex, long index) throws IOException {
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
    fileSystem.rename(file, file.resolveSibling(file.getFileName() + DISPLACED_SUFFIX));
    fileSystem.syncDirectory(directory);
  }

  void deleteDisplaced() throws IOException {
    for (String name : fileSystem.listNames(directory)) {
      if (name.endsWith(DISPLACED_SUFFIX)) {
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
    Path target = SegmentFormat.getLogPath(targetDirectory, firstIndex);
    Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
    try (FileHandle input =
            fileSystem.openForReading(SegmentFormat.getLogPath(directory, firstIndex));
        FileHandle output = fileSystem.openForWriting(temporaryFile)) {
      output.truncate(0);
      long sizeBytes = input.getSize();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(COPY_BUFFER_BYTES, sizeBytes));
      for (long offset = 0; offset < sizeBytes; offset += buffer.limit()) {
        buffer.clear().limit((int) Math.min(buffer.capacity(), sizeBytes - offset));
        input.readFully(offset, buffer);
        output.write(offset, buffer.flip());
      }
      output.sync();
    }
    fileSystem.rename(temporaryFile, target);
    fileSystem.syncDirectory(targetDirectory);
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
    RecordOffsets offsets = SegmentFormat.scanRecords(log, firstIndex);
    if (index - firstIndex >= offsets.getCount()) {
      return null;
    }
    writeOffsets(fileSystem, location, firstIndex, offsets);
    long offset = offsets.getOffset((int) (index - firstIndex));
    return SegmentFormat.readRecord(log, offsets.getEndOffset(), offset, index);
  }
}
