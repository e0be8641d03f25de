package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.peer.state.ByteArrays;

/**
 * Finds the only block of a table that can hold a key, with 12 bytes of heap per block.
 *
 * <p>A block's separator is the shortest prefix of its first key that is above all earlier keys.
 * Consecutive separators that differ only in their last 8 bytes form a partition, and each is
 * stored as those bytes, its head. A search compares whole keys to find the partition, and then
 * integers.
 */
final class BlockIndex {
  /** Has one more element than there are blocks. */
  private final int[] blockOffsets;

  private final long[] heads;
  private final byte[][] firstSeparators;
  private final int[] prefixLengths;

  /** Has one more element than there are partitions. */
  private final int[] firstBlocks;

  private BlockIndex(byte[][] separators, int[] blockOffsets) {
    this.blockOffsets = blockOffsets;
    heads = new long[separators.length];
    int[] starts = new int[separators.length + 1];
    int[] lengths = new int[separators.length];
    int count = 0;
    for (int start = 0; start < separators.length; start = starts[++count]) {
      int end = findPartitionEnd(separators, start);
      int prefixLength = countSharedBytes(separators[start], separators[end - 1]);
      for (int i = start; i < end; i++) {
        heads[i] =
            ByteArrays.readPaddedLong(
                separators[i], prefixLength, separators[i].length - prefixLength);
      }
      lengths[count] = prefixLength;
      starts[count + 1] = end;
    }
    prefixLengths = Arrays.copyOf(lengths, count);
    firstBlocks = Arrays.copyOf(starts, count + 1);
    firstSeparators = new byte[count][];
    Arrays.setAll(firstSeparators, partition -> separators[starts[partition]].clone());
  }

  /** Reads, per block, its prefix-compressed separator and its length. */
  static BlockIndex decode(ByteReader reader, TableMetadata table) {
    byte[][] separators = new byte[Math.ceilDiv(table.rowCount(), TableFormat.ROWS_PER_BLOCK)][];
    int[] offsets = new int[separators.length + 1];
    offsets[0] = TableFormat.FILE_HEADER_BYTES;
    byte[] separator = Cursor.FIRST_KEY;
    for (int i = 0; i < separators.length; i++) {
      int sharedLength = reader.readInt("shared length", 0, separator.length);
      int suffixLength = reader.readCount();
      separator = Arrays.copyOf(separator, sharedLength + suffixLength);
      reader.readRaw(separator, sharedLength, suffixLength);
      separators[i] = separator;
      int maxLength = table.indexOffset() - offsets[i];
      offsets[i + 1] =
          offsets[i] + reader.readInt("block length", TableFormat.BLOCK_HEADER_BYTES, maxLength);
    }
    return new BlockIndex(separators, offsets);
  }

  static void encodeBlock(
      ByteWriter writer, byte[] previousSeparator, byte[] separator, int blockLength) {
    int sharedLength = countSharedBytes(previousSeparator, separator);
    int suffixLength = separator.length - sharedLength;
    writer.writeUvarint(sharedLength).writeUvarint(suffixLength);
    writer.writeRaw(separator, sharedLength, suffixLength).writeUvarint(blockLength);
  }

  int getBlockCount() {
    return heads.length;
  }

  /** Also accepts the block count, for the end of the last block. */
  int getBlockOffset(int block) {
    return blockOffsets[block];
  }

  int findBlock(byte[] key) {
    int partition = findPartition(key, 0, key.length);
    long head = computeHead(partition, key, 0, key.length);
    int block = getFirstBlock(partition);
    for (int count = getFirstBlock(partition + 1) - block; count > 1; count -= count >>> 1) {
      block = stepSearch(block, count >>> 1, head);
    }
    return block;
  }

  int findPartition(byte[] key, int offset, int length) {
    return ByteArrays.findFloorIndex(firstSeparators, key, offset, length);
  }

  int getFirstBlock(int partition) {
    return firstBlocks[partition];
  }

  /** A key of the partition that lacks its prefix is above all of its separators. */
  long computeHead(int partition, byte[] key, int offset, int length) {
    int prefixLength = prefixLengths[partition];
    int sharedLength =
        ByteArrays.countSharedBytes(
            key, offset, firstSeparators[partition], 0, Math.min(length, prefixLength));
    return sharedLength < prefixLength
        ? -1
        : ByteArrays.readPaddedLong(key, offset + prefixLength, length - prefixLength);
  }

  /**
   * Returns {@code block + distance} unless that block's head is above {@code head}, and otherwise
   * {@code block}. It has no branch, so the steps of several searches overlap their cache misses.
   */
  int stepSearch(int block, int distance, long head) {
    long other = heads[block + distance];
    long borrow = (~head & other) | (~(head ^ other) & (head - other));
    return block + (distance & ~(int) (borrow >> (Long.SIZE - 1)));
  }

  private static int findPartitionEnd(byte[][] separators, int start) {
    int maxLength = separators[start].length;
    for (int end = start + 1; end < separators.length; end++) {
      byte[] separator = separators[end];
      maxLength = Math.max(maxLength, separator.length);
      // A head cannot tell a final zero byte from padding.
      if (maxLength > countSharedBytes(separators[start], separator) + Long.BYTES
          || separator.length == 0
          || separator[separator.length - 1] == 0) {
        return end;
      }
    }
    return separators.length;
  }

  private static int countSharedBytes(byte[] left, byte[] right) {
    return ByteArrays.countSharedBytes(left, 0, right, 0, Math.min(left.length, right.length));
  }
}
