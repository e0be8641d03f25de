package org.wuhollow.peer.state.runs;

import java.util.Locale;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.core.codec.MalformedDataException;

/** The constants, row headers and checksums of a table; see docs/reference/storage-formats.md. */
final class TableFormat {
  static final String KEY_FILE_SUFFIX = ".keys";
  static final String VALUE_FILE_SUFFIX = ".values";

  static final int KEY_FILE_MAGIC = 0x5748534b; // "WHSK"
  static final int VALUE_FILE_MAGIC = 0x57485356; // "WHSV"

  /** Fixed, so that the index in the heap stays a small fraction of any client's keys. */
  static final int ROWS_PER_BLOCK = 32;

  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The checksum and the magic number. */
  static final int FILE_HEADER_BYTES = CHECKSUM_BYTES + Integer.BYTES;

  /**
   * The checksum and the number of value groups. The rows follow, and then the value file's offsets
   * of the groups' starts and of the last one's end.
   */
  static final int BLOCK_HEADER_BYTES = CHECKSUM_BYTES + 1;

  /**
   * A block's values are compressed and checksummed in groups of this total. A longer one is alone.
   */
  static final int MAX_GROUP_BYTES = 1536;

  /** Values up to this length, and so all integers, are in the key file. */
  static final int MAX_INLINE_VALUE_BYTES = Long.BYTES;

  static final int MAX_ROWS = 1 << 22;
  static final int MAX_TABLE_BYTES = 1 << 30;

  private static final int SHORT_HEADER_BYTES = 3;

  private TableFormat() {}

  /**
   * Returns a row's header in the upper bytes of a word. The short form is a 0 bit and fields of 6,
   * 5, 5 and 7 bits; the long form is a 1 bit and fields of 10, 10, 18 and 25 bits.
   */
  static long encodeHeader(
      int sharedLength, int suffixLength, int metadataLength, int valueLength) {
    int valueCode = valueLength + 1;
    if (((sharedLength >>> 6) | ((suffixLength | metadataLength) >>> 5) | (valueCode >>> 7)) == 0) {
      return (long)
              ((sharedLength << 17) | (suffixLength << 12) | (metadataLength << 7) | valueCode)
          << 40;
    }
    int keyLength = sharedLength + suffixLength;
    if (((keyLength >>> 10) | (metadataLength >>> 18) | (valueCode >>> 25)) != 0) {
      throw new MalformedDataException(
          String.format(
              Locale.ROOT,
              "a row is too large: %d bytes of key, %d of metadata and %d of value",
              keyLength,
              metadataLength,
              valueLength));
    }
    return Long.MIN_VALUE
        | ((long) sharedLength << 53)
        | ((long) suffixLength << 43)
        | ((long) metadataLength << 25)
        | valueCode;
  }

  /** {@code groupBytes} is the total length of the values in the current group. */
  static boolean startsNewGroup(int groupBytes, int valueLength) {
    return groupBytes > 0 && groupBytes + valueLength > MAX_GROUP_BYTES;
  }

  static int getHeaderLength(long header) {
    return header >= 0 ? SHORT_HEADER_BYTES : Long.BYTES;
  }

  static int getSharedLength(long header) {
    return header >= 0 ? (int) (header >>> 57) : (int) (header >>> 53) & 0x3ff;
  }

  static int getSuffixLength(long header) {
    return header >= 0 ? (int) (header >>> 52) & 0x1f : (int) (header >>> 43) & 0x3ff;
  }

  static int getMetadataLength(long header) {
    return header >= 0 ? (int) (header >>> 47) & 0x1f : (int) (header >>> 25) & 0x3ffff;
  }

  static int getValueLength(long header) {
    return (header >= 0 ? (int) (header >>> 40) & 0x7f : (int) header & 0x1ffffff) - 1;
  }

  /** Returns the bytes that a row takes in its block. */
  static int getRowLength(long header) {
    int valueLength = getValueLength(header);
    return getHeaderLength(header)
        + getSuffixLength(header)
        + getMetadataLength(header)
        + (valueLength > MAX_INLINE_VALUE_BYTES ? 0 : Math.max(0, valueLength));
  }

  /**
   * Returns the checksum of the section at {@code start}, which covers all but its first four
   * bytes. It depends on the location too, so that misplaced content counts as damage.
   */
  static int computeChecksum(
      long tableNumber, int fileOffset, byte[] buffer, int start, int length) {
    return Checksums.computeCrc32c(buffer, start + CHECKSUM_BYTES, length - CHECKSUM_BYTES)
        ^ fileOffset
        ^ ((int) tableNumber * 0x9e3779b9);
  }
}
