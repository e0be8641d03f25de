package org.wuhollow.audit.state;

import static org.wuhollow.audit.format.BadDataException.require;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Decoder;

/** Reads the rows of one table of a peer's state store, deletions included. */
final class TableCursor implements RowCursor {
  private static final int ROWS_PER_BLOCK = 32;
  private static final int MAX_INLINE_VALUE_BYTES = 8;

  /** The bits of the shared, suffix, metadata and value lengths in a row's header. */
  private static final List<Integer> SHORT_HEADER_BITS = List.of(6, 5, 5, 7);

  private static final List<Integer> LONG_HEADER_BITS = List.of(10, 10, 18, 25);

  /** A table as the store's manifest describes it. */
  @SuppressWarnings("ArrayRecordComponent")
  record Table(
      TableFile keys,
      TableFile values,
      int rowCount,
      int indexOffset,
      int keyFileBytes,
      byte[] firstKey) {}

  private final Table table;
  private final byte @Nullable [] endKey;
  private final Decoder blockIndex;
  private final CompressedRows compressedRows = new CompressedRows();
  private int rowIndex;
  private int nextBlockOffset = TableFile.HEADER_BYTES;
  private Decoder block = new Decoder(new byte[0]);
  private Decoder valueGroup = new Decoder(new byte[0]);
  private IntBuffer groupOffsets = IntBuffer.allocate(0);

  /** {@code endKey} is the first key of the run's next table, or null. */
  TableCursor(Table table, byte @Nullable [] endKey) {
    this.table = table;
    this.endKey = endKey;
    table.keys().readSection(0, TableFile.HEADER_BYTES);
    table.values().readSection(0, TableFile.HEADER_BYTES);
    blockIndex = new Decoder(table.keys().readSection(table.indexOffset(), table.keyFileBytes()));
    blockIndex.readList(filter -> filter.readRaw(Long.BYTES));
  }

  @Override
  public @Nullable StateRow readRow() {
    if (rowIndex == table.rowCount()) {
      return null;
    }
    if (rowIndex++ % ROWS_PER_BLOCK == 0) {
      readBlock();
    }
    int[] lengths = readRowHeader();
    byte[] key = compressedRows.readKey(block, lengths[0], lengths[1]);
    // A cursor that starts at a later table relies on these bounds, as the peer's look-ups do.
    require(
        rowIndex > 1 || Arrays.equals(key, table.firstKey()),
        "a table does not start with the manifest's first_key");
    require(
        endKey == null || Arrays.compareUnsigned(key, endKey) < 0,
        "the keys of two tables overlap");
    byte[] metadata = block.readRaw(lengths[2]);
    return CompressedRows.createRow(
        key, metadata, lengths[3] == 0 ? null : readValue(lengths[3] - 1));
  }

  private void readBlock() {
    // The block's separator precedes its length.
    blockIndex.readUvarint();
    blockIndex.skipBytes();
    int startOffset = nextBlockOffset;
    nextBlockOffset += blockIndex.readInt();
    byte[] bytes = table.keys().readSection(startOffset, nextBlockOffset);
    block = new Decoder(bytes);
    int offsetBytes = (block.readByte() + 1) * Integer.BYTES;
    require(offsetBytes <= bytes.length, "a block is shorter than its group offsets");
    groupOffsets = ByteBuffer.wrap(bytes, bytes.length - offsetBytes, offsetBytes).asIntBuffer();
  }

  private int[] readRowHeader() {
    long header = block.readByte();
    boolean isShort = header < 0x80;
    for (int index = 1; index < (isShort ? 3 : Long.BYTES); index++) {
      header = (header << Byte.SIZE) | block.readByte();
    }
    List<Integer> bitCounts = isShort ? SHORT_HEADER_BITS : LONG_HEADER_BITS;
    int[] lengths = new int[bitCounts.size()];
    for (int index = lengths.length - 1; index >= 0; index--) {
      lengths[index] = (int) header & ((1 << bitCounts.get(index)) - 1);
      header >>>= bitCounts.get(index);
    }
    return lengths;
  }

  private byte[] readValue(int length) {
    if (length <= MAX_INLINE_VALUE_BYTES) {
      return block.readRaw(length);
    }
    if (!valueGroup.hasRemaining()) {
      require(groupOffsets.remaining() >= 2, "a block has too few value groups");
      int startOffset = groupOffsets.get();
      valueGroup =
          new Decoder(
              table.values().readSection(startOffset, groupOffsets.get(groupOffsets.position())));
      compressedRows.startValueGroup();
    }
    return compressedRows.readValue(valueGroup, length);
  }
}
