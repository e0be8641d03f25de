package org.wuhollow.peer.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import org.rocksdb.WriteBatch;
import org.wuhollow.core.codec.ByteWriter;

/**
 * Encodes records of a {@link WriteBatch}, whose own methods take a native call and two copies for
 * each. This is the format of RocksDB's write-ahead log, which its releases keep.
 *
 * <pre>
 * batch  := fixed64 sequence_number, fixed32 record_count, record*
 * record := byte type, bytes key, [bytes value, for PUT]
 * </pre>
 */
final class WriteBatchEncoder {
  static final byte DELETE = 0;
  static final byte PUT = 1;
  static final byte SINGLE_DELETE = 7;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final ByteWriter records;
  private int recordCount;

  WriteBatchEncoder(int initialCapacity) {
    records = new ByteWriter(initialCapacity);
  }

  /** The caller writes the key, and any value, to the result. */
  ByteWriter startRecord(byte type, int keyLength) {
    recordCount++;
    return records.writeByte(type).writeUvarint(keyLength);
  }

  static WriteBatch joinParts(Collection<WriteBatchEncoder> parts) {
    ByteBuffer batch =
        ByteBuffer.allocate(
                HEADER_BYTES + parts.stream().mapToInt(part -> part.records.size()).sum())
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(0)
            .putInt(parts.stream().mapToInt(part -> part.recordCount).sum());
    parts.forEach(part -> batch.put(part.records.asByteBuffer()));
    return new WriteBatch(batch.array());
  }
}
