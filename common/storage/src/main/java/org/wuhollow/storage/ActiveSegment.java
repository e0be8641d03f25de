package org.wuhollow.storage;

import static org.wuhollow.storage.SegmentFormat.FILE_HEADER_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last segment of a log. Its offset file gains a record's entry only after that record's fsync,
 * so the entry count tells a torn tail (beyond it) from damage to synced data (below it).
 */
final class ActiveSegment implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveSegment.class);

  private final Path logPath;
  private final long firstIndex;
  private final FileHandle log;
  private final FileHandle offsetFile;
  private RecordOffsets offsets = new RecordOffsets();
  private volatile int syncedCount;

  private ActiveSegment(FileSystem fileSystem, Path directory, long firstIndex) throws IOException {
    this.logPath = SegmentFormat.getLogPath(directory, firstIndex);
    this.firstIndex = firstIndex;
    this.log = fileSystem.openForWriting(logPath);
    try {
      offsetFile = fileSystem.openForWriting(SegmentFormat.getOffsetsPath(directory, firstIndex));
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  /**
   * Opens or creates a segment and makes its content durable.
   *
   * @param endIndex records from this index on are dropped, whether intact or not
   */
  static ActiveSegment open(
      FileSystem fileSystem, Path directory, long firstIndex, long endIndex, boolean truncateDamage)
      throws IOException {
    ActiveSegment segment = new ActiveSegment(fileSystem, directory, firstIndex);
    try {
      segment.recover(endIndex - firstIndex, truncateDamage);
      fileSystem.syncDirectory(directory);
      return segment;
    } catch (IOException | RuntimeException e) {
      segment.close();
      throw e;
    }
  }

  private void recover(long maxCount, boolean truncateDamage) throws IOException {
    offsets = SegmentFormat.scanRecords(log, firstIndex);
    offsets.truncate((int) Math.min(maxCount, Integer.MAX_VALUE));
    long entryCount = Math.max(0, offsetFile.getSize() - FILE_HEADER_BYTES) / Long.BYTES;
    int count = offsets.getCount();
    checkVersion();
    if (count < Math.min(entryCount, maxCount)) {
      DamagedLogException damage = new DamagedLogException(logPath, firstIndex + count);
      if (!truncateDamage) {
        throw damage;
      }
      LOGGER.warn("{}; dropping it and all later records", damage.getMessage());
    }
    if (entryCount > count) {
      // The entries go first: after a crash, a surplus entry would read as damage.
      offsetFile.truncate(SegmentFormat.getEntryPosition(count));
      offsetFile.sync();
    }
    log.truncate(offsets.getEndOffset());
    log.write(0, SegmentFormat.encodeFileHeader(SegmentFormat.LOG_MAGIC));
    rewriteRecords((int) Math.min(entryCount, count), count);
    log.sync();
    offsetFile.write(0, SegmentFormat.encodeFileHeader(SegmentFormat.OFFSETS_MAGIC));
    publishSyncedRecords(count);
  }

  /**
   * Records without an entry may be in the page cache only. If their fsync failed, Linux has marked
   * their pages clean, and another fsync would succeed without writing them.
   */
  private void rewriteRecords(int fromRecordNumber, int toRecordNumber) throws IOException {
    for (int number = fromRecordNumber; number < toRecordNumber; number++) {
      long offset = offsets.getOffset(number);
      int length = Math.toIntExact(offsets.getOffset(number + 1) - offset);
      log.write(offset, ByteBuffer.wrap(log.readBytes(offset, length)));
    }
  }

  /** Refuses a file of a later format, whose records would otherwise look like a torn tail. */
  private void checkVersion() throws IOException {
    if (log.getSize() <= FILE_HEADER_BYTES) {
      return;
    }
    ByteBuffer header = ByteBuffer.wrap(log.readBytes(0, FILE_HEADER_BYTES));
    if (header.getInt(0) == SegmentFormat.LOG_MAGIC) {
      DamagedFileException.checkVersion(logPath, header.getInt(4), SegmentFormat.VERSION);
    }
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getNextIndex() {
    return firstIndex + offsets.getCount();
  }

  long getSyncedNextIndex() {
    return firstIndex + syncedCount;
  }

  long getSizeBytes() {
    return offsets.getEndOffset();
  }

  void append(ByteBuffer payload) throws IOException {
    long offset = offsets.getEndOffset();
    log.write(offset, SegmentFormat.encodeRecordHeader(getNextIndex(), payload));
    log.write(offset + SegmentFormat.RECORD_HEADER_BYTES, payload.duplicate());
    offsets.addRecord(payload.remaining());
  }

  /** May run concurrently with {@link #append} and {@link #read}, but not with itself. */
  void sync() throws IOException {
    int count = offsets.getCount();
    if (count > syncedCount) {
      log.sync();
      publishSyncedRecords(count);
    }
  }

  byte[] read(long index) throws IOException {
    long offset = offsets.getOffset((int) (index - firstIndex));
    byte[] payload = SegmentFormat.readRecord(log, offsets.getEndOffset(), offset, index);
    if (payload == null) {
      throw new DamagedLogException(logPath, index);
    }
    return payload;
  }

  private void publishSyncedRecords(int count) throws IOException {
    offsetFile.write(
        SegmentFormat.getEntryPosition(syncedCount), offsets.encodeEntries(syncedCount, count));
    syncedCount = count;
  }

  @Override
  public void close() throws IOException {
    try (offsetFile) {
      log.close();
    }
  }
}
