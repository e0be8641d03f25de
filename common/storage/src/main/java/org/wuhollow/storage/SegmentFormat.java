package org.wuhollow.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.Checksums;

/** The names and bytes of segment files and offset files; see docs/reference/storage-formats.md. */
final class SegmentFormat {
  static final int FILE_HEADER_BYTES = 8;
  static final int RECORD_HEADER_BYTES = 8;
  static final int MAX_PAYLOAD_BYTES = 256 << 20;
  static final int LOG_MAGIC = 0x57484c47; // "WHLG"
  static final int OFFSETS_MAGIC = 0x57484f46; // "WHOF"
  static final int VERSION = 1;
  static final String LOG_SUFFIX = ".log";
  private static final int NAME_DIGITS = 20;

  private SegmentFormat() {}

  static Path getLogPath(Path directory, long firstIndex) {
    return directory.resolve(formatIndex(firstIndex) + LOG_SUFFIX);
  }

  static Path getOffsetsPath(Path directory, long firstIndex) {
    return directory.resolve(formatIndex(firstIndex) + ".offsets");
  }

  static boolean isLogName(String name) {
    return name.length() == NAME_DIGITS + LOG_SUFFIX.length()
        && name.endsWith(LOG_SUFFIX)
        && name.chars().limit(NAME_DIGITS).allMatch(digit -> digit >= '0' && digit <= '9');
  }

  static long parseFirstIndex(String logName) {
    return Long.parseLong(logName, 0, NAME_DIGITS, 10);
  }

  /** Returns the position in an offset file of the entry for the segment's given record. */
  static long getEntryPosition(long recordNumber) {
    return FILE_HEADER_BYTES + recordNumber * Long.BYTES;
  }

  static ByteBuffer encodeFileHeader(int magic) {
    return ByteBuffer.allocate(FILE_HEADER_BYTES).putInt(magic).putInt(VERSION).flip();
  }

  static ByteBuffer encodeRecordHeader(long index, ByteBuffer payload) {
    return ByteBuffer.allocate(RECORD_HEADER_BYTES)
        .putInt(payload.remaining())
        .putInt(computeChecksum(index, payload))
        .flip();
  }

  /** Returns the payload, or null if no intact record with this index starts at the offset. */
  static byte @Nullable [] readRecord(FileHandle log, long sizeBytes, long offset, long index)
      throws IOException {
    if (offset < FILE_HEADER_BYTES || offset > sizeBytes - RECORD_HEADER_BYTES) {
      return null;
    }
    try {
      ByteBuffer header = ByteBuffer.wrap(log.readBytes(offset, RECORD_HEADER_BYTES));
      int length = header.getInt();
      long payloadOffset = offset + RECORD_HEADER_BYTES;
      if (length < 0 || length > MAX_PAYLOAD_BYTES || length > sizeBytes - payloadOffset) {
        return null;
      }
      byte[] payload = log.readBytes(payloadOffset, length);
      return header.getInt() == computeChecksum(index, ByteBuffer.wrap(payload)) ? payload : null;
    } catch (EOFException e) {
      return null;
    }
  }

  /** Returns the offsets of the intact records at the start of a segment. */
  static RecordOffsets scanRecords(FileHandle log, long firstIndex) throws IOException {
    RecordOffsets offsets = new RecordOffsets();
    scanFurtherRecords(log, firstIndex, offsets);
    return offsets;
  }

  /** Adds the intact records that follow the end of {@code offsets}. */
  static void scanFurtherRecords(FileHandle log, long firstIndex, RecordOffsets offsets)
      throws IOException {
    long sizeBytes = log.getSize();
    byte[] payload;
    while ((payload =
            readRecord(log, sizeBytes, offsets.getEndOffset(), firstIndex + offsets.getCount()))
        != null) {
      offsets.addRecord(payload.length);
    }
  }

  private static int computeChecksum(long index, ByteBuffer payload) {
    return Checksums.computeCrc32c(
        ByteBuffer.allocate(12).putLong(index).putInt(payload.remaining()).flip(),
        payload.duplicate());
  }

  private static String formatIndex(long index) {
    String digits = Long.toString(index);
    return "0".repeat(NAME_DIGITS - digits.length()) + digits;
  }
}
