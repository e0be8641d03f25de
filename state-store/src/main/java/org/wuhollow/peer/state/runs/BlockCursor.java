package org.wuhollow.peer.state.runs;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.StateDamagedException;

/** Reads the rows of one block at a time, and their values on demand. */
class BlockCursor extends Cursor {
  private @Nullable MappedFile valueFile;
  private int blockLength;
  private int position;

  /**
   * The file offset of the group with the last value passed, and its bytes up to that value's end.
   */
  private int groupOffset;

  private int groupBytes;
  private byte[] groupBuffer = FIRST_KEY;
  private int loadedGroupOffset;

  /** Moves before the first row of a block. */
  final void openBlock(Table table, int block) {
    BlockIndex index = table.getIndex().blocks();
    readBlock(table.getKeyFile(), index.getBlockOffset(block), index.getBlockOffset(block + 1));
    valueFile = table.getValueFile();
    groupOffset = ByteArrays.readInt(metadataBuffer, TableFormat.CHECKSUM_BYTES);
    requireIntact(groupOffset >= 0);
    groupBytes = 0;
    loadedGroupOffset = -1;
  }

  @Override
  boolean advance() {
    if (position == blockLength) {
      return false;
    }
    long header = readRow();
    int sharedLength = TableFormat.getSharedLength(header);
    int suffixLength = TableFormat.getSuffixLength(header);
    requireIntact(sharedLength <= keyLength);
    setKey(sharedLength, metadataBuffer, metadataOffset - suffixLength, suffixLength);
    return true;
  }

  /** Moves to the row of {@code target} in a block just opened, without setting the key. */
  final boolean moveToKey(byte[] target) {
    int rowOffset = findRowOffset(target, 0, target.length);
    while (position <= rowOffset) {
      readRow();
    }
    return rowOffset >= 0;
  }

  /** Moves to a key's row in the block between two offsets. Only an inline value can be loaded. */
  final boolean probeBlock(
      MappedFile keyFile, int startOffset, int endOffset, byte[] target, int offset, int length) {
    readBlock(keyFile, startOffset, endOffset);
    position = findRowOffset(target, offset, length);
    if (position < 0) {
      return false;
    }
    readRow();
    return true;
  }

  @Override
  public final byte[] loadValue() {
    if (valueLength <= TableFormat.MAX_INLINE_VALUE_BYTES) {
      return super.loadValue();
    }
    if (loadedGroupOffset != groupOffset) {
      readGroup(Objects.requireNonNull(valueFile), groupOffset);
    }
    requireIntact(TableFormat.GROUP_HEADER_BYTES + groupBytes <= groupBuffer.length);
    valueOffset = TableFormat.GROUP_HEADER_BYTES + groupBytes - valueLength;
    return groupBuffer;
  }

  void readGroup(MappedFile file, int offset) {
    file.checkBounds(offset, TableFormat.GROUP_HEADER_BYTES + groupBytes);
    // A damaged length byte selects other bytes, whose checksum then differs.
    int length =
        TableFormat.GROUP_HEADER_BYTES
            + Math.max(groupBytes, file.peekByte(offset + TableFormat.CHECKSUM_BYTES));
    if (length > groupBuffer.length) {
      groupBuffer = new byte[Math.max(length, 2 * groupBuffer.length)];
    }
    file.readSection(offset, length, groupBuffer);
    loadedGroupOffset = offset;
  }

  private void readBlock(MappedFile keyFile, int startOffset, int endOffset) {
    blockLength = endOffset - startOffset;
    // A row's header is read as a whole word.
    if (blockLength + Long.BYTES > metadataBuffer.length) {
      metadataBuffer = new byte[Math.max(blockLength + Long.BYTES, 2 * metadataBuffer.length)];
    }
    keyFile.readSection(startOffset, blockLength, metadataBuffer);
    position = TableFormat.BLOCK_HEADER_BYTES;
  }

  /** Passes the row at {@code position}, and returns its header. */
  private long readRow() {
    long header = ByteArrays.readLong(metadataBuffer, position);
    metadataOffset =
        position + TableFormat.getHeaderLength(header) + TableFormat.getSuffixLength(header);
    metadataLength = TableFormat.getMetadataLength(header);
    valueLength = TableFormat.getValueLength(header);
    position += TableFormat.getRowLength(header);
    requireIntact(position <= blockLength);
    if (valueLength > TableFormat.MAX_INLINE_VALUE_BYTES) {
      if (groupBytes > 0 && groupBytes + valueLength > TableFormat.MAX_GROUP_BYTES) {
        groupOffset += TableFormat.GROUP_HEADER_BYTES + groupBytes;
        groupBytes = 0;
      }
      groupBytes += valueLength;
    }
    return header;
  }

  /** Searches the block without rebuilding its keys. Returns -1 if the key has no row. */
  private int findRowOffset(byte[] target, int offset, int length) {
    byte[] block = metadataBuffer;
    int matchedLength = 0;
    for (int rowOffset = TableFormat.BLOCK_HEADER_BYTES; rowOffset < blockLength; ) {
      long header = ByteArrays.readLong(block, rowOffset);
      int nextOffset = rowOffset + TableFormat.getRowLength(header);
      int sharedLength = TableFormat.getSharedLength(header);
      // A row that shares more with its predecessor differs from the target where that one did.
      if (sharedLength <= matchedLength) {
        if (sharedLength < matchedLength) {
          return -1;
        }
        requireIntact(nextOffset <= blockLength);
        int suffixLength = TableFormat.getSuffixLength(header);
        matchedLength +=
            ByteArrays.countSharedBytes(
                block,
                rowOffset + TableFormat.getHeaderLength(header),
                target,
                offset + matchedLength,
                Math.min(suffixLength, length - matchedLength));
        if (matchedLength == length) {
          return sharedLength + suffixLength == length ? rowOffset : -1;
        }
      }
      rowOffset = nextOffset;
    }
    return -1;
  }

  private static void requireIntact(boolean condition) {
    if (!condition) {
      throw new StateDamagedException("a state table holds a malformed block", null);
    }
  }
}
