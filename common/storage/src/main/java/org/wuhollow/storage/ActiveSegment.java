package org.wuhollow.storage;

import static org.wuhollow.storage.SegmentFormat.FILE_HEADER_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last segment of a log. Its offset file gains a record's entry only after that record's fsync,
 * and is synced before the record counts as durable. So the entry count tells a torn tail (beyond
 * it) from damage to synced data (below it).
 */
final class ActiveSegment implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveSegment.class);

  private final FileSystem fileSystem;
  private final Path logPath;
  private final long firstIndex;
  private final FileHandle log;
  private final FileHandle offsetFile;
  private final List<Long> skippedIndexes = new ArrayList<>();
  private RecordOffsets offsets = new RecordOffsets();
  private volatile int syncedCount;

  private ActiveSegment(FileSystem fileSystem, Path directory, long firstIndex) throws IOException {
    this.logPath = SegmentFormat.getLogPath(directory, firstIndex);
    this.fileSystem = fileSystem;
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
      FileSystem fileSystem, Path directory, long firstIndex, long endIndex, DamagePolicy policy)
      throws IOException {
    ActiveSegment segment = new ActiveSegment(fileSystem, directory, firstIndex);
    try {
      segment.recover(endIndex - firstIndex, policy);
      fileSystem.syncDirectory(directory);
      return segment;
    } catch (IOException | RuntimeException e) {
      segment.close();
      throw e;
    }
  }

  private void recover(long maxCount, DamagePolicy policy) throws IOException {
    checkVersion();
    offsets = SegmentFormat.scanRecords(log, firstIndex);
    long entryCount = Math.max(0, offsetFile.getSize() - FILE_HEADER_BYTES) / Long.BYTES;
    if (policy == DamagePolicy.SKIP) {
      skipDamagedRecords(entryCount);
    }
    offsets.truncate((int) Math.min(maxCount, Integer.MAX_VALUE));
    int count = offsets.getCount();
    if (count < Math.min(entryCount, maxCount)) {
      DamagedLogException damage = new DamagedLogException(logPath, firstIndex + count);
      if (policy == DamagePolicy.FAIL) {
        throw damage;
      }
      Path copy = DisplacedFiles.saveCopy(fileSystem, logPath);
      LOGGER.warn(
          "{}; dropping it and all later records, which {} keeps", damage.getMessage(), copy);
    } else if (count < maxCount && isIntact(count + 1L, findOffsetAfterNextRecord())) {
      // Releases up to 0.2.0 did not sync the entries, so these records may have been synced.
      LOGGER.warn(
          "{} has intact records in its torn tail, which {} keeps",
          logPath,
          DisplacedFiles.saveCopy(fileSystem, logPath));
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

  /** Finds the intact records after damaged ones through their entries, or the damaged length. */
  private void skipDamagedRecords(long entryCount) throws IOException {
    for (long number = offsets.getCount() + 1L;
        number < Math.max(entryCount, offsets.getCount() + 2L);
        number++) {
      long offset = number < entryCount ? readEntry(number) : findOffsetAfterNextRecord();
      if (isIntact(number, offset)) {
        LOGGER.warn(
            "{} is damaged: records {} to {} fail their checksums",
            logPath,
            getNextIndex(),
            firstIndex + number - 1);
        LongStream.range(getNextIndex(), firstIndex + number).forEach(skippedIndexes::add);
        offsets.addDamagedRecords((int) number, offset);
        SegmentFormat.scanFurtherRecords(log, firstIndex, offsets);
        number = offsets.getCount();
      }
    }
  }

  private long readEntry(long recordNumber) throws IOException {
    long position = SegmentFormat.getEntryPosition(recordNumber);
    return ByteBuffer.wrap(offsetFile.readBytes(position, Long.BYTES)).getLong();
  }

  /** Returns where the record after the known ones ends, if its length field is intact. */
  private long findOffsetAfterNextRecord() throws IOException {
    long payloadOffset = offsets.getEndOffset() + SegmentFormat.RECORD_HEADER_BYTES;
    return payloadOffset > log.getSize()
        ? payloadOffset
        : payloadOffset
            + ByteBuffer.wrap(log.readBytes(offsets.getEndOffset(), Integer.BYTES)).getInt();
  }

  private boolean isIntact(long recordNumber, long offset) throws IOException {
    return SegmentFormat.readRecord(log, log.getSize(), offset, firstIndex + recordNumber) != null;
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

  List<Long> listSkippedIndexes() {
    return List.copyOf(skippedIndexes);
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
    offsetFile.sync();
    syncedCount = count;
  }

  @Override
  public void close() throws IOException {
    try (offsetFile) {
      log.close();
    }
  }
}
