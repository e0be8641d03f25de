package org.wuhollow.peer.state.runs;

import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.wuhollow.core.codec.Checksums;

/** The constants and checksums of a table file: data blocks, and then lines of 15 integers. */
final class TableFormat {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final ValueLayout.OfInt FILE_INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  static final String FILE_SUFFIX = ".table";
  static final int MAGIC = 0x57485442; // "WHTB"
  static final int VERSION = 1;
  static final int FIRST_BLOCK_OFFSET = 16;

  /** The checksum, and the length with this header. */
  static final int BLOCK_HEADER_BYTES = 8;

  static final int BLOCK_ALIGNMENT = 16;

  /** An index entry is a 12-bit fingerprint above a block's offset in units of the alignment. */
  static final int OFFSET_BITS = 20;

  static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  static final int MAX_BLOCK_OFFSET = OFFSET_MASK * BLOCK_ALIGNMENT;

  /** One cache line: a checksum and the entries. */
  static final int LINE_BYTES = 64;

  static final int LINE_ENTRIES = LINE_BYTES / Integer.BYTES - 1;

  private TableFormat() {}

  static String getFileName(long tableNumber) {
    return tableNumber + FILE_SUFFIX;
  }

  static int alignUp(int offset, int alignment) {
    return (offset + alignment - 1) & -alignment;
  }

  static int getBucket(long hash, int bucketCount) {
    return (int) (((hash >>> Integer.SIZE) * bucketCount) >>> Integer.SIZE);
  }

  /**
   * Returns the checksum of the block or line at {@code start}, which covers all but its first four
   * bytes. It depends on the location too, so that misplaced content counts as damage.
   */
  static int computeChecksum(
      long tableNumber, int fileOffset, byte[] buffer, int start, int length) {
    return Checksums.computeCrc32c(buffer, start + Integer.BYTES, length - Integer.BYTES)
        ^ fileOffset
        ^ ((int) tableNumber * 0x9e3779b9);
  }
}
