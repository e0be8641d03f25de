package org.wuhollow.peer.state;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;

/** The bytes that the state store gives to RocksDB. */
final class RocksEncoding {
  /** No state key is empty, and every scan starts above the empty key. */
  static final byte[] SAVEPOINT_KEY = new byte[0];

  private static final int BATCH_HEADER_BYTES = 12;
  private static final int DELETE_RECORD = 0;
  private static final int PUT_RECORD = 1;
  private static final int ESTIMATED_CHANGE_BYTES = 128;

  private RocksEncoding() {}

  static byte[] encodeEntry(StateEntry entry) {
    ByteWriter writer = new ByteWriter(entry.getMaxEncodedBytes());
    entry.encode(writer);
    return writer.toByteArray();
  }

  static @Nullable StateEntry decodeEntry(byte @Nullable [] bytes) {
    return bytes == null ? null : StateEntry.decode(bytes);
  }

  /**
   * Returns a write batch in RocksDB's serialized form, which is that of its log files and so is
   * stable. Building it here costs one JNI call per batch instead of one per key.
   */
  static byte[] encodeWriteBatch(List<StateChange> changes, byte[] savepoint) {
    ByteWriter batch = new ByteWriter(ESTIMATED_CHANGE_BYTES * (changes.size() + 2));
    ByteBuffer header = ByteBuffer.allocate(BATCH_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    batch.writeRaw(header.putLong(0).putInt(changes.size() + 1).array());
    for (StateChange change : changes) {
      StateEntry entry = change.entry();
      batch.writeByte(entry == null ? DELETE_RECORD : PUT_RECORD);
      batch.writeBytes(change.key().getBytes());
      if (entry != null) {
        batch.writeBytes(encodeEntry(entry));
      }
    }
    return batch
        .writeByte(PUT_RECORD)
        .writeBytes(SAVEPOINT_KEY)
        .writeBytes(savepoint)
        .toByteArray();
  }
}
