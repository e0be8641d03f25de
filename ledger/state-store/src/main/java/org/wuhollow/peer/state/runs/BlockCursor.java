package org.wuhollow.peer.state.runs;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.ValueCodec;

/** Reads the rows of one block at a time, and their values on demand. */
class BlockCursor extends Cursor {
  private static final int MAX_TOUCHED_GROUP_BYTES = 256;

  private @Nullable MappedFile valueFile;
  private int groupCount;
  private int rowsEnd;
  private int position;

  /** The group of the last value passed, and the total length of its values so far. */
  private int groupIndex;

  private int groupBytes;

  /** The offset of that group's first row. */
  private int groupRowOffset;

  /** Created for the first value, since many cursors read none. */
  private @Nullable GroupDecoder decoder;

  BlockCursor() {}

  /** The caller resets {@code sharedDecoder} after each value that it loads. */
  BlockCursor(GroupDecoder sharedDecoder) {
    decoder = sharedDecoder;
  }

  /** Moves before the first row of a block. */
  final void openBlock(Table table, int block) {
    BlockIndex index = table.getIndex().blocks();
    readBlock(table.getKeyFile(), index.getStartOffset(block), index.getEndOffset(block));
    valueFile = table.getValueFile();
    if (decoder != null) {
      decoder.loadedGroupIndex = -1;
    }
  }

  @Override
  boolean advance() {
    if (position == rowsEnd) {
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
  final boolean moveToKey(byte[] target, int offset, int length) {
    int rowOffset = findRowOffset(target, offset, length);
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
    if (decoder == null) {
      decoder = new GroupDecoder();
    }
    valueOffset = 0;
    return decoder.decodeCurrentValue(this);
  }

  /** Loads the first cache lines of the current row's value group, and returns a sum of bytes. */
  final int touchValue() {
    if (valueLength <= TableFormat.MAX_INLINE_VALUE_BYTES) {
      return 0;
    }
    MappedFile file = Objects.requireNonNull(valueFile);
    int offset = getGroupOffset(groupIndex);
    int length = getGroupOffset(groupIndex + 1) - offset;
    file.checkBounds(offset, length);
    int span = Math.min(length, MAX_TOUCHED_GROUP_BYTES) - 1;
    return file.peekByte(offset)
        + file.peekByte(offset + span / 4)
        + file.peekByte(offset + span / 2)
        + file.peekByte(offset + span - span / 4)
        + file.peekByte(offset + span);
  }

  /** Called before a group is read. */
  void prepareRead(MappedFile file, int offset, int length) {}

  private void readBlock(MappedFile keyFile, int startOffset, int endOffset) {
    int blockLength = endOffset - startOffset;
    // A row's header is read as a whole word.
    if (blockLength + Long.BYTES > metadataBuffer.length) {
      metadataBuffer = new byte[Math.max(blockLength + Long.BYTES, 2 * metadataBuffer.length)];
    }
    keyFile.readSection(startOffset, blockLength, metadataBuffer);
    position = TableFormat.BLOCK_HEADER_BYTES;
    groupCount = metadataBuffer[TableFormat.CHECKSUM_BYTES] & 0xff;
    rowsEnd = blockLength - Integer.BYTES * (groupCount + 1);
    requireIntact(position < rowsEnd);
    groupIndex = 0;
    groupBytes = 0;
    groupRowOffset = position;
  }

  private int getGroupOffset(int index) {
    requireIntact(index <= groupCount);
    return ByteArrays.readInt(metadataBuffer, rowsEnd + Integer.BYTES * index);
  }

  /** Passes the row at {@code position}, and returns its header. */
  private long readRow() {
    int rowOffset = position;
    long header = ByteArrays.readLong(metadataBuffer, position);
    metadataOffset =
        position + TableFormat.getHeaderLength(header) + TableFormat.getSuffixLength(header);
    metadataLength = TableFormat.getMetadataLength(header);
    valueLength = TableFormat.getValueLength(header);
    position += TableFormat.getRowLength(header);
    requireIntact(position <= rowsEnd);
    if (valueLength > TableFormat.MAX_INLINE_VALUE_BYTES) {
      if (TableFormat.startsNewGroup(groupBytes, valueLength)) {
        groupIndex++;
        groupRowOffset = rowOffset;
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
    for (int rowOffset = TableFormat.BLOCK_HEADER_BYTES; rowOffset < rowsEnd; ) {
      long header = ByteArrays.readLong(block, rowOffset);
      int nextOffset = rowOffset + TableFormat.getRowLength(header);
      int sharedLength = TableFormat.getSharedLength(header);
      // A row that shares more with its predecessor differs from the target where that one did.
      if (sharedLength <= matchedLength) {
        if (sharedLength < matchedLength) {
          return -1;
        }
        requireIntact(nextOffset <= rowsEnd);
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

  /** Decodes a group's values in order, up to that of a cursor's current row. */
  static final class GroupDecoder {
    private static final int MAX_RETAINED_BYTES = 4 * TableFormat.MAX_GROUP_BYTES;

    private final ValueCodec codec = new ValueCodec();
    private int loadedGroupIndex = -1;
    private byte[] group = FIRST_KEY;
    private int groupLength;
    private int groupPosition;
    private int nextRowOffset;
    private byte[] value = FIRST_KEY;

    /** Forgets the group, and releases the buffers of a large value. */
    void reset() {
      loadedGroupIndex = -1;
      if (value.length > MAX_RETAINED_BYTES) {
        group = FIRST_KEY;
        value = FIRST_KEY;
      }
    }

    private byte[] decodeCurrentValue(BlockCursor row) {
      if (loadedGroupIndex != row.groupIndex) {
        readGroup(row, Objects.requireNonNull(row.valueFile));
      }
      while (nextRowOffset < row.position) {
        long header = ByteArrays.readLong(row.metadataBuffer, nextRowOffset);
        nextRowOffset += TableFormat.getRowLength(header);
        int length = TableFormat.getValueLength(header);
        if (length > TableFormat.MAX_INLINE_VALUE_BYTES) {
          decodeValue(length);
        }
      }
      return value;
    }

    private void decodeValue(int length) {
      if (length + ValueCodec.PADDING_BYTES > value.length) {
        value = new byte[2 * (length + ValueCodec.PADDING_BYTES)];
      }
      try {
        groupPosition = codec.decodeValue(group, groupPosition, groupLength, value, length);
      } catch (MalformedDataException e) {
        throw new StateDamagedException("a state table holds a malformed value", e);
      }
    }

    private void readGroup(BlockCursor row, MappedFile file) {
      int offset = row.getGroupOffset(row.groupIndex);
      groupLength = row.getGroupOffset(row.groupIndex + 1) - offset;
      file.checkBounds(offset, groupLength);
      if (groupLength > group.length) {
        group = new byte[Math.max(groupLength, 2 * group.length)];
      }
      row.prepareRead(file, offset, groupLength);
      file.readSection(offset, groupLength, group);
      codec.reset();
      groupPosition = TableFormat.CHECKSUM_BYTES;
      nextRowOffset = row.groupRowOffset;
      loadedGroupIndex = row.groupIndex;
    }
  }
}
