package org.wuhollow.peer.state.runs;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * What the manifest records about a table file, which holds at least one record.
 *
 * @param blocksEndOffset the aligned end of the last block
 * @param bucketCount the lines of the hash index, which the lines of block offsets follow
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and searched without a wrapper.
record TableMetadata(
    long number, int blocksEndOffset, int blockCount, int bucketCount, byte[] firstKey) {
  /** The bounds keep every offset in the file below 2^31. */
  static TableMetadata decode(ByteReader reader) {
    return new TableMetadata(
        reader.readUvarint(),
        reader.readInt("blocksEndOffset", TableFormat.FIRST_BLOCK_OFFSET + 1, 1 << 30),
        reader.readInt("blockCount", 1, TableFormat.OFFSET_MASK),
        reader.readInt("bucketCount", 1, TableFormat.OFFSET_MASK),
        reader.readBytes().toByteArray());
  }

  void encode(ByteWriter writer) {
    writer.writeUvarint(number).writeUvarint(blocksEndOffset).writeUvarint(blockCount);
    writer.writeUvarint(bucketCount).writeBytes(firstKey);
  }

  int getLineOffset(int lineNumber) {
    return TableFormat.alignUp(blocksEndOffset, TableFormat.LINE_BYTES)
        + lineNumber * TableFormat.LINE_BYTES;
  }

  int getFileBytes() {
    return getLineOffset(bucketCount + Math.ceilDiv(blockCount, TableFormat.LINE_ENTRIES));
  }
}
