package org.wuhollow.peer.state.runs;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.ValueCodec;

/** Writes one table from rows in strictly ascending key order. */
final class TableWriter implements Closeable {
  private final long number;
  private final SectionWriter keyFile;
  private final SectionWriter valueFile;
  private final KeyHasher hasher;
  private final @Nullable BloomFilter filter;
  private final long[] blockHashes = new long[TableFormat.ROWS_PER_BLOCK];
  private final ByteWriter blockIndex = new ByteWriter();
  private final EncodedRow previous = new EncodedRow();
  private final ValueCodec codec = new ValueCodec();
  private final int[] groupOffsets = new int[TableFormat.ROWS_PER_BLOCK + 1];
  private int groupCount;
  private int groupBytes;
  private byte[] firstKey = Cursor.FIRST_KEY;
  private byte[] separator = Cursor.FIRST_KEY;
  private byte[] previousSeparator = Cursor.FIRST_KEY;
  private int rowCount;
  private int blockRowCount;

  /** {@code filter} is null for a table of the base, which is searched last. */
  TableWriter(
      long number,
      SectionWriter keyFile,
      SectionWriter valueFile,
      KeyHasher hasher,
      @Nullable BloomFilter filter) {
    this.number = number;
    this.keyFile = keyFile;
    this.valueFile = valueFile;
    this.hasher = hasher;
    this.filter = filter;
  }

  boolean isFull(int tableBytes) {
    return keyFile.getSizeBytes() + valueFile.getSizeBytes() >= tableBytes
        || rowCount == TableFormat.MAX_ROWS;
  }

  void addRow(EncodedRow row) throws IOException {
    int sharedLength =
        ByteArrays.countSharedBytes(
            previous.key, 0, row.key, 0, Math.min(previous.keyLength, row.keyLength));
    if (blockRowCount == 0) {
      startBlock(row, sharedLength);
      sharedLength = 0;
    }
    int suffixLength = row.keyLength - sharedLength;
    previous.setKey(sharedLength, row.key, sharedLength, suffixLength);
    long header =
        TableFormat.encodeHeader(sharedLength, suffixLength, row.metadataLength, row.valueLength);
    keyFile.appendWord(header, TableFormat.getHeaderLength(header));
    keyFile.appendBytes(row.key, sharedLength, suffixLength);
    keyFile.appendBytes(row.metadataBuffer, row.metadataOffset, row.metadataLength);
    if (row.valueLength > 0) {
      appendValue(row.loadValue(), row.valueOffset, row.valueLength);
    }
    if (filter != null) {
      blockHashes[blockRowCount] = hasher.computeHash(row.key, 0, row.keyLength);
    }
    rowCount++;
    if (++blockRowCount == TableFormat.ROWS_PER_BLOCK) {
      finishBlock();
    }
  }

  /** Writes the filter and the block index. */
  TableMetadata finish(long maxHeight) throws IOException {
    if (blockRowCount > 0) {
      finishBlock();
    }
    int indexOffset = keyFile.getSizeBytes();
    keyFile.appendWord(0, TableFormat.CHECKSUM_BYTES);
    Objects.requireNonNullElseGet(filter, BloomFilter::createFull).writeTo(keyFile);
    keyFile.appendBytes(blockIndex.toByteArray(), 0, blockIndex.size());
    keyFile.finishSection();
    keyFile.writeBuffer();
    valueFile.writeBuffer();
    return new TableMetadata(
        number,
        rowCount,
        indexOffset,
        keyFile.getSizeBytes(),
        valueFile.getSizeBytes(),
        maxHeight,
        firstKey);
  }

  void sync() throws IOException {
    keyFile.sync();
    valueFile.sync();
  }

  @Override
  public void close() throws IOException {
    try (keyFile) {
      valueFile.close();
    }
  }

  private void startBlock(EncodedRow row, int sharedLength) {
    if (rowCount == 0) {
      firstKey = Arrays.copyOf(row.key, row.keyLength);
    } else {
      previousSeparator = separator;
      separator = Arrays.copyOf(row.key, sharedLength + 1);
    }
    groupCount = 0;
    groupOffsets[0] = valueFile.getSizeBytes();
    keyFile.appendWord(0, TableFormat.BLOCK_HEADER_BYTES);
  }

  private void appendValue(byte[] buffer, int offset, int length) throws IOException {
    if (length <= TableFormat.MAX_INLINE_VALUE_BYTES) {
      keyFile.appendBytes(buffer, offset, length);
      return;
    }
    if (TableFormat.startsNewGroup(groupBytes, length)) {
      finishGroup();
    }
    if (groupBytes == 0) {
      valueFile.appendWord(0, TableFormat.CHECKSUM_BYTES);
      codec.reset();
    }
    valueFile.appendValue(codec, buffer, offset, length);
    groupBytes += length;
  }

  private void finishGroup() throws IOException {
    if (groupBytes > 0) {
      valueFile.finishSection();
      groupOffsets[++groupCount] = valueFile.getSizeBytes();
      groupBytes = 0;
    }
  }

  private void finishBlock() throws IOException {
    finishGroup();
    keyFile.setSectionByte(TableFormat.CHECKSUM_BYTES, groupCount);
    for (int i = 0; i <= groupCount; i++) {
      keyFile.appendWord((long) groupOffsets[i] << Integer.SIZE, Integer.BYTES);
    }
    BlockIndex.encodeBlock(blockIndex, previousSeparator, separator, keyFile.getSectionBytes());
    keyFile.finishSection();
    if (filter != null) {
      filter.addHashes(blockHashes, blockRowCount);
    }
    blockRowCount = 0;
  }
}
