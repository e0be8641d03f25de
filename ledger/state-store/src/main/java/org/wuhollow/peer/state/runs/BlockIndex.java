package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.peer.state.ByteArrays;

/**
 * Finds the only block of a table that can hold a key, with 17 bytes of heap per block.
 *
 * <p>A block's separator is the shortest prefix of its first key that is above all earlier keys.
 * Consecutive separators that differ only in their last 8 bytes form a partition, and each is
 * stored as those bytes, its head. A search compares whole keys to find the partition, and then
 * integers: first a sample of every 16th head, and then 16 neighbors.
 */
final class BlockIndex {
  private static final int BLOCKS_PER_SAMPLE = 16;

  /** The state of a search, whose steps a batch interleaves with those of other searches. */
  static final class Search {
    private long head;
    private int block;
    private int endBlock;
    private int sample;
    private int sampleCount;

    int getBlock() {
      return block;
    }
  }

  /** Per block its head, and then its start offset above its end offset. */
  private final long[] entries;

  private final long[] sampledHeads;
  private final BoundaryKeys firstSeparators;
  private final int[] prefixLengths;

  /** Has one more element than there are partitions. */
  private final int[] firstBlocks;

  private BlockIndex(byte[][] separators, int[] blockOffsets) {
    entries = new long[2 * separators.length];
    int[] starts = new int[separators.length + 1];
    int[] lengths = new int[separators.length];
    int count = 0;
    for (int start = 0; start < separators.length; start = starts[++count]) {
      int end = findPartitionEnd(separators, start);
      int prefixLength = countSharedBytes(separators[start], separators[end - 1]);
      for (int i = start; i < end; i++) {
        entries[2 * i + 1] = ((long) blockOffsets[i] << Integer.SIZE) | blockOffsets[i + 1];
        entries[2 * i] =
            ByteArrays.readPaddedLong(
                separators[i], prefixLength, separators[i].length - prefixLength);
      }
      lengths[count] = prefixLength;
      starts[count + 1] = end;
    }
    sampledHeads = new long[Math.ceilDiv(separators.length, BLOCKS_PER_SAMPLE)];
    Arrays.setAll(sampledHeads, sample -> entries[2 * BLOCKS_PER_SAMPLE * sample]);
    prefixLengths = Arrays.copyOf(lengths, count);
    firstBlocks = Arrays.copyOf(starts, count + 1);
    firstSeparators =
        new BoundaryKeys(
            Arrays.stream(starts, 0, count)
                .mapToObj(start -> separators[start])
                .toArray(byte[][]::new));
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
    return entries.length / 2;
  }

  int getStartOffset(int block) {
    return (int) (entries[2 * block + 1] >>> Integer.SIZE);
  }

  int getEndOffset(int block) {
    return (int) entries[2 * block + 1];
  }

  int findBlock(byte[] key) {
    var search = new Search();
    startSearch(search, key, 0, key.length);
    while (search.sampleCount > 1) {
      halveSamples(search);
    }
    Prefetch.keepLoads(touchEntries(search));
    finishSearch(search);
    return search.block;
  }

  /** Narrows a search to a partition. The next three methods continue it, in their order. */
  void startSearch(Search search, byte[] key, int offset, int length) {
    int partition = firstSeparators.findFloorIndex(key, offset, length);
    search.head = computeHead(partition, key, offset, length);
    search.block = firstBlocks[partition];
    search.endBlock = firstBlocks[partition + 1];
    search.sample = search.block / BLOCKS_PER_SAMPLE;
    search.sampleCount = Math.ceilDiv(search.endBlock, BLOCKS_PER_SAMPLE) - search.sample;
  }

  /** Returns the number of samples that remain. At 1, a call changes nothing. */
  int halveSamples(Search search) {
    int distance = search.sampleCount >>> 1;
    search.sample += selectStep(distance, search.head, sampledHeads[search.sample + distance]);
    search.sampleCount -= distance;
    return search.sampleCount;
  }

  /** Narrows a search to its sample's blocks, and loads their entries' cache lines. */
  int touchEntries(Search search) {
    search.block = Math.max(search.block, BLOCKS_PER_SAMPLE * search.sample);
    search.endBlock = Math.min(search.endBlock, BLOCKS_PER_SAMPLE * (search.sample + 1));
    int first = 2 * search.block;
    int span = 2 * (search.endBlock - search.block) - 1;
    return (int)
        (entries[first]
            + entries[first + span / 4]
            + entries[first + span / 2]
            + entries[first + span - span / 4]
            + entries[first + span]);
  }

  void finishSearch(Search search) {
    for (int count = search.endBlock - search.block; count > 1; count -= count >>> 1) {
      search.block +=
          selectStep(count >>> 1, search.head, entries[2 * (search.block + (count >>> 1))]);
    }
  }

  /** A key of the partition that lacks its prefix is above all of its separators. */
  private long computeHead(int partition, byte[] key, int offset, int length) {
    int prefixLength = prefixLengths[partition];
    int sharedLength =
        ByteArrays.countSharedBytes(
            key, offset, firstSeparators.getKey(partition), 0, Math.min(length, prefixLength));
    return sharedLength < prefixLength
        ? -1
        : ByteArrays.readPaddedLong(key, offset + prefixLength, length - prefixLength);
  }

  /**
   * Returns 0 if {@code head} is below {@code other}, and else {@code distance}, without a branch.
   */
  private static int selectStep(int distance, long head, long other) {
    return distance & ~BoundaryKeys.computeBorrow(head, other);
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
