package org.wuhollow.peer.state.runs;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * What the manifest records about a table, which holds at least one row.
 *
 * @param indexOffset where the key file's blocks end, and its filter and block index begin
 * @param maxHeight no row's version is above this height
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and searched without a wrapper.
record TableMetadata(
    long number,
    int rowCount,
    int indexOffset,
    int keyFileBytes,
    int valueFileBytes,
    long maxHeight,
    byte[] firstKey) {
  static TableMetadata decode(ByteReader reader) {
    return new TableMetadata(
        reader.readUvarint(),
        reader.readInt("rowCount", 1, TableFormat.MAX_ROWS),
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        reader.readUvarint(),
        reader.readBytes().toByteArray());
  }

  void encode(ByteWriter writer) {
    writer.writeUvarint(number).writeUvarint(rowCount).writeUvarint(indexOffset);
    writer.writeUvarint(keyFileBytes).writeUvarint(valueFileBytes).writeUvarint(maxHeight);
    writer.writeBytes(firstKey);
  }

  long getSizeBytes() {
    return (long) keyFileBytes + valueFileBytes;
  }
}
