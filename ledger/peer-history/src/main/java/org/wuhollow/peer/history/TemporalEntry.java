package org.wuhollow.peer.history;

import java.util.Arrays;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/** A value of a logical key. See {@link StoreKeys}. */
@SuppressWarnings("ArrayRecordComponent")
record TemporalEntry(byte[] logicalKey, long startVersion, byte[] payload) {
  static TemporalEntry decode(byte[] logicalKey, byte[] value) {
    var reader = new ByteReader(value);
    long startVersion = reader.readUvarint();
    return new TemporalEntry(
        logicalKey, startVersion, Arrays.copyOfRange(value, reader.getArrayOffset(), value.length));
  }

  byte[] encodeValue() {
    return new ByteWriter(payload.length + 10)
        .writeUvarint(startVersion)
        .writeRaw(payload)
        .toByteArray();
  }
}
