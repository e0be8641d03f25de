package org.wuhollow.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads a segmented log once, in order, without changing it. Another process may be appending. */
public final class LogReader implements Closeable {
  private final FileSystem fileSystem;
  private final Path directory;
  private @Nullable FileHandle segment;
  private long segmentBytes;
  private long offset;
  private long nextIndex;

  /** {@code firstIndex} must be the first index of a segment. */
  public LogReader(FileSystem fileSystem, Path directory, long firstIndex) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.nextIndex = firstIndex;
  }

  /** Returns the next payload, or null at the end of the log, a torn tail or a damaged record. */
  public byte @Nullable [] readNext() throws IOException {
    Path file = offset < segmentBytes ? null : SegmentFormat.getLogPath(directory, nextIndex);
    if (file != null && fileSystem.exists(file)) {
      close();
      segment = fileSystem.openForReading(file);
      segmentBytes = segment.getSize();
      offset = SegmentFormat.FILE_HEADER_BYTES;
    }
    byte[] payload =
        segment == null ? null : SegmentFormat.readRecord(segment, segmentBytes, offset, nextIndex);
    if (payload != null) {
      offset += SegmentFormat.RECORD_HEADER_BYTES + payload.length;
      nextIndex++;
    }
    return payload;
  }

  @Override
  public void close() throws IOException {
    if (segment != null) {
      segment.close();
    }
  }
}
