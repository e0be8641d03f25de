package org.wuhollow.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads, copies and deletes the immutable segments of a directory. Keeps no file open and nothing
 * in memory. An offset file is only a hint, because a record's checksum covers its index.
 */
final class SealedSegments {
  private static final int COPY_BUFFER_BYTES = 256 * 1024;

  private final FileSystem fileSystem;
  private final Path directory;

  SealedSegments(FileSystem fileSystem, Path directory) {
    this.fileSystem = fileSystem;
    this.directory = directory;
  }

  byte[] read(long firstIndex, long index) throws IOException {
    Path logPath = SegmentFormat.getLogPath(directory, firstIndex);
    try (FileHandle log = fileSystem.openForReading(logPath)) {
      byte[] payload =
          SegmentFormat.readRecord(log, log.getSize(), readOffset(firstIndex, index), index);
      if (payload == null) {
        payload = rebuildOffsetsAndRead(log, firstIndex, index);
      }
      if (payload == null) {
        throw new DamagedLogException(logPath, index);
      }
      return payload;
    } catch (NoSuchFileException e) {
      throw new DamagedLogException(logPath, index);
    }
  }

  void delete(long firstIndex) throws IOException {
    // The offset file goes first: left behind, it would claim synced records of a future segment.
    fileSystem.deleteIfExists(SegmentFormat.getOffsetsPath(directory, firstIndex));
    fileSystem.syncDirectory(directory);
    fileSystem.deleteIfExists(SegmentFormat.getLogPath(directory, firstIndex));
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
    RecordOffsets offsets = SegmentFormat.scanRecords(log, firstIndex);
    if (index - firstIndex >= offsets.getCount()) {
      return null;
    }
    try (FileHandle offsetFile =
        fileSystem.openForWriting(SegmentFormat.getOffsetsPath(directory, firstIndex))) {
      offsetFile.write(0, SegmentFormat.encodeFileHeader(SegmentFormat.OFFSETS_MAGIC));
      offsetFile.write(
          SegmentFormat.getEntryPosition(0), offsets.encodeEntries(0, offsets.getCount()));
    }
    long offset = offsets.getOffset((int) (index - firstIndex));
    return SegmentFormat.readRecord(log, offsets.getEndOffset(), offset, index);
  }
}
