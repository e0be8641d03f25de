package org.wuhollow.audit.log;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.protocol.StoredBlock;

/** Reads the records of a block log in order, and checks their checksums. */
public final class BlockReader implements AutoCloseable {
  private static final byte[] FILE_HEADER = {'W', 'H', 'L', 'G', 0, 0, 0, 1};
  private static final int MAX_RECORD_BYTES = 256 << 20;
  private static final int BUFFER_BYTES = 1 << 18;

  private final BlockLog log;
  private final long startHeight;
  private long nextHeight;
  private InputStream segment = InputStream.nullInputStream();
  private int nextSegmentIndex;

  /** Records from this height on were not yet synced, so damage there is a torn tail. */
  private long firstUnsyncedHeight = Long.MAX_VALUE;

  public BlockReader(BlockLog log, long startHeight) {
    this.log = log;
    this.startHeight = startHeight;
    int index = Collections.binarySearch(log.segmentHeights(), startHeight);
    nextSegmentIndex = index >= 0 ? index : -index - 2;
    nextHeight = log.segmentHeights().get(nextSegmentIndex);
  }

  /** Returns the height that is read next, which after a failure is the damaged one. */
  public long getNextHeight() {
    return nextHeight;
  }

  /**
   * Returns the next block, or null at the end of the log or at a torn tail.
   *
   * @throws BadDataException if a synced record is damaged or missing
   */
  public @Nullable StoredBlock readBlock() throws IOException {
    return readNext(BlockReader::parseBlock);
  }

  /** Like {@link #readBlock}, for a log whose records {@code parser} decodes. */
  public <T> @Nullable T readNext(Function<byte[], T> parser) throws IOException {
    while (nextHeight <= log.lastHeight()) {
      if (nextSegmentIndex < log.segmentHeights().size()
          && log.segmentHeights().get(nextSegmentIndex) == nextHeight) {
        openNextSegment();
      }
      byte[] record = readRecord();
      if (record == null) {
        require(
            nextHeight >= firstUnsyncedHeight,
            "its record in " + log.directory() + " is missing or fails its checksum");
        return null;
      }
      T block = nextHeight >= startHeight ? parser.apply(record) : null;
      nextHeight++;
      if (block != null) {
        return block;
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    segment.close();
  }

  private void openNextSegment() throws IOException {
    require(segment.read() < 0, "bytes follow the last record of the segment before it");
    segment.close();
    if (++nextSegmentIndex == log.segmentHeights().size() && !log.isSealed()) {
      OptionalLong syncedCount = BlockLog.countSyncedRecords(log.directory(), nextHeight);
      firstUnsyncedHeight =
          syncedCount.isPresent() ? nextHeight + syncedCount.getAsLong() : Long.MAX_VALUE;
    }
    Path path = BlockLog.getSegmentPath(log.directory(), nextHeight);
    InputStream file;
    try {
      file = Files.newInputStream(path);
    } catch (NoSuchFileException e) {
      file = Files.newInputStream(BlockLog.getSegmentPath(log.archiveDirectory(), nextHeight));
    }
    segment = new BufferedInputStream(file, BUFFER_BYTES);
    require(
        Arrays.equals(segment.readNBytes(FILE_HEADER.length), FILE_HEADER),
        path + " is not a log segment of version 1");
  }

  /** Returns null if no intact record follows. */
  private byte @Nullable [] readRecord() throws IOException {
    ByteBuffer header = ByteBuffer.wrap(segment.readNBytes(BlockLog.RECORD_HEADER_BYTES));
    int length = header.remaining() == BlockLog.RECORD_HEADER_BYTES ? header.getInt() : -1;
    if (length < 0 || length > MAX_RECORD_BYTES) {
      return null;
    }
    byte[] payload = segment.readNBytes(length);
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(nextHeight).putInt(length).flip());
    checksum.update(payload);
    return payload.length == length && (int) checksum.getValue() == header.getInt()
        ? payload
        : null;
  }

  private static StoredBlock parseBlock(byte[] record) {
    try {
      StoredBlock stored = StoredBlock.parseFrom(record);
      // A changed tag would otherwise hide a field, such as a surplus signature, from every check.
      boolean hasUnknownField =
          Stream.of(stored, stored.getBlock(), stored.getBlock().getSignedHeader())
              .anyMatch(message -> !message.getUnknownFields().asMap().isEmpty());
      require(!hasUnknownField, "its record has an unknown field");
      return stored;
    } catch (InvalidProtocolBufferException e) {
      throw new BadDataException("its record is not a StoredBlock: " + e.getMessage());
    }
  }
}
