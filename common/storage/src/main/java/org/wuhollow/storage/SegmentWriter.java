package org.wuhollow.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Writes a whole sealed segment. It appears, or replaces the segment with the same first index, at
 * {@link #finish}. Not thread-safe.
 */
public final class SegmentWriter implements AutoCloseable {
  /** One large fsync would delay the fsyncs of the active segment on the same disk. */
  private static final long SYNC_INTERVAL_BYTES = 4L << 20;

  private final FileSystem fileSystem;
  private final Path directory;
  private final long firstIndex;
  private final Runnable onFinished;
  private final Path temporaryFile;
  private final FileHandle handle;
  private final RecordOffsets offsets = new RecordOffsets();
  private long syncedBytes;

  SegmentWriter(FileSystem fileSystem, Path directory, long firstIndex, Runnable onFinished)
      throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.firstIndex = firstIndex;
    this.onFinished = onFinished;
    // A fixed name, so that crashes leave at most one such file.
    temporaryFile = directory.resolve("segment.tmp");
    fileSystem.deleteIfExists(temporaryFile);
    handle = fileSystem.openForWriting(temporaryFile);
  }

  public long getNextIndex() {
    return firstIndex + offsets.getCount();
  }

  public void append(byte[] payload) throws IOException {
    long offset = offsets.getEndOffset();
    handle.write(
        offset, SegmentFormat.encodeRecordHeader(getNextIndex(), ByteBuffer.wrap(payload)));
    handle.write(offset + SegmentFormat.RECORD_HEADER_BYTES, ByteBuffer.wrap(payload));
    offsets.addRecord(payload.length);
    if (offsets.getEndOffset() - syncedBytes >= SYNC_INTERVAL_BYTES) {
      handle.sync();
      syncedBytes = offsets.getEndOffset();
    }
  }

  public void finish() throws IOException {
    handle.write(0, SegmentFormat.encodeFileHeader(SegmentFormat.LOG_MAGIC));
    handle.sync();
    fileSystem.rename(temporaryFile, SegmentFormat.getLogPath(directory, firstIndex));
    fileSystem.syncDirectory(directory);
    SegmentDirectory.writeOffsets(fileSystem, directory, firstIndex, offsets);
    onFinished.run();
  }

  /** Discards the output unless {@link #finish} succeeded. */
  @Override
  public void close() throws IOException {
    handle.close();
    fileSystem.deleteIfExists(temporaryFile);
  }
}
